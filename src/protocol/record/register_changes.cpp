#include "protocol/record/register_changes.h"

#include <algorithm>

#include "protocol/placement/placement.h"

namespace parareal {

bool set_outcome(pb::Register& value, pb::RunState state, int64_t wall_time_ms,
                 const pb::Failure& failure) {
  if (value.summary().state() != pb::RUN_STATE_RUNNING) return false;
  value.mutable_summary()->set_state(state);
  value.set_finished_at_ms(std::max(wall_time_ms, value.definition().submitted_at_ms()));
  if (state == pb::RUN_STATE_FAILED) *value.mutable_failure() = failure;
  return true;
}

bool set_deleted(pb::Register& value, int64_t wall_time_ms) {
  if (value.summary().is_deleted()) return false;
  set_outcome(value, pb::RUN_STATE_CANCELLED, wall_time_ms);
  value.mutable_summary()->set_is_deleted(true);
  return true;
}

bool reconfigure_replicas(pb::Register& value, const Membership& membership) {
  auto& holders = *value.mutable_summary()->mutable_holders();
  std::set<std::string> kept_domains;
  auto leaving = holders.end();
  for (auto holder = holders.begin(); holder != holders.end(); ++holder) {
    if (!membership.needs_replacement(*holder)) {
      kept_domains.insert(membership.get_failure_domain(holder->name()));
    } else if (leaving == holders.end() || membership.is_retired(*holder)) {
      leaving = holder;
    }
  }
  if (leaving == holders.end() && holders.size() >= kMaxRecordHolderCount) return false;

  const std::vector<std::string> names =
      rank_eligible_nodes(membership, value.summary().run_id(), kept_domains);
  if (!names.empty()) {
    *(leaving == holders.end() ? holders.Add() : &*leaving) =
        make_reference(*membership.find(names.front()));
    return true;
  }
  // Without a replacement, a dead holder stays, since it may return.
  const auto departed = std::ranges::find_if(holders, [&](const pb::NodeReference& holder) {
    return membership.needs_replacement(holder) &&
           (membership.is_retired(holder) || membership.is_alive(holder));
  });
  if (departed == holders.end() || holders.size() <= 2) return false;
  holders.erase(departed);
  return true;
}

}  // namespace parareal
