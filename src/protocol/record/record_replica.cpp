#include "protocol/record/record_replica.h"

#include <algorithm>

#include "common/check.h"
#include "protocol/core/failure.h"
#include "protocol/placement/model_versions.h"
#include "protocol/placement/placement.h"
#include "protocol/record/proposal.h"
#include "protocol/record/reconfiguration.h"
#include "protocol/record/register_changes.h"

namespace parareal {
namespace {

constexpr Intervals kPromptPeriod{2};
// The catalog never shows the end of a predecessor whose record is lost.
constexpr Intervals kPredecessorPollPeriod{30};
// The shortest time between two batches. Each costs every holder a call and an fsync.
constexpr Intervals kBatchPeriod{0.5};
// One refusal per kRetryPeriod, from every surviving holder.
constexpr int kMaxInputRefusalCount = 30;
constexpr double kMillisecondsPerDay = 86'400'000;

}  // namespace

RecordReplica::RecordReplica(NodeContext& context, BlobTable& blobs, BlobRestorer& copies,
                             TickSchedule& ticks, RecordState state, bool is_caught_up)
    : context_(context),
      blobs_(blobs),
      copies_(copies),
      ticks_(ticks),
      state_(std::move(state)),
      advance_call_(context.runtime, [this] { advance(); }),
      sync_(context, blobs, state_, is_caught_up, advance_call_),
      repair_(context, state_, advance_call_),
      published_at_(context.runtime.get_time()) {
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
  reply.mutable_vote()->set_is_sender_caught_up(context_.is_caught_up);
  sync_.reply_when_durable(Caller(message), std::move(reply));
}

void RecordReplica::handle_report(const pb::Envelope& message) {
  const pb::RecordReport& report = message.record_report();
  // This holder has not learned of the start yet, so the sender must call another one.
  if (state_.get_job().awaits_predecessor()) return context_.messenger.reply(Caller(message), {});
  bool may_end_run = true;
  if (are_different_definitions(message.progress().definition_hash(),
                                state_.get_definition_hash())) {
    reported_failure_ = make_duplicate_run_failure();
  } else if (report.has_failure()) {
    reported_failure_ = report.failure();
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
    prompted_at_ = context_.runtime.get_time();
  const bool is_retry_due = context_.runtime.restart_if_elapsed(maintained_at_, kRetryPeriod);
  if (is_retry_due) store_inputs();
  if (is_retry_due || has_view_changed || are_ticks_suspended_ || !sync_.is_idle() ||
      !decisions_.empty())
    advance();
}

bool RecordReplica::has_expired() const {
  const pb::RunSummary* published = context_.catalog.find(state_.get_run_id());
  if (!published || !sync_.has_no_confirmations() || !decisions_.empty() ||
      !batched_handlers_.empty()) {
    return false;
  }
  return published->is_deleted() ||
         (!is_holder(*published, context_.membership.get_self_reference()) &&
          !is_newer_summary(state_.get_summary(), *published));
}

void RecordReplica::advance() {
  // The register was published for as long as ticks were suspended.
  if (are_ticks_suspended_) published_at_ = context_.runtime.get_time();
  commit_batch_if_due();
  const pb::RunSummary& summary = state_.get_summary();
  const bool exists = is_created(summary) && context_.is_ready;
  const bool is_acting = exists && is_acting_holder();
  // No holder of this register is left to publish it, so that clients learn that the run is lost.
  if (exists && count_surviving_holders(context_.membership, summary) == 0) {
    context_.catalog.merge(summary, /*is_rumor=*/true);
  }
  if (exists && sync_.is_caught_up() && decisions_.empty() && needs_decision(is_acting)) {
    decide(std::bind_front(&RecordReplica::apply_due_change, this), [this](std::optional<int>) {
      // Whatever is still due cannot be done now, such as a deletion on one wrong clock.
      if (needs_decision(is_acting_holder())) failed_decision_time_ = context_.runtime.get_time();
    });
  }
  advance_decision();
  if (is_acting && !summary.is_deleted()) {
    if (sync_.is_caught_up()) repair_.advance();
    // A prompt needs no majority, so the computation finishes even while the record is unavailable.
    if (summary.state() == pb::RUN_STATE_RUNNING) prompt_frontier();
  }
  sync_.advance(is_acting);

  are_ticks_suspended_ = can_suspend_ticks(is_acting);
  if (are_ticks_suspended_) {
    ticks_.suspend(state_.get_run_id(), is_acting ? get_expiry_time_ms() : std::nullopt);
  } else {
    ticks_.resume(state_.get_run_id());
  }
}

bool RecordReplica::can_suspend_ticks(bool is_acting) const {
  const pb::RunSummary& summary = state_.get_summary();
  if (summary.state() == pb::RUN_STATE_RUNNING || !context_.is_ready) return false;
  const pb::RunSummary* published = context_.catalog.find(summary.run_id());
  return published && !is_newer_summary(summary, *published) && !has_expired() && sync_.is_idle() &&
         sync_.has_inputs() && (!is_acting || repair_.is_idle()) && decisions_.empty() &&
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
  if (published && !is_newer_summary(summary, *published)) published_at_ = runtime.get_time();
  if (!runtime.has_elapsed(failed_decision_time_, kRetryPeriod)) return false;
  if (runtime.has_elapsed(published_at_, kCallTimeout)) return true;
  if (summary.is_deleted()) return false;

  const bool is_running = summary.state() == pb::RUN_STATE_RUNNING;
  // A failure is proposed by whichever holder learns of it.
  if (is_running && (reported_failure_ || state_.get_conflict_index() || is_input_lost()))
    return true;
  if (!is_acting) return false;
  if (is_running && state_.get_saved_count() == std::ssize(state_.get_slices())) return true;
  const std::optional<int64_t> expiry_time_ms = get_expiry_time_ms();
  if (expiry_time_ms && runtime.get_environment().get_wall_time_ms() >= *expiry_time_ms)
    return true;

  const auto checked = std::pair(context_.membership.get_view_version(), summary.version());
  if (checked == checked_holder_versions_) return false;
  pb::Register value;
  *value.mutable_summary() = summary;
  if (reconfigure_replicas(value, context_.membership)) return true;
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
  confirm([this, handle_outcome](std::optional<int> saved_count) {
    pb::Register value = state_.get_register();
    if (!saved_count || !is_created(value.summary()) || !decisions_.front().change(value)) {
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
    highest_round_ = std::max(highest_round_, state_.get_acceptor().promised().round());
    propose_register(context_, state_.get_register(), std::move(value), highest_round_ + 1,
                     guard_.wrap(handle_outcome));
  });
}

void RecordReplica::end_decision(std::optional<int> saved_count) {
  const Decision decision = std::move(decisions_.front());
  decisions_.pop_front();
  decision.handler(saved_count);
  advance_call_.request();
}

bool RecordReplica::apply_due_change(pb::Register& value) const {
  if (value.summary().is_deleted()) return false;
  const int64_t now_ms = context_.runtime.get_environment().get_wall_time_ms();
  std::optional<pb::Failure> failure = reported_failure_;
  if (is_input_lost()) {
    failure = make_failure(
        "input_lost",
        fmt::format("every copy of model.inputs.{} is lost; submit again", refused_input_name_));
  }
  if (const std::optional<int> index = state_.get_conflict_index()) {
    failure = make_nondeterminism_failure(*index);
  }
  if (failure && set_outcome(value, pb::RUN_STATE_FAILED, now_ms, *failure)) return true;
  if (sync_.get_confirmed_count() == std::ssize(state_.get_slices()) &&
      set_outcome(value, pb::RUN_STATE_COMPLETE, now_ms)) {
    return true;
  }
  // One wrong clock must not delete a result.
  const std::optional<int64_t> expiry_time_ms = get_expiry_time_ms();
  if (expiry_time_ms && sync_.have_clocks_passed(*expiry_time_ms))
    return set_deleted(value, now_ms);
  // A new holder copies the inputs from the others, so enough of those must have them.
  const bool are_inputs_safe = sync_.has_inputs_on_quorum() || is_input_lost();
  return is_acting_holder() && are_inputs_safe && change_holders(value);
}

bool RecordReplica::change_holders(pb::Register& value) const {
  if (!reconfigure_replicas(value, context_.membership)) return false;
  // The new holders may have failed unnoticed, so only a forced change may come to depend on them.
  return sync_.has_majority_of(value.summary()) ||
         std::ranges::any_of(state_.get_summary().holders(), [&](const auto& holder) {
           return context_.membership.needs_replacement(holder) &&
                  !is_holder(value.summary(), holder);
         });
}

// A request also fails if it does not arrive. The replies that precede a decision tell these apart.
bool RecordReplica::is_input_lost() const {
  return input_refusal_count_ > kMaxInputRefusalCount && !sync_.has_inputs_on_any_holder();
}

std::optional<int64_t> RecordReplica::get_expiry_time_ms() const {
  const double retention_days = state_.get_job().retention_days();
  if (state_.get_summary().state() == pb::RUN_STATE_RUNNING || !(retention_days > 0)) return {};
  return state_.get_register().finished_at_ms() +
         static_cast<int64_t>(std::min(retention_days, 1e6) * kMillisecondsPerDay);
}

void RecordReplica::check_model_version() {
  // A node that has just started may have an old roster, so the first observation does not count.
  const auto failure = find_version_failure(context_.membership, state_.get_job().problem());
  if (std::exchange(has_version_changed_, failure.has_value()) && failure)
    reported_failure_ = failure;
}

void RecordReplica::request_start() {
  const bool is_due =
      context_.catalog.has_ended(state_.get_job().predecessor_run_id())
          ? context_.runtime.restart_if_elapsed(start_requested_at_, kPromptPeriod)
          : context_.runtime.restart_if_elapsed(predecessor_polled_at_, kPredecessorPollPeriod);
  if (!is_due) return;
  check_model_version();
  pb::Envelope message = make_envelope(state_.get_run_id());
  message.mutable_start_run_request();
  context_.messenger.send(find_slice_owner(context_.membership, state_.get_run_id(),
                                           state_.get_register().definition(), 0),
                          std::move(message));
}

void RecordReplica::prompt_frontier() {
  if (state_.get_job().awaits_predecessor()) return request_start();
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
  check_model_version();
  pb::Envelope message = make_envelope(state_.get_run_id(), saved_count);
  message.mutable_progress()->set_saved_count(sync_.get_confirmed_count());
  message.mutable_progress()->set_definition_hash(state_.get_definition_hash());
  message.mutable_resume_slice_request();
  context_.messenger.send(find_slice_owner(context_.membership, state_.get_run_id(),
                                           state_.get_register().definition(), saved_count),
                          std::move(message));
}

void RecordReplica::store_inputs() {
  for (const pb::ModelInput& input : state_.get_job().problem().model().inputs()) {
    if (blobs_.is_pinned(state_.get_run_id(), input.blob().digest())) continue;
    pb::CopyRequest request;
    request.set_digest(input.blob().digest());
    bool are_survivors_alive = true;
    for (const pb::NodeReference& holder : state_.get_summary().holders()) {
      request.add_source_names(holder.name());
      are_survivors_alive &=
          context_.membership.is_alive(holder) || context_.membership.is_retired(holder);
    }
    // Holders that start together ask different sources.
    auto& names = *request.mutable_source_names();
    std::rotate(names.begin(),
                names.begin() + compute_hash(context_.runtime.get_name()) % names.size(),
                names.end());
    const auto handle_result = [this, name = input.name(), are_survivors_alive](bool is_present) {
      if (is_present) {
        input_refusal_count_ = 0;
      } else if (are_survivors_alive) {
        ++input_refusal_count_;
        refused_input_name_ = name;
      }
    };
    copies_.make_copy(state_.get_run_id(), request, /*must_persist=*/true,
                      guard_.wrap(handle_result));
  }
}

}  // namespace parareal
