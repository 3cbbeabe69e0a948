#include "api/member_resources.h"

#include "protocol/placement/placement.h"

namespace parareal::api {

bool can_accept_solve(const pb::MemberStatus& status, const pb::Problem& problem) {
  if (!status.is_alive() || status.mode() != pb::NODE_MODE_ACTIVE || status.is_leaving() ||
      status.has_bad_links()) {
    return false;
  }
  pb::Member member;
  pb::Member::Process& process = *member.mutable_process();
  *process.mutable_models() = status.models();
  *process.mutable_bundle_runtimes() = status.bundle_runtimes();
  process.set_cpu_class(status.cpu_class());
  process.set_solve_slot_count(status.solve_slot_count());
  process.set_memory_bytes(status.memory_bytes());
  process.set_is_disk_full(status.is_disk_full());
  process.set_initial_free_disk_bytes(status.free_disk_bytes());
  return has_resources(member, problem);
}

}  // namespace parareal::api
