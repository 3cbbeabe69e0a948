// A restart file: one exact state, with all that a continuation needs of the job that computed it.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/digest.h"
#include "common/result.h"
#include "netcdf/output/output_file.h"
#include "protocol/job.pb.h"

namespace parareal::cli {

struct RestartState {
  // Complete when it is written. When it is read, it has the submitted keys, the state_description,
  // the names of the state's variables and, with a series, the headings of the input report.
  pb::Job job;
  std::string run_id;  // Empty for a local solve.
  int64_t step_index;
  std::vector<double> values{};
  Digest digest{};
  double error_bound = 0;  // With any inherited error, in the norm of `job`.
};

// Also closes `file`, which the caller then commits.
Result<void> write_restart_file(RestartState state, netcdf::OutputFile& file);

Result<RestartState> read_restart_file(const std::filesystem::path& path);

}  // namespace parareal::cli
