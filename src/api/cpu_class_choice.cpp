#include "api/cpu_class_choice.h"

#include <algorithm>
#include <map>

#include "protocol/placement/cpu_classes.h"
#include "scheme/selection/model_id.h"

namespace parareal::api {

void assign_cpu_class(const pb::ClusterStatus& cluster, pb::Problem& problem) {
  if (!needs_cpu_class(problem)) return;
  const std::string runtime = get_bundle_runtime(problem);
  std::map<std::string, int64_t> slot_counts;
  for (const pb::MemberStatus& member : cluster.members()) {
    if (member.is_alive() && member.mode() == pb::NODE_MODE_ACTIVE &&
        member.solve_slot_count() >= std::max(problem.slots_per_solve(), 1) &&
        std::ranges::count(member.bundle_runtimes(), runtime) > 0) {
      slot_counts[member.cpu_class()] += member.solve_slot_count();
    }
  }
  problem.set_cpu_class(find_largest_cpu_class(slot_counts));
}

}  // namespace parareal::api
