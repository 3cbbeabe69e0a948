// The free disk space that a node needs for the states of one run.
#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <span>
#include <string_view>

#include "protocol/state.pb.h"

namespace parareal {

// A node takes part in a run if its roster entry shows free space for this many states.
inline constexpr int64_t kRequiredStateCount = 4;
// A solve's input and output. A node with less free space publishes that, and so leaves the run.
inline constexpr int64_t kSolveStateCount = 2;
// With less, a node works only on the first unsaved slice of each run.
inline constexpr int64_t kAmpleStateCount = kRequiredStateCount + kSolveStateCount;

// True for a command model, whose problem has no state size, and if the free space is unknown.
inline bool has_state_space(const pb::Member& member, const pb::Problem& problem) {
  const int64_t free_bytes = member.process().initial_free_disk_bytes();
  return !member.process().is_disk_full() &&
         (free_bytes == 0 || free_bytes >= kRequiredStateCount * problem.state_size_bytes());
}

// False if the storage nodes, dead or alive, are in several failure domains, but fewer than two of
// those have a node with space for a state. `get_free_bytes` returns 0 if it is unknown.
inline bool has_copy_space(std::span<const pb::Member* const> roster, const pb::Problem& problem,
                           const std::function<int64_t(const pb::Member&)>& get_free_bytes) {
  std::set<std::string_view> domains;
  std::set<std::string_view> domains_with_space;
  for (const pb::Member* member : roster) {
    const int64_t free_bytes = get_free_bytes(*member);
    domains.insert(member->process().failure_domain());
    if (!member->process().is_disk_full() &&
        (free_bytes == 0 || free_bytes >= problem.state_size_bytes()))
      domains_with_space.insert(member->process().failure_domain());
    if (domains_with_space.size() == 2) return true;
  }
  return domains.size() < 2;
}

}  // namespace parareal
