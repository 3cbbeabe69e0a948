// The error bound of a raw state file. It is an extended attribute, because the file's bytes and
// the names in its directory are a fixed format. The value is a pb::Job that has only the bound,
// its norm, and the step and digest of the state.
#pragma once

#include <filesystem>
#include <optional>

#include "common/digest.h"
#include "scheme/scheme.pb.h"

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

// Does nothing on a file system without extended attributes.
void write_state_bound(const StateFile& file, double error_bound, const pb::Problem& problem);

// Empty unless a bound was written for this step and digest.
std::optional<StateBound> read_state_bound(const StateFile& file);

}  // namespace parareal::cli
