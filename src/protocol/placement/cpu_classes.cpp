#include "protocol/placement/cpu_classes.h"

#include <algorithm>

#include "protocol/placement/placement.h"

namespace parareal {

bool needs_cpu_class(const pb::Problem& problem) {
  const pb::ModelBundle& bundle = problem.model().bundle();
  return problem.cpu_class().empty() && bundle.is_cpu_dependent() && !bundle.is_attached();
}

std::string find_largest_cpu_class(const std::map<std::string, int64_t>& slot_counts) {
  if (slot_counts.empty()) return {};
  const auto get_slot_count = [](const auto& entry) { return entry.second; };
  return std::ranges::max_element(slot_counts, {}, get_slot_count)->first;
}

std::string choose_cpu_class(const Membership& membership, const pb::Problem& problem) {
  if (!needs_cpu_class(problem)) return {};
  std::map<std::string, int64_t> slot_counts;
  for (const pb::Member* member : list_capable_nodes(membership, problem))
    slot_counts[member->process().cpu_class()] += member->process().solve_slot_count();
  return find_largest_cpu_class(slot_counts);
}

}  // namespace parareal
