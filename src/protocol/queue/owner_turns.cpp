#include "protocol/queue/owner_turns.h"

#include <algorithm>

#include "protocol/core/hashing.h"
#include "protocol/membership/catalog.h"
#include "protocol/membership/run_control.h"

namespace parareal {
namespace {

// Each priority has its own turns.
uint64_t compute_owner_hash(const pb::RunSummary& summary) {
  const pb::RunIndexEntry& entry = summary.index_entry();
  return compute_hash(entry.owner(), get_precedence(summary, entry).priority) | 1;
}

}  // namespace

void OwnerTurns::add_run(const pb::RunSummary& summary) {
  highest_turn_ = std::max(highest_turn_, summary.turn_number());
  if (summary.turn_owner_hash() == 0 || (is_active(summary) && !summary.awaits_resume())) return;
  int64_t& turn = latest_turns_[summary.turn_owner_hash()];
  turn = std::max(turn, summary.turn_number());
}

void OwnerTurns::assign_submission_turn(pb::RunSummary& summary) const {
  summary.set_turn_number(std::max<int64_t>(highest_turn_ - 1, 0));
}

void OwnerTurns::assign_start_turn(pb::RunSummary& summary) const {
  summary.set_turn_number(highest_turn_ + 1);
  summary.set_turn_owner_hash(compute_owner_hash(summary));
}

int64_t OwnerTurns::get_latest_turn(const pb::RunSummary& summary) const {
  const auto entry = latest_turns_.find(compute_owner_hash(summary));
  return std::max(summary.turn_number(), entry == latest_turns_.end() ? 0 : entry->second);
}

}  // namespace parareal
