#include "protocol/record/record_replica.h"

#include <algorithm>
#include <chrono>
#include <climits>

#include "common/check.h"
#include "protocol/core/failure.h"
#include "protocol/membership/run_control.h"
#include "protocol/placement/cpu_classes.h"
#include "protocol/placement/failed_nodes.h"
#include "protocol/placement/model_versions.h"
#include "protocol/placement/placement.h"
#include "protocol/queue/index_entry.h"
#include "protocol/record/awaiting_runs.h"
#include "protocol/record/proposal.h"
#include "protocol/record/reconfiguration.h"
#include "protocol/record/register_changes.h"
#include "protocol/record/thinning_decision.h"
#include "protocol/runs/storage_estimate.h"
#include "protocol/slices/thinning.h"

namespace parareal {
namespace {

constexpr Intervals kPromptPeriod{2};
constexpr Intervals kBackupPromptPeriod{30};
// The catalog never shows the end of a predecessor whose record is lost.
constexpr Intervals kPredecessorPollPeriod{30};
// The shortest time between two batches. Each costs every holder a call and an fsync.
constexpr Intervals kBatchPeriod{0.5};
// After a partition or a start, nodes with the run's version seem dead until gossip has caught up.
constexpr int kMinVersionFailureCount = static_cast<int>(kRepairDelay.count / kPromptPeriod.count);
// The shortest time between two thinnings of a running run. Each is a version of its register.
constexpr Intervals kThinningPeriod{5};
constexpr double kMillisecondsPerDay = 86'400'000;

// In a minority, the nodes that seem dead may be computing the run.
std::optional<pb::Failure> find_majority_version_failure(const Membership& membership,
                                                         const pb::Problem& problem) {
  const Members roster = membership.get_roster();
  const int64_t live_count = std::ranges::count_if(
      roster, [&](const pb::Member* member) { return membership.is_alive(*member); });
  if (2 * live_count <= std::ssize(roster)) return std::nullopt;
  return find_version_failure(membership, problem);
}

// A node retires only those of its former disks that the roster knows. A register can outlive all
// roster entries of a disk, which would then be awaited forever.
void announce_holder_disks(Membership& membership, const pb::RunSummary& summary) {
  for (const pb::NodeReference& holder : summary.holders()) {
    const pb::Member* known = membership.find(holder.name());
    if (!known || std::ranges::count(known->known_disk_ids(), holder.disk_id()) > 0) continue;
    pb::Member member = *known;
    member.add_known_disk_ids(holder.disk_id());
    membership.merge(member, /*is_rumor=*/true);
  }
}

// Empty unless the run waits only for a CPU class, and can get one now.
std::string find_due_cpu_class(const Membership& membership, const pb::Register& value) {
  const pb::Job& job = value.definition().job();
  if (value.summary().state() != pb::RUN_STATE_RUNNING || job.awaits_predecessor() ||
      value.summary().awaits_start()) {
    return {};
  }
  return choose_cpu_class(membership, job.problem());
}

}  // namespace

RecordReplica::RecordReplica(NodeContext& context, BlobTable& blobs, BlobRestorer& copies,
                             TickSchedule& ticks, MaintenanceQueue& maintenance, RecordState state,
                             bool is_caught_up)
    : context_(context),
      ticks_(ticks),
      maintenance_(maintenance),
      state_(std::move(state)),
      advance_call_(context.runtime, [this] { advance(); }),
      sync_(context, blobs, state_, is_caught_up, advance_call_),
      repair_(context, state_, advance_call_),
      inputs_(context, copies, state_, sync_, [this](bool is_stored) {
        if (is_stored) maintenance_.record_progress(state_.get_run_id());
        advance_call_.request();
      }) {
  ticks_.resume(state_.get_run_id());
}

void RecordReplica::adopt_register(const pb::Register& decided) {
  sync_.adopt_register(decided);
  advance_call_.request();
}

void RecordReplica::restart_catch_up() {
  sync_.restart_catch_up();
  advance_call_.request();
}

void RecordReplica::confirm(RecordSync::ConfirmationHandler handler) {
  sync_.confirm([this, handler = std::move(handler)](std::optional<int> saved_count) {
    if (!saved_count || !needs_final_saved_count(state_.get_register()))
      return handler(saved_count);
    decide([](pb::Register&, int64_t) { return false; }, handler);
  });
}

void RecordReplica::decide(Change change, RecordSync::ConfirmationHandler handler) {
  decisions_.push_back({std::move(change), std::move(handler), context_.runtime.get_time()});
  advance_call_.request();
}

void RecordReplica::handle_vote_request(const pb::Envelope& message) {
  const pb::VoteRequest& request = message.vote_request();
  const Membership& membership = context_.membership;
  // A change that only the proposer knows may be lost with its disk. No later ballot could then
  // exceed this one.
  const bool has_other_roster =
      request.has_roster_hash() &&
      (request.roster_hash() != membership.get_roster_hash() ||
       request.ballot().roster_change_count() > membership.count_roster_changes());
  sync_.adopt_register(request.base());
  pb::Envelope reply;
  *reply.mutable_vote() = cast_vote(state_, request, sync_.is_caught_up() && !has_other_roster);
  reply.mutable_vote()->set_is_sender_caught_up(context_.is_caught_up ||
                                                !sync_.may_have_lost_record());
  reply.mutable_vote()->set_starts_hash(membership.hash_starts(request.base().summary().holders()));
  sync_.reply_when_durable(Caller(message), std::move(reply));
}

void RecordReplica::handle_report(const pb::Envelope& message) {
  const pb::RecordReport& report = message.record_report();
  if (!report.awaited_input_name().empty()) {
    part_losses_.handle_report(state_.get_run_id(), report);
    return inputs_.set_awaited_input_name(report.awaited_input_name());
  }
  if (report.awaits_replay()) return recomputations_.add_report(message.slice_index());
  // This holder has not learned of the start yet, so the sender must call another one.
  if (state_.get_job().awaits_predecessor() || needs_cpu_class(state_.get_job().problem()))
    return context_.messenger.reply(Caller(message), {});
  bool may_end_run = true;
  if (are_different_definitions(message.progress().definition_hash(),
                                state_.get_definition_hash())) {
    reported_failure_ = make_duplicate_run_failure();
  } else if (report.has_failure()) {
    if (message.slice_index() < state_.get_saved_count())
      recomputations_.add_failure(report.failure());
    if (report.failure().code() == "worker_failure" && !confirms_worker_failure(message))
      return context_.messenger.reply(Caller(message), {});
    reported_failure_ = report.failure();
    failure_reported_at_ = context_.runtime.get_time();
  } else if (report.has_saved_slice() && is_created(state_.get_summary())) {
    pb::SavedSlice& slice = batched_slices_.emplace_back(report.saved_slice());
    slice.set_revision(1);
    slice.set_saved_at_ms(context_.runtime.get_environment().get_wall_time_ms());
    may_end_run = slice.certificate().slice_index() == std::ssize(state_.get_slices()) - 1 ||
                  state_.get_slices().back().revision() > 0;
  }
  if (may_end_run) batch_time_ = kDistantPast;
  confirm_in_batch([this, caller = Caller(message)](std::optional<int> saved_count) {
    pb::Envelope reply;
    if (saved_count && is_created(state_.get_summary())) {
      reply.mutable_record_report();
      reply.mutable_progress()->set_saved_count(*saved_count);
    }
    context_.messenger.reply(caller, std::move(reply));
  });
}

// The reporter may have been cut off, and then knows neither the progress nor the other nodes.
bool RecordReplica::confirms_worker_failure(const pb::Envelope& message) const {
  const int saved_count = state_.get_saved_count();
  const pb::Member* reporter = context_.membership.find(message.sender().name());
  return reporter != nullptr &&
         message.slice_index() >= saved_count - recomputations_.count_awaited_slices(saved_count) &&
         confirm_slice_failure(context_.membership, *reporter, state_.get_run_id(),
                               state_.get_job().problem(), message.slice_index());
}

void RecordReplica::confirm_in_batch(RecordSync::ConfirmationHandler handler) {
  batched_handlers_.push_back(std::move(handler));
  commit_batch_if_due();
}

void RecordReplica::commit_batch_if_due() {
  const bool is_running = state_.get_summary().state() == pb::RUN_STATE_RUNNING;
  if (batched_handlers_.empty() ||
      (is_running && !context_.runtime.restart_if_elapsed(batch_time_, kBatchPeriod))) {
    return;
  }
  for (const pb::SavedSlice& slice : std::exchange(batched_slices_, {})) {
    if (is_running) state_.merge_slice(slice);
  }
  for (auto& handler : std::exchange(batched_handlers_, {})) confirm(std::move(handler));
}

void RecordReplica::handle_tick() {
  commit_batch_if_due();
  const uint64_t view_version = context_.membership.get_view_version();
  const bool has_view_changed = std::exchange(view_version_, view_version) != view_version;
  // After a pause, a prompt for the old frontier would replay slices that were saved meanwhile.
  if (maintained_at_ != kDistantPast && context_.runtime.has_elapsed(maintained_at_, kCallTimeout))
    prompted_at_ = backup_prompted_at_ = context_.runtime.get_time();
  const bool is_retry_due = context_.runtime.restart_if_elapsed(maintained_at_, kRetryPeriod);
  if (is_retry_due && (inputs_.is_copying() || !is_dormant())) {
    inputs_.request_missing_inputs();
  }
  if (is_retry_due || has_view_changed || !sync_.is_idle() || !decisions_.empty()) advance();
}

void RecordReplica::release_used_reservation(int64_t tolerated_bytes) {
  const pb::RunSummary& summary = state_.get_summary();
  const int current_count = std::min(state_.get_saved_count(), sync_.get_confirmed_count());
  const int saved_count =
      std::min(current_count, std::exchange(earlier_saved_count_, current_count));
  if (saved_count <= 0 || !is_created(summary) || !is_active(summary) ||
      summary.storage_bytes() <= tolerated_bytes || !decisions_.empty() || !sync_.is_caught_up() ||
      !is_acting_holder()) {
    return;
  }
  int64_t diagnostics_bytes = 0;
  for (const pb::SavedSlice& slice : std::span(state_.get_slices()).first(saved_count))
    diagnostics_bytes += slice.certificate().diagnostics().size_bytes();
  const int64_t size_bytes =
      estimate_remaining_bytes(state_.get_job(), saved_count, diagnostics_bytes);
  if (summary.storage_bytes() - size_bytes <= tolerated_bytes) return;
  const auto lower_reservation = [size_bytes](pb::Register& value, int64_t) {
    if (!is_active(value.summary()) || size_bytes >= value.summary().storage_bytes()) return false;
    value.mutable_summary()->set_storage_bytes(size_bytes);
    return true;
  };
  decide(lower_reservation, [](std::optional<int>) {});
}

void RecordReplica::start_maintenance() {
  repeated_decision_version_ = 0;
  was_copying_at_admission_ = is_copying(is_acting_holder());
  if (!inputs_.is_copying() && is_dormant()) {
    inputs_.request_missing_inputs();
  }
  advance();
}

bool RecordReplica::is_dormant() const {
  // A retry imports its slices at once, since its source may be deleted while it is queued.
  const bool is_importing =
      state_.get_summary().awaits_start() && !context_.catalog.has_ended(state_.get_run_id()) &&
      state_.get_saved_count() < state_.get_job().retry_source().reused_slice_count();
  return context_.catalog.is_dormant(state_.get_run_id()) && !is_importing;
}

bool RecordReplica::has_pending_requests() const {
  return !sync_.has_no_confirmations() || !decisions_.empty() || !batched_handlers_.empty();
}

bool RecordReplica::has_expired() const {
  const pb::RunSummary* published = context_.catalog.find(state_.get_run_id());
  if (!published || has_pending_requests()) return false;
  return published->is_deleted() ||
         (!is_holder(*published, context_.membership.get_self_reference()) &&
          !is_newer_summary(state_.get_summary(), *published));
}

void RecordReplica::advance() {
  commit_batch_if_due();
  announce_holder_disks(context_.membership, state_.get_summary());
  // First, since all background work depends on it.
  sync_.check_catch_up();
  const bool may_maintain = !is_dormant() || maintenance_.is_admitted(state_.get_run_id());
  const pb::RunSummary& summary = state_.get_summary();
  if (std::exchange(thinned_count_, summary.thinned_slice_count()) != summary.thinned_slice_count())
    thinned_at_ = context_.runtime.get_time();
  const bool exists = is_created(summary) && context_.is_ready;
  const bool is_acting = exists && is_acting_holder();
  // No holder of this register is left to publish it, so that clients learn that the run is lost.
  if (exists && count_surviving_holders(context_.membership, summary) == 0) {
    context_.catalog.merge(summary, /*is_rumor=*/true);
  }
  if (exists && may_maintain && summary.state() == pb::RUN_STATE_RUNNING &&
      !summary.awaits_start()) {
    check_model_version(is_acting);
  }
  if (!sync_.is_calling() && std::exchange(awaits_late_replies_, false)) {
    failed_decision_time_ = kDistantPast;
  }
  if (exists && may_maintain && sync_.is_caught_up() && decisions_.empty() &&
      needs_decision(is_acting)) {
    decide(std::bind_front(&RecordReplica::apply_due_change, this), [this](std::optional<int>) {
      // Whatever is still due cannot be done now.
      if (!needs_decision(is_acting_holder())) return;
      failed_decision_time_ = context_.runtime.get_time();
      // A confirmation ends at a majority, but a change of holders may need the other
      // replies, which would be too old by the record's next admission.
      const uint64_t version = state_.get_summary().version();
      awaits_late_replies_ =
          sync_.is_calling() && std::exchange(repeated_decision_version_, version) != version;
    });
  }
  advance_decision();
  importer_.advance(is_acting);
  if (is_acting && !summary.is_deleted()) {
    if (sync_.is_caught_up() && (may_maintain || !repair_.is_idle())) {
      repair_.advance([this] { return !is_dormant() || maintenance_.reserve_recomputation(); });
    }
    // A pending change of the holders may provide the copy.
    if (may_maintain && decisions_.empty()) inputs_.request_spare_copies();
    // A prompt needs no majority, so the computation finishes even while the record is unavailable.
    if (summary.state() == pb::RUN_STATE_RUNNING) prompt_frontier();
  }
  prompt_as_backup(/*may_prompt=*/exists && !is_acting);
  // Each update costs every holder a call and an fsync, so a dormant run's new copies share one.
  const bool is_batching = is_dormant() && repair_.has_active_copies() &&
                           !context_.runtime.has_elapsed(peers_updated_at_, kTickPeriod);
  if (!is_batching) peers_updated_at_ = context_.runtime.get_time();
  const BackgroundSync background =
      is_acting && !is_batching ? BackgroundSync::kUpdatePeers : BackgroundSync::kCatchUp;
  sync_.advance(may_maintain ? background : BackgroundSync::kNone);
  update_schedule(is_acting);
}

void RecordReplica::update_schedule(bool is_acting) {
  const std::string& run_id = state_.get_run_id();
  if (!is_dormant()) {
    maintenance_.release(run_id, /*should_retry=*/false);
    // A creation may stay undecided forever, and only a message advances it.
    const bool is_idle = !is_created(state_.get_summary()) && !context_.catalog.find(run_id) &&
                         context_.is_caught_up && sync_.is_idle() && !has_pending_requests();
    return is_idle ? ticks_.suspend(run_id) : ticks_.resume(run_id);
  }
  if (std::exchange(observed_change_count_, state_.get_change_count()) !=
      state_.get_change_count()) {
    maintenance_.record_progress(run_id);
  }
  maintenance_.set_calling(run_id, sync_.is_calling());
  std::optional<int64_t> delay_ms;
  if (!maintenance_.is_admitted(run_id)) {
    maintenance_.request_admission(run_id);
  } else if (!sync_.is_calling() && decisions_.empty() &&
             (was_copying_at_admission_ || !is_copying(is_acting))) {
    const bool should_retry = !is_maintained(is_acting);
    maintenance_.release(run_id, should_retry);
    if (is_acting && !should_retry) delay_ms = compute_expiry_delay_ms();
  }
  if (maintenance_.is_admitted(run_id) || has_pending_requests() || is_repairing(is_acting)) {
    ticks_.resume(run_id);
  } else {
    ticks_.suspend(run_id, delay_ms);
  }
}

bool RecordReplica::is_copying(bool is_acting) const {
  return inputs_.is_copying() || (is_acting && repair_.has_active_copies());
}

bool RecordReplica::is_repairing(bool is_acting) const {
  return inputs_.is_copying() || (is_acting && !repair_.is_idle());
}

bool RecordReplica::is_maintained(bool is_acting) const {
  const pb::RunSummary& summary = state_.get_summary();
  const pb::RunSummary& published = *context_.catalog.find(summary.run_id());
  return !is_newer_summary(summary, published) && !is_newer_summary(published, summary) &&
         !has_expired() && sync_.is_idle() && !inputs_.needs_inputs() && !is_repairing(is_acting) &&
         (!is_acting || !(repair_.has_deferred_recomputations() || find_due_thinned_count())) &&
         context_.runtime.has_elapsed(failed_decision_time_, kRetryPeriod);
}

bool RecordReplica::is_acting_holder() const {
  const std::vector<std::string> names =
      get_live_holder_names(context_.membership, state_.get_summary().holders(), /*max_count=*/1);
  return !names.empty() && names.front() == context_.runtime.get_name();
}

bool RecordReplica::needs_decision(bool is_acting) {
  const Runtime& runtime = context_.runtime;
  const pb::RunSummary& summary = state_.get_summary();
  // A decision confirms the register and so publishes it. Its proposer has usually done that.
  const pb::RunSummary* published = context_.catalog.find(summary.run_id());
  if (published && !is_newer_summary(summary, *published)) {
    unpublished_since_.reset();
  } else if (!unpublished_since_) {
    unpublished_since_ = runtime.get_time();
  }
  if (!runtime.has_elapsed(failed_decision_time_, kRetryPeriod)) return false;
  if (unpublished_since_ && runtime.has_elapsed(*unpublished_since_, kCallTimeout)) return true;
  if (summary.is_deleted()) return false;

  const bool is_running = summary.state() == pb::RUN_STATE_RUNNING;
  // A failure is proposed by whichever holder learns of it.
  if (is_running && (find_failure() || inputs_.has_overdue_input())) return true;
  if (!is_acting) return false;
  if (may_have_lost_outcome(context_.membership, summary)) return true;
  if (is_running && state_.get_saved_count() == std::ssize(state_.get_slices())) return true;
  if (!find_due_cpu_class(context_.membership, state_.get_register()).empty()) return true;
  if (has_short_delivery(state_.get_register(), state_.get_saved_count())) return true;
  if (is_expiry_due() || find_due_thinned_count() || is_summary_outdated(state_.get_register()))
    return true;

  const auto checked = std::pair(context_.membership.get_view_version(), summary.version());
  const bool avoids_full_disks = inputs_.is_blocked_by_full_holder();
  if (checked == checked_holder_versions_ && !avoids_full_disks) return false;
  pb::Register value;
  *value.mutable_summary() = summary;
  if (avoids_full_disks) *value.mutable_definition() = state_.get_register().definition();
  if (reconfigure_replicas(value, context_.membership, avoids_full_disks)) return true;
  checked_holder_versions_ = checked;
  return false;
}

void RecordReplica::advance_decision() {
  if (decisions_.empty() || is_deciding_) return;
  Runtime& runtime = context_.runtime;
  if (runtime.has_elapsed(decisions_.front().requested_at, kQuorumTimeout)) {
    end_decision(std::nullopt);
    return;
  }
  if (runtime.get_time() < decision_retry_time_) return;

  const auto handle_outcome = [this, &runtime](const ProposalOutcome& outcome) {
    is_deciding_ = false;
    highest_round_ = std::max(highest_round_, outcome.highest_round);
    if (outcome.decided) {
      sync_.adopt_register(*outcome.decided);
    } else {
      // A random delay separates competing proposers.
      decision_retry_time_ = runtime.get_time() +
                             runtime.get_duration(kTickPeriod) * runtime.pick_index(4) +
                             Duration(1);
    }
    advance_call_.request();
  };
  // The holders may change only once everything is on a majority of the present ones.
  is_deciding_ = true;
  const auto handle_confirmation = [this, handle_outcome](std::optional<int> saved_count) {
    pb::Register value = state_.get_register();
    if (!saved_count || !is_created(value.summary()) ||
        !(set_final_saved_count(value, *saved_count) || apply_next_change(value))) {
      is_deciding_ = false;
      end_decision(saved_count);
      return;
    }
    CHECK(value.summary().state() != pb::RUN_STATE_COMPLETE ||
              state_.get_summary().state() == pb::RUN_STATE_COMPLETE ||
              state_.get_saved_count() == std::ssize(state_.get_slices()),
          "run_id={} would be complete with saved_count={} of {}", state_.get_run_id(),
          state_.get_saved_count(), state_.get_slices().size());
    value.mutable_summary()->set_version(value.summary().version() + 1);
    update_index_entry(value);
    if (value.summary().is_deleted())
      value.mutable_summary()->set_deleted_submitted_at_ms(value.definition().submitted_at_ms());
    highest_round_ = std::max(highest_round_, state_.get_acceptor().promised().round());
    propose_register(context_, state_.get_register(), std::move(value), highest_round_ + 1,
                     guard_.wrap(handle_outcome));
  };
  // The first majority to reply may always include a holder with a lower age.
  sync_.confirm(handle_confirmation, /*awaits_live_holders=*/is_expiry_due());
}

bool RecordReplica::apply_next_change(pb::Register& value) const {
  const int64_t wall_time_ms = context_.runtime.get_environment().get_wall_time_ms();
  if (!may_have_lost_outcome(context_.membership, value.summary())) {
    return decisions_.front().change(value, wall_time_ms);
  }
  return set_outcome(
      value, pb::RUN_STATE_FAILED, wall_time_ms,
      make_failure("record_lost",
                   "most disks that had the run's record are lost, and its outcome may be lost "
                   "with them; submit the job again with a new request ID"));
}

void RecordReplica::end_decision(std::optional<int> saved_count) {
  const Decision decision = std::move(decisions_.front());
  decisions_.pop_front();
  decision.handler(saved_count);
  advance_call_.request();
}

std::optional<pb::Failure> RecordReplica::find_failure() const {
  if (const std::optional<int> index = state_.get_conflict_index()) {
    return make_nondeterminism_failure(*index);
  }
  if (std::optional<pb::Failure> failure = inputs_.find_loss()) return failure;
  if (std::optional<pb::Failure> failure = part_losses_.find_loss()) return failure;
  // A worker failure rests on the reporter's view of the live nodes. It is reported again for as
  // long as it holds. The other failures are properties of the job.
  if (reported_failure_ && (reported_failure_->code() != "worker_failure" ||
                            !context_.runtime.has_elapsed(failure_reported_at_, kQuorumTimeout))) {
    return reported_failure_;
  }
  if (version_failure_count_ < kMinVersionFailureCount) return std::nullopt;
  return find_majority_version_failure(context_.membership, state_.get_job().problem());
}

bool RecordReplica::apply_due_change(pb::Register& value, int64_t wall_time_ms) const {
  if (value.summary().is_deleted()) return false;
  const std::optional<pb::Failure> failure = find_failure();
  if (failure && set_outcome(value, pb::RUN_STATE_FAILED, wall_time_ms, *failure)) return true;
  if (sync_.get_confirmed_count() == std::ssize(state_.get_slices()) &&
      set_outcome(value, pb::RUN_STATE_COMPLETE, wall_time_ms)) {
    return true;
  }
  if (std::string cpu_class = find_due_cpu_class(context_.membership, value); !cpu_class.empty()) {
    value.mutable_definition()->mutable_job()->mutable_problem()->set_cpu_class(
        std::move(cpu_class));
    return true;
  }
  if (reopen_delivery(value, state_.get_saved_count())) return true;
  // One faulty steady clock must not delete a result.
  const std::optional<int64_t> period_ms = get_retention_period_ms();
  if (period_ms && sync_.has_majority_age(*period_ms) &&
      !has_awaiting_run(value, context_.catalog)) {
    return set_deleted(value, wall_time_ms);
  }
  if (const std::optional<int> count = find_due_thinned_count()) {
    value.mutable_summary()->set_thinned_slice_count(*count);
    return true;
  }
  if (!is_acting_holder()) return false;
  if (!is_summary_outdated(value)) return change_holders(value);
  // Every version gets a new index entry.
  value.mutable_summary()->set_awaits_lost_part(awaits_lost_part());
  return true;
}

bool RecordReplica::awaits_lost_part() const {
  return is_active(state_.get_summary()) && !awaits_queue(state_.get_summary()) &&
         part_losses_.is_waiting();
}

bool RecordReplica::is_summary_outdated(const pb::Register& value) const {
  if (!is_active(value.summary())) return lacks_failure_code(value.summary());
  return value.summary().awaits_lost_part() != awaits_lost_part() ||
         has_incomplete_index_entry(value);
}

int RecordReplica::count_recomputation_slots() const {
  const pb::RunSummary& summary = state_.get_summary();
  // The demand of a started run includes its recomputations.
  if ((is_active(summary) && !awaits_queue(summary)) || summary.is_deleted() ||
      !repair_.awaits_recomputation() || !is_acting_holder()) {
    return 0;
  }
  const Membership& membership = context_.membership;
  const pb::Problem& problem = state_.get_job().problem();
  const auto is_solver = [&](const pb::Member* member) {
    return can_solve(membership, member->name(), problem);
  };
  if (std::ranges::any_of(membership.get_roster(), is_solver) ||
      awaits_model(membership, problem) || find_version_failure(membership, problem)) {
    return 0;
  }
  return std::max(problem.slots_per_solve(), 1);
}

std::optional<int> RecordReplica::find_due_thinned_count() const {
  if (!requests_thinning(state_.get_job())) return std::nullopt;
  // A retry starts with its source's count, which must not cover the slices that it solves itself.
  const pb::RetrySource& source = state_.get_job().retry_source();
  if (state_.get_saved_count() < source.reused_slice_count() &&
      state_.get_summary().state() == pb::RUN_STATE_RUNNING &&
      context_.catalog.is_deleted(source.run_id())) {
    const int max_count =
        get_max_thinned_slice_count(state_.get_register(), state_.get_saved_count(), INT_MAX);
    if (max_count < state_.get_summary().thinned_slice_count()) return max_count;
  }
  const bool is_running = state_.get_summary().state() == pb::RUN_STATE_RUNNING;
  if (is_running && !context_.runtime.has_elapsed(thinned_at_, kThinningPeriod))
    return std::nullopt;
  // A majority had all slices of a complete run when it decided that outcome.
  const int saved_count = state_.get_summary().state() == pb::RUN_STATE_COMPLETE
                              ? state_.get_saved_count()
                              : std::min(state_.get_saved_count(), sync_.get_confirmed_count());
  return choose_thinned_slice_count(context_.membership, state_.get_register(),
                                    std::span(state_.get_slices()).first(saved_count),
                                    delivery_report_.slice_count());
}

bool RecordReplica::change_holders(pb::Register& value) const {
  if (!reconfigure_replicas(value, context_.membership, inputs_.is_blocked_by_full_holder()))
    return false;
  const bool is_allowed =
      inputs_.allows_holder_change(value.summary()) && can_serve_record(value.summary());
  if (is_allowed && !needs_leaving_replica(value.summary())) return true;
  const bool needs_new_copies = inputs_.needs_new_copies(value.summary());
  if (value.summary().holders_size() != state_.get_summary().holders_size() ||
      (!is_allowed && !needs_new_copies && !inputs_.needs_new_domain(value.summary()))) {
    return false;
  }
  // Only holders copy the record, so the new one joins before the one that it replaces leaves.
  const pb::RunSummary next = std::exchange(*value.mutable_summary(), state_.get_summary());
  for (const pb::NodeReference& holder : next.holders())
    add_holder(*value.mutable_summary(), holder);
  if (!is_allowed && !needs_new_copies) return can_serve_record(value.summary());
  // The missing copy justifies a majority that depends on the new holder.
  return 2 * sync_.count_responsive_holders(value.summary()) >= value.summary().holders_size();
}

bool RecordReplica::needs_leaving_replica(const pb::RunSummary& next) const {
  return 2 * sync_.count_responsive_holders(next) <= next.holders_size() &&
         std::ranges::any_of(state_.get_summary().holders(), [&](const auto& holder) {
           return !is_holder(next, holder) && context_.membership.is_alive(holder);
         });
}

bool RecordReplica::can_serve_record(const pb::RunSummary& next) const {
  // The new holders may have failed unnoticed, so only a forced change may come to depend on them.
  const int responsive_count = sync_.count_responsive_holders(next);
  if (2 * responsive_count > next.holders_size()) return true;
  // A single holder is no majority of any larger group, and its disk has the only replica.
  if (state_.get_summary().holders_size() == 1 && responsive_count == 1) return true;
  // The new holder's catch-up then needs every other surviving holder.
  return responsive_count + 1 >= count_surviving_holders(context_.membership, next) &&
         std::ranges::any_of(state_.get_summary().holders(), [&](const auto& holder) {
           return context_.membership.needs_replacement(holder) && !is_holder(next, holder);
         });
}

std::optional<int64_t> RecordReplica::get_retention_period_ms() const {
  const double retention_days = get_retention_days(state_.get_summary(), state_.get_job());
  if (state_.get_summary().state() == pb::RUN_STATE_RUNNING || !(retention_days > 0)) return {};
  if (state_.get_summary().awaits_delivery()) return {};
  const auto period_ms = static_cast<int64_t>(std::min(retention_days, 1e6) * kMillisecondsPerDay);
  const pb::Register& value = state_.get_register();
  if (!value.has_delivery()) return period_ms;
  // A client that waits for a late delivery must find it.
  constexpr int64_t kMinVisibleMs = 5'000, kMaxVisibleMs = 3'600'000;
  return std::max(period_ms, value.delivery().confirmed_at_ms() - value.finished_at_ms() +
                                 std::clamp(period_ms, kMinVisibleMs, kMaxVisibleMs));
}

std::optional<int64_t> RecordReplica::compute_expiry_delay_ms() const {
  const std::optional<int64_t> period_ms = get_retention_period_ms();
  if (!period_ms) return {};
  const int64_t delay_ms = *period_ms - sync_.estimate_majority_age_ms();
  if (delay_ms > 0 || !has_awaiting_run(state_.get_register(), context_.catalog)) return delay_ms;
  return std::chrono::ceil<std::chrono::milliseconds>(
             context_.runtime.get_duration(kPredecessorPollPeriod))
      .count();
}

void RecordReplica::check_model_version(bool is_acting) {
  if (!context_.runtime.restart_if_elapsed(version_checked_at_, kPromptPeriod)) return;
  if (!is_acting ||
      !find_majority_version_failure(context_.membership, state_.get_job().problem())) {
    version_failure_count_ = 0;
    return;
  }
  confirm([this](std::optional<int> saved_count) {
    version_failure_count_ = saved_count ? version_failure_count_ + 1 : 0;
  });
}

void RecordReplica::request_start() {
  const bool is_due =
      context_.catalog.has_ended(state_.get_job().predecessor_run_id())
          ? context_.runtime.restart_if_elapsed(start_requested_at_, kPromptPeriod)
          : context_.runtime.restart_if_elapsed(predecessor_polled_at_, kPredecessorPollPeriod);
  if (!is_due) return;
  pb::Envelope message = make_envelope(state_.get_run_id());
  message.mutable_start_run_request();
  context_.messenger.send(find_slice_owner(context_.membership, state_.get_run_id(),
                                           state_.get_register().definition(), 0),
                          std::move(message));
}

void RecordReplica::prompt_frontier() {
  if (state_.get_summary().awaits_start()) return;
  if (state_.get_job().awaits_predecessor()) return request_start();
  if (needs_cpu_class(state_.get_job().problem())) return;
  if (state_.get_summary().awaits_resume() || importer_.is_advancing()) {
    prompted_at_ = kDistantPast;
    prompted_saved_count_ = state_.get_saved_count();
    return;
  }
  const int saved_count = state_.get_saved_count();
  // A holder that has just been added lacks the saved slices, and would have them replayed.
  const bool is_new_holder =
      prompted_at_ == kDistantPast && !sync_.is_caught_up() && state_.get_summary().version() > 1;
  if (std::exchange(prompted_saved_count_, saved_count) != saved_count || is_new_holder) {
    prompted_at_ = context_.runtime.get_time();
  }
  if (saved_count == std::ssize(state_.get_slices()) ||
      !context_.runtime.restart_if_elapsed(prompted_at_, kPromptPeriod)) {
    return;
  }
  send_prompt();
}

// The acting holder may be alive without a route to the frontier's owner, which alone detects a
// stall.
void RecordReplica::prompt_as_backup(bool may_prompt) {
  const int saved_count = state_.get_saved_count();
  const bool has_advanced = std::exchange(backup_saved_count_, saved_count) != saved_count;
  const pb::RunSummary& summary = state_.get_summary();
  const pb::Job& job = state_.get_job();
  if (has_advanced || !may_prompt || !is_active(summary) || awaits_queue(summary) ||
      !sync_.is_caught_up() || saved_count < job.retry_source().reused_slice_count() ||
      (job.awaits_predecessor() && !context_.catalog.has_ended(job.predecessor_run_id()))) {
    backup_prompted_at_ = context_.runtime.get_time();
  }
  if (!context_.runtime.restart_if_elapsed(backup_prompted_at_, kBackupPromptPeriod)) return;
  if (job.awaits_predecessor()) return request_start();
  if (!needs_cpu_class(job.problem()) && saved_count < std::ssize(state_.get_slices()))
    send_prompt();
}

void RecordReplica::send_prompt() {
  const int saved_count = state_.get_saved_count();
  pb::Envelope message = make_envelope(state_.get_run_id(), saved_count);
  message.mutable_progress()->set_saved_count(sync_.get_confirmed_count());
  message.mutable_progress()->set_definition_hash(state_.get_definition_hash());
  message.mutable_resume_slice_request();
  context_.messenger.send(find_slice_owner(context_.membership, state_.get_run_id(),
                                           state_.get_register().definition(), saved_count),
                          std::move(message));
}

}  // namespace parareal
