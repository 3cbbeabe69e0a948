// One holder of one run's record. Every holder serves requests. The first live one, by its own
// view, also does the record's background work, which is safe if several do it at once.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "protocol/record/record_repair.h"
#include "protocol/record/record_sync.h"
#include "protocol/record/tick_schedule.h"
#include "protocol/slices/blob_restorer.h"

namespace parareal {

class RecordReplica {
 public:
  // Edits the register; returns false if it needs no edit. May be called several times.
  using Change = std::function<bool(pb::Register& value)>;

  RecordReplica(NodeContext& context, BlobTable& blobs, BlobRestorer& copies, TickSchedule& ticks,
                RecordState state, bool is_caught_up);

  const RecordState& get_state() const { return state_; }
  int get_confirmed_count() const { return sync_.get_confirmed_count(); }

  void adopt_register(const pb::Register& decided);
  void restart_catch_up();
  void confirm(RecordSync::ConfirmationHandler handler) { sync_.confirm(std::move(handler)); }
  // As confirm, but while the run is running it may wait to share a round with the next reports.
  void confirm_in_batch(RecordSync::ConfirmationHandler handler);
  // Proposes `change` until the decided register needs none; `handler` is then called as by
  // confirm.
  void decide(Change change, RecordSync::ConfirmationHandler handler);

  void handle_sync(const pb::Envelope& message) { sync_.handle_request(message); }
  void handle_vote_request(const pb::Envelope& message);
  void handle_report(const pb::Envelope& message);
  void handle_tick();
  // Whether the run is deleted or this node is no longer one of its holders.
  bool has_expired() const;
  void erase() { state_.erase(); }

 private:
  struct Decision {
    Change change;
    RecordSync::ConfirmationHandler handler;
    Instant requested_at;
  };

  void commit_batch_if_due();
  void advance();
  bool is_acting_holder() const;
  // Whether the `advance` that has just run left nothing that a tick could continue.
  bool can_suspend_ticks(bool is_acting) const;
  // Whether apply_due_change may have something to do, or the register is not published.
  bool needs_decision(bool is_acting);
  void advance_decision();
  void end_decision(std::optional<int> saved_count);
  // Applies the first change that is due without any request.
  bool apply_due_change(pb::Register& value) const;
  bool change_holders(pb::Register& value) const;
  bool is_input_lost() const;
  std::optional<int64_t> get_expiry_time_ms() const;
  void prompt_frontier();
  void request_start();
  void check_model_version();
  void store_inputs();

  NodeContext& context_;
  BlobTable& blobs_;
  BlobRestorer& copies_;
  TickSchedule& ticks_;
  RecordState state_;
  DeferredCall advance_call_;
  RecordSync sync_;
  RecordRepair repair_;
  // When the catalog last had this replica's register.
  Instant published_at_;
  bool are_ticks_suspended_ = false;  // As of the last `advance`.

  std::vector<RecordSync::ConfirmationHandler> batched_handlers_;
  std::vector<pb::SavedSlice> batched_slices_;
  Instant batch_time_ = kDistantPast;

  std::deque<Decision> decisions_;
  bool is_deciding_ = false;
  Instant decision_retry_time_ = kDistantPast;
  Instant failed_decision_time_ = kDistantPast;
  // The view and register versions at which the holders last needed no change.
  std::pair<uint64_t, uint64_t> checked_holder_versions_;
  int input_refusal_count_ = 0;
  std::string refused_input_name_;
  uint64_t highest_round_ = 0;
  std::optional<pb::Failure> reported_failure_;
  bool has_version_changed_ = false;  // At the last prompt.
  int prompted_saved_count_ = 0;
  Instant start_requested_at_ = kDistantPast;
  Instant predecessor_polled_at_ = kDistantPast;
  Instant prompted_at_ = kDistantPast;
  Instant maintained_at_ = kDistantPast;
  uint64_t view_version_ = 0;
  CallbackGuard guard_;
};

}  // namespace parareal
