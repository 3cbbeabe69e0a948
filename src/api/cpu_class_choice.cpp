#include "api/cpu_class_choice.h"

#include <algorithm>
#include <map>

#include "scheme/selection/model_id.h"

namespace parareal::api {

Result<void> choose_cpu_class(const pb::ClusterStatus& cluster, pb::Problem& problem) {
  if (!needs_cpu_class(problem)) return {};
  const std::string runtime = get_bundle_runtime(problem);
  std::map<std::string, int64_t> slot_counts;
  for (const pb::MemberStatus& member : cluster.members()) {
    if (member.mode() == pb::NODE_MODE_REMOVED ||
        member.solve_slot_count() < problem.slots_per_solve() ||
        std::ranges::count(member.bundle_runtimes(), runtime) == 0) {
      continue;
    }
    const bool is_active = member.is_alive() && member.mode() == pb::NODE_MODE_ACTIVE;
    slot_counts[member.cpu_class()] += is_active ? member.solve_slot_count() : 0;
  }
  if (slot_counts.empty()) {
    return make_error(ErrorCode::kUnavailable, "no node can run the model {}",
                      problem.model().name());
  }
  const auto get_slot_count = [](const auto& entry) { return entry.second; };
  problem.set_cpu_class(std::ranges::max_element(slot_counts, {}, get_slot_count)->first);
  return {};
}

}  // namespace parareal::api
