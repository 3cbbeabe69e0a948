#include "api/cpu_class_choice.h"

#include <map>

#include "api/member_resources.h"
#include "protocol/placement/cpu_classes.h"

namespace parareal::api {

void assign_cpu_class(const pb::ClusterStatus& cluster, pb::Problem& problem) {
  if (!needs_cpu_class(problem)) return;
  std::map<std::string, int64_t> slot_counts;
  for (const pb::MemberStatus& member : cluster.members()) {
    if (can_accept_solve(member, problem))
      slot_counts[member.cpu_class()] += member.solve_slot_count();
  }
  problem.set_cpu_class(find_largest_cpu_class(slot_counts));
}

}  // namespace parareal::api
