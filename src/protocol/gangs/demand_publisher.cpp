#include "protocol/gangs/demand_publisher.h"

#include <algorithm>
#include <cmath>

namespace parareal {
namespace {

constexpr double kMaxRelativeWorkError = 0.1;
constexpr int kMaxSavedCountError = 8;

}  // namespace

DemandPublisher::DemandPublisher(const Runtime& runtime, SlotLedger& ledger, const Run& run,
                                 const GangKey& key, int slice_index)
    : runtime_(runtime), ledger_(ledger), key_(key) {
  if (const pb::SlotDemand* known = ledger.find(key)) {
    demand_ = *known;
    demand_.set_epoch(known->epoch() + 1);
    demand_.clear_sequence();
  }
  demand_.set_run_id(key.run_id);
  *demand_.mutable_role() = key.get_role();
  demand_.set_leader_name(runtime.get_name());
  demand_.set_claim_slice_index(slice_index);
  set_precedence(run.get_precedence(), demand_);
  demand_.set_owner_hash(compute_short_hash(run.get_job()->owner()));
}

bool DemandPublisher::is_current() const {
  const pb::SlotDemand* known = ledger_.find(key_);
  return known && known->leader_name() == demand_.leader_name() &&
         known->epoch() == demand_.epoch() &&
         known->claim_slice_index() == demand_.claim_slice_index() &&
         known->sequence() == demand_.sequence() && !ledger_.is_obsolete(key_);
}

void DemandPublisher::publish_changes() {
  const bool has_released =
      demand_.member_node_hashes_size() < published_.member_node_hashes_size();
  // Any node may have an urgent plain task to offer to the released slot.
  const bool is_urgent =
      must_spread_at_once() || (has_released && ledger_.has_rank_above(get_rank(demand_)));
  const bool has_changed =
      demand_.max_gang_size() != published_.max_gang_size() ||
      (demand_.fine_solve_us() > 0) != (published_.fine_solve_us() > 0) ||
      (demand_.open_task_count() > 0) != (published_.open_task_count() > 0) ||
      !std::ranges::equal(demand_.excluded_node_hashes(), published_.excluded_node_hashes()) ||
      !std::ranges::equal(demand_.member_node_hashes(), published_.member_node_hashes());
  const bool is_work_stale =
      demand_.saved_count() >= published_.saved_count() + kMaxSavedCountError ||
      std::abs(demand_.gang_work() - published_.gang_work()) >
          kMaxRelativeWorkError * published_.gang_work();
  if (!is_urgent && !has_changed &&
      !runtime_.has_elapsed(published_at_,
                            is_work_stale ? kRetryPeriod : ledger_.get_publication_period())) {
    return;
  }
  demand_.set_sequence(demand_.sequence() + 1);
  published_ = demand_;
  published_at_ = runtime_.get_time();
  ledger_.merge(demand_, is_urgent);
  if (has_released && !is_urgent) ledger_.announce_release(key_);
}

// Other gangs should make room at once for a gang that starts, and for an urgent one that grows.
bool DemandPublisher::must_spread_at_once() const {
  return (published_at_ == kDistantPast ? key_.is_chain()
                                        : get_precedence(demand_) != get_precedence(published_)) ||
         demand_.has_failure() != published_.has_failure() ||
         demand_.has_resignation() != published_.has_resignation() ||
         demand_.unsplit_end_index() != published_.unsplit_end_index() ||
         (demand_.max_gang_size() > published_.max_gang_size() &&
          (demand_.priority() == pb::PRIORITY_URGENT || !demand_.has_gang_usage() ||
           demand_.sequence() <= 1));
}

}  // namespace parareal
