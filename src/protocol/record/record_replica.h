// One holder of one run's record. Every holder serves requests. The first live one, by its own
// view, also does the record's background work, which is safe if several do it at once.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "protocol/record/input_replicator.h"
#include "protocol/record/maintenance_queue.h"
#include "protocol/record/part_loss_check.h"
#include "protocol/record/recomputation_reports.h"
#include "protocol/record/record_repair.h"
#include "protocol/record/record_sync.h"
#include "protocol/record/slice_importer.h"
#include "protocol/record/tick_schedule.h"
#include "protocol/slices/blob_restorer.h"

namespace parareal {

class RecordReplica {
 public:
  // Edits the register; returns false if it needs no edit. May be called several times.
  using Change = std::function<bool(pb::Register& value, int64_t wall_time_ms)>;

  RecordReplica(NodeContext& context, BlobTable& blobs, BlobRestorer& copies, TickSchedule& ticks,
                MaintenanceQueue& maintenance, RecordState state, bool is_caught_up);

  const RecordState& get_state() const { return state_; }
  bool is_caught_up() const { return sync_.is_caught_up(); }
  int get_confirmed_count() const { return sync_.get_confirmed_count(); }
  void restore_confirmed_count(int count) { sync_.restore_confirmed_count(count); }
  // Whether no call to another holder and no request is outstanding.
  bool is_idle() const { return !sync_.is_calling() && !has_pending_requests(); }
  int count_degraded_inputs() const { return inputs_.count_degraded_inputs(); }
  const PartLossCheck& get_part_losses() const { return part_losses_; }
  std::string get_awaited_input_name() const { return inputs_.get_awaited_input_name(); }
  const RecomputationReports& get_recomputations() const { return recomputations_; }
  bool has_advancing_copy() const {
    return repair_.has_advancing_copy() || sync_.has_advancing_copy();
  }
  // This run's contribution to Member.Process.recomputation_slot_count.
  int count_recomputation_slots() const;
  // The latest report of the delivering node. It is neither stored nor replicated.
  const pb::DeliveryProgress& get_delivery_report() const { return delivery_report_; }
  void set_delivery_report(const pb::DeliveryProgress& report) { delivery_report_ = report; }

  void adopt_register(const pb::Register& decided);
  void restart_catch_up();
  // If the run has ended, it also decides the final saved count.
  void confirm(RecordSync::ConfirmationHandler handler);
  // As confirm, but while the run is running it may wait to share a round with the next reports.
  void confirm_in_batch(RecordSync::ConfirmationHandler handler);
  // Proposes `change` until the decided register needs none; `handler` is then called as by
  // confirm.
  void decide(Change change, RecordSync::ConfirmationHandler handler);

  void handle_sync(const pb::Envelope& message) {
    sync_.handle_request(message, repair_.has_advancing_copy());
  }
  void handle_vote_request(const pb::Envelope& message);
  void handle_report(const pb::Envelope& message);
  void handle_tick();
  // Lowers an active run's storage_bytes by what its saved slices had reserved, if that exceeds
  // `tolerated_bytes`. Only those count that were saved at the previous call, since the samples of
  // the free space may not reflect the later ones.
  void release_used_reservation(int64_t tolerated_bytes);
  // The MaintenanceQueue has admitted this record.
  void start_maintenance();
  // Whether the run is deleted or this node is no longer one of its holders.
  bool has_expired() const;
  void erase() { state_.erase(); }

 private:
  struct Decision {
    Change change;
    RecordSync::ConfirmationHandler handler;
    Instant requested_at;
  };

