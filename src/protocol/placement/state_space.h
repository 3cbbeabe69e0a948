// The free disk space that a node needs for the states of one run.
#pragma once

#include <cstdint>

#include "protocol/state.pb.h"

namespace parareal {

// A node takes part in a run if its roster entry shows free space for this many states.
inline constexpr int64_t kRequiredStateCount = 4;
// A solve's input and output. A node with less free space publishes that, and so leaves the run.
inline constexpr int64_t kSolveStateCount = 2;

// True for a command model, whose problem has no state size, and if the free space is unknown.
inline bool has_state_space(const pb::Member& member, const pb::Problem& problem) {
  const int64_t free_bytes = member.process().initial_free_disk_bytes();
  return !member.process().is_disk_full() &&
         (free_bytes == 0 || free_bytes >= kRequiredStateCount * problem.state_size_bytes());
}

}  // namespace parareal
