// Many models write their state at a restart again, as a first record or file. If the preceding
// slice has written that time too, both must be equal.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>

#include "common/digest.h"
#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

enum class SliceSide { kStart, kEnd };

// The first or last files or records of one kind.
struct BoundaryOutput {
  std::string position;  // Their time, or their names.
  Digest digest;
};

// `step` is the launch's first or last. The keys are kinds. Parses no file.
Result<std::map<std::string, BoundaryOutput>> find_boundary_outputs(
    std::span<const LaunchFile> outputs, SliceSide side, int64_t step);

}  // namespace parareal::restart