  bool confirms_worker_failure(const pb::Envelope& message) const;
  void commit_batch_if_due();
  void advance();
  bool is_acting_holder() const;
  // Whether the record's background work needs an admission to the MaintenanceQueue.
  bool is_dormant() const;
  bool is_copying(bool is_acting) const;
  // Also includes recomputations and postponed copies.
  bool is_repairing(bool is_acting) const;
  bool has_pending_requests() const;
  // Updates the record's entries in the TickSchedule and the MaintenanceQueue after an `advance`.
  void update_schedule(bool is_acting);
  // Whether the admitted `advance` that has just run left nothing to retry.
  bool is_maintained(bool is_acting) const;
  // Whether apply_due_change may have something to do, or the register is not published.
  bool needs_decision(bool is_acting);
  void advance_decision();
  bool apply_next_change(pb::Register& value) const;
  void end_decision(std::optional<int> saved_count);
  // Applies the first change that is due without any request.
  bool apply_due_change(pb::Register& value, int64_t wall_time_ms) const;
  bool awaits_lost_part() const;
  // Whether the queue would misjudge the run by the summary of `value`.
  bool is_summary_outdated(const pb::Register& value) const;
  std::optional<int> find_due_thinned_count() const;
  bool change_holders(pb::Register& value) const;
  // Whether `next` omits a live holder before a majority of `next` has the whole record. That
  // holder would erase its replica, and the loss of one more disk could then lose certificates.
  bool needs_leaving_replica(const pb::RunSummary& next) const;
  // Whether enough of the holders of `next` have just answered for it to replace the summary.
  bool can_serve_record(const pb::RunSummary& next) const;
  std::optional<pb::Failure> find_failure() const;
  // Absent unless the run has ended, has `retention_days` and awaits no delivery.
  std::optional<int64_t> get_retention_period_ms() const;
  // The time until the holders' ages should be compared with that period; at most 0 if due.
  std::optional<int64_t> compute_expiry_delay_ms() const;
  bool is_expiry_due() const { return compute_expiry_delay_ms().value_or(1) <= 0; }
  void prompt_frontier();
  void prompt_as_backup(bool may_prompt);
  void send_prompt();
  void request_start();
  void check_model_version(bool is_acting);

  NodeContext& context_;
  TickSchedule& ticks_;
  MaintenanceQueue& maintenance_;
  RecordState state_;
  DeferredCall advance_call_;
  RecordSync sync_;
  RecordRepair repair_;
  InputReplicator inputs_;
  SliceImporter importer_{context_, state_, advance_call_};
  PartLossCheck part_losses_{context_};
  RecomputationReports recomputations_{context_.runtime};
  pb::DeliveryProgress delivery_report_;
  // Since when the catalog has been seen to lack this replica's register.
  std::optional<Instant> unpublished_since_;
  // Such copies have outlasted an earlier admission, and continue without one.
  bool was_copying_at_admission_ = false;
  int earlier_saved_count_ = 0;  // At the latest release_used_reservation.
  uint64_t observed_change_count_ = 0;
  Instant peers_updated_at_ = kDistantPast;

  std::vector<RecordSync::ConfirmationHandler> batched_handlers_;
  std::vector<pb::SavedSlice> batched_slices_;
  Instant batch_time_ = kDistantPast;

  std::deque<Decision> decisions_;
  bool is_deciding_ = false;
  Instant decision_retry_time_ = kDistantPast;
  Instant failed_decision_time_ = kDistantPast;
  // The register version at which a failed decision was repeated during this admission.
  uint64_t repeated_decision_version_ = 0;
  bool awaits_late_replies_ = false;
  // The view and register versions at which the holders last needed no change.
  std::pair<uint64_t, uint64_t> checked_holder_versions_;
  uint64_t highest_round_ = 0;
  std::optional<pb::Failure> reported_failure_;
  Instant failure_reported_at_ = kDistantPast;
  // The consecutive checks that found a version failure and reached a majority.
  int version_failure_count_ = 0;
  Instant version_checked_at_ = kDistantPast;
  int prompted_saved_count_ = 0;
  Instant start_requested_at_ = kDistantPast;
  Instant predecessor_polled_at_ = kDistantPast;
  Instant prompted_at_ = kDistantPast;
  int backup_saved_count_ = 0;
  Instant backup_prompted_at_ = context_.runtime.get_time();
  Instant maintained_at_ = kDistantPast;
  int thinned_count_ = 0;
  Instant thinned_at_ = kDistantPast;
  uint64_t view_version_ = 0;
  CallbackGuard guard_;
};

}  // namespace parareal
