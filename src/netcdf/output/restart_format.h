// The layout of a restart file (docs/internals/formats.md#restart-files).
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "common/digest.h"
#include "common/result.h"
#include "netcdf/output/output_file.h"

namespace parareal::netcdf {

struct Restart {
  std::vector<double> state;  // Finite.
  std::vector<int64_t> shape;
  Digest state_digest;
  std::string units;
  int64_t step_index = 0;
  double time = 0;
  std::string time_units;
  double error_bound = 0;
  std::vector<double> error_scales;  // One per variable.
  std::string variables_json;
  std::string job_json;
  std::string state_description;  // Hexadecimal.
  std::string run_id;             // Empty for a local solve.
  // Of the job's inputs before their conversion, one per line. It may be empty.
  std::string input_names;
};

// Also closes `file`, which the caller then commits.
Result<void> write_restart(const Restart& restart, OutputFile& file);

// Fails unless every member is as write_restart wrote it.
Result<Restart> read_restart(const std::filesystem::path& path);

}  // namespace parareal::netcdf
