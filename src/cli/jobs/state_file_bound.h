// The error bound of a raw state file. It is an extended attribute, because the file's bytes and
// the names in its directory are a fixed format. The value is a pb::Job that has only the bound,
// its norm, the step, digest and description of the state, and the keys that a continuation
// inherits.
#pragma once

#include <filesystem>
#include <optional>

#include "common/digest.h"
#include "common/result.h"
#include "protocol/job.pb.h"

namespace parareal::cli {

struct StateFile {
  std::filesystem::path path;
  int64_t step_index;
  Digest digest;
};

struct StateBound {
  double error_bound;
  pb::Problem problem;  // Defines the norm of `error_bound`.
};

// `job` computed the state, and `problem` defines the norm of `error_bound`. Does nothing if the
// job's inherited error is unknown. If the attribute cannot be set, its value is written to the
// hidden file .NAME.record beside `file`.
Result<void> write_state_bound(const StateFile& file, double error_bound,
                               const pb::Problem& problem, const pb::Job& job);

// Empty unless the attribute or that hidden file was written for the digest of `file`, at any step.
std::optional<pb::Job> read_state_record(const StateFile& file);

}  // namespace parareal::cli
