#include "protocol/slices/slice.h"

#include <algorithm>
#include <cmath>

#include "common/check.h"
#include "protocol/core/failure.h"
#include "protocol/placement/model_versions.h"
#include "protocol/placement/state_space.h"
#include "protocol/slices/checkpoint.h"
#include "protocol/slices/repeated_sample.h"
#include "protocol/slices/save_limits.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// An accepted slice asks a holder how far the run is saved, to learn that it is obsolete.
constexpr Intervals kAcceptedPollPeriod{2};
constexpr Intervals kPollPeriod{20};
// A former owner keeps the slice this long, so that the new one can fetch its blobs.
constexpr Intervals kHandoverTime{10};
// The time that a former owner may need to learn of a join or a departure, and to send its results.
constexpr Intervals kBackupDelay{1};

bool is_replay(const pb::Envelope& message) {
  return message.slice_pull().is_replay() || message.blob_request().is_replay() ||
         message.has_replay_demand();
}

}  // namespace

std::string get_slice_log_key(const std::string& run_id, int slice_index) {
  return fmt::format("{}{}/{}", kSliceKeyPrefix, run_id, slice_index);
}

bool is_demand(const pb::Envelope& message) {
  return is_replay(message) || message.has_resume_slice_request();
}

Slice::Slice(const SliceServices& services, std::shared_ptr<Run> run, pb::StoredSlice stored)
    : services_(services),
      context_(services.context),
      run_(std::move(run)),
      slice_index_(stored.slice_index()),
      log_(std::move(stored)),
      stored_log_size_(log_.get_size()),
      advance_call_(context_.runtime, [this] { advance(); }),
      lookup_(context_, *run_, slice_index_, advance_call_),
      predecessor_link_(context_, services.exchange, *run_, log_, lookup_, advance_call_),
      successor_link_(context_, *run_, log_),
      supervisor_(context_, *run_, slice_index_),
      owned_at_(context_.runtime.get_time()) {}

void Slice::handle_message(const pb::Envelope& message) {
  const Instant now = context_.runtime.get_time();
  job_source_name_ = message.sender().name();
  if (is_replay(message)) record_demand(message);
  switch (message.body_case()) {
    case pb::Envelope::kSlicePush:
      if (message.slice_push().is_first_recipient() && log_.get_size() == 0)
        may_be_saved_elsewhere_ = false;
      predecessor_link_.handle_push(message.slice_push());
      must_prepare_model_ = true;
      break;
    case pb::Envelope::kSlicePull:
      successor_link_.handle_pull(message.slice_pull());
      break;
    case pb::Envelope::kSliceBackup:
      for (const pb::TaskRecord& record : message.slice_backup().results()) log_.add_result(record);
      backup_source_names_.push_back(message.sender().name());
      break;
    case pb::Envelope::kResumeSliceRequest:
      handle_prompt();
      break;
    case pb::Envelope::kReplayDemand:
      break;
    default:
      blob_request_times_[{message.blob_request().digest(), message.sender_address()}] = now;
  }
  advance_call_.request();
}

void Slice::record_demand(const pb::Envelope& message) {
  const Instant now = context_.runtime.get_time();
  const bool is_repair = message.blob_request().is_repair() || message.slice_pull().is_repair() ||
                         message.replay_demand().is_repair();
  (is_repair ? repair_demanded_at_ : regeneration_demanded_at_) = now;
  if (!message.has_blob_request()) messages_demanded_at_ = now;
}

void Slice::handle_prompt() {
  predecessor_link_.handle_prompt();
  if (!is_saved() || context_.catalog.has_ended(run_->get_id()) ||
      context_.catalog.is_held(run_->get_id())) {
    return;
  }
  // Either the sender's replica is outdated, which a confirmation corrects, or the record has lost
  // the slice.
  run_->report({}, [](bool /*is_recorded*/) {});
  if (context_.runtime.has_elapsed(prompted_at_, kRequestLifetime)) lookup_.expire_answer();
  prompted_at_ = context_.runtime.get_time();
}

void Slice::handle_tick() {
  advance();
  retain_blobs();
  store_log();
  if (!computation_) return;
  if (!is_saved() && run_->get_owner_name(slice_index_) == context_.runtime.get_name() &&
      lacks_disk_space()) {
    supervisor_.decline_for_disk_space();
  }
  detect_stall();
  renew_former_owners();
  if (context_.work_deadline && !has_handed_over()) handover_.send_blobs(list_handover_blobs());
  // No neighbour tells a former owner that the slice is saved, and that its tasks are useless.
  if (!was_owner_ && !is_saved() && computation_->has_tasks())
    return run_->poll_progress(kRetryPeriod);
  const bool awaits_progress =
      computation_->get_output().certificate || is_beyond_backlog() || must_wait_for_space();
  // A long backlog must not flood the holders that it waits for.
  const double window_count = 1.0 * count_unsaved_predecessors() /
                              get_save_window_slice_count(run_->get_state_size_bytes());
  run_->poll_progress(!awaits_progress    ? kPollPeriod
                      : window_count >= 1 ? Intervals{std::floor(window_count)}
                                          : kAcceptedPollPeriod);
}

bool Slice::has_handed_over() const {
  if (!computation_ || is_saved()) return true;
  // The next owner may be about to leave too, so this node saves an accepted slice itself.
  return !computation_->get_output().certificate &&
         (handover_.is_confirmed() || run_->get_owner_name(slice_index_).empty());
}

bool Slice::has_expired() const {
  if (context_.catalog.is_deleted(run_->get_id())) return true;
  if (is_obsolete()) return true;
  if (!run_->has_definition()) return false;
  if (slice_index_ >= run_->get_problem().slice_count()) return true;
  // After a pause of this node, owned_at_ is old even if the slice is still its own.
  return computation_ && context_.runtime.has_elapsed(owned_at_, kHandoverTime) &&
         run_->get_owner_name(slice_index_) != context_.runtime.get_name();
}

void Slice::store_log() {
  if (std::exchange(stored_log_size_, log_.get_size()) == log_.get_size()) return;
  context_.metadata.put(get_slice_log_key(run_->get_id(), slice_index_), log_.get_stored());
}

pb::SliceActivity Slice::get_activity() const {
  pb::SliceActivity activity;
  activity.set_slice_index(slice_index_);
  activity.set_node_name(context_.runtime.get_name());
  activity.set_phase(pb::SliceActivity::PHASE_FETCHING);
  if (computation_) computation_->describe_phase(activity);
  if (computation_)
    activity.set_consumed_input_count(computation_->get_output().consumed_input_count);
  activity.set_fine_solve_count(log_.count_fine_solves());
  return activity;
}

void Slice::advance() {
  if (!context_.is_ready || is_obsolete()) return;
  if (!run_->fetch_definition(job_source_name_, advance_call_) ||
      slice_index_ >= run_->get_problem().slice_count()) {
    return;
  }
  if (is_progress_unknown()) return run_->confirm_progress(advance_call_);
  const std::string owner_name = run_->get_owner_name(slice_index_);
  const bool is_owner = owner_name == context_.runtime.get_name();
  // A former owner does not follow the run's progress closely.
  if (!std::exchange(was_owner_, is_owner) && is_owner && has_been_owner_) {
    may_be_saved_elsewhere_ = true;
    lookup_.expire_answer();
  }
  if (may_be_saved_elsewhere_ && !is_saved() && !lookup_.poll_answer()) return;
  may_be_saved_elsewhere_ = false;
  is_missing_from_record_ = is_prompted() && lookup_.poll_answer() &&
                            lookup_.is_conclusive(slice_index_) && !lookup_.has_slice(slice_index_);
  if (!computation_) {
    // This node's slice machine would misread a log or message of another version.
    if (!has_model(context_.membership.get_self(), get_model_id(run_->get_problem()))) {
      // The record may have got the model since.
      if (awaits_model(context_.membership, run_->get_problem())) run_->poll_progress(kRetryPeriod);
      return;
    }
    if (is_saved() && should_await_placed_node()) return;
    computation_.emplace(services_, run_, log_, predecessor_link_, advance_call_);
  }
  for (const std::string& name : std::exchange(backup_source_names_, {})) {
    computation_->add_source(name);
  }

  track_disk_space(is_owner);
  // A slice without an owner waits here, unless its blobs may be why this node cannot own it.
  if (is_owner || (owner_name.empty() && !is_excluded_for_space()) || computation_->has_tasks()) {
    owned_at_ = context_.runtime.get_time();
  }
  if (is_owner && !std::exchange(has_been_owner_, true)) begin_ownership();
  if (const std::optional<TaskOutcome> outcome = computation_->take_repeated_failure();
      outcome && !context_.work_deadline) {
    supervisor_.handle_repeated_failure(*outcome);
  }
  // A replay that has not given the requested blob may have given other bytes.
  if (is_saved() && computation_->get_output().certificate && lacks_requested_blob())
    lookup_.poll_answer();
  if (const std::optional<pb::Failure> failure = find_failure()) {
    pb::RecordReport report;
    *report.mutable_failure() = *failure;
    send_report(report);
    return;
  }

  const bool is_repair = is_saved() && !is_awaited();
  // An undemanded saved slice neither computes nor has its predecessors replayed.
  const bool is_needed = !is_saved() || is_demanded();
  if (is_owner && is_needed) predecessor_link_.restore_inputs();
  const bool lacks_space = must_wait_for_space();
  const bool fetches_inputs = !lacks_space && (is_owner || is_saved() || !is_excluded_for_space());
  const bool has_job = fetches_inputs && run_->fetch_job(job_source_name_, advance_call_);
  const bool must_wait = is_beyond_backlog() || lacks_space || is_paused() ||
                         !context_.runtime.has_elapsed(moved_at_, kBackupDelay);
  computation_->begin_pass(is_owner && has_job && is_needed && !must_wait, is_repair);
  if (needs_all_tasks()) computation_->require_pending_tasks();
  const SliceOutput& output = computation_->get_output();
  if (is_owner) {
    successor_link_.advance(output, is_saved());
    if (is_needed || log_.has_final_input()) predecessor_link_.advance(is_repair);
    if (output.certificate) {
      save();
    } else if (needs_all_tasks()) {
      computation_->prefetch_blobs();
    }
  } else {
    handover_.send_results();
    // Saving needs no local space, and lets this node release the slice's blobs.
    const bool must_save = context_.work_deadline || owner_name.empty() || is_excluded_for_space();
    if (must_save && output.certificate && save() && owner_name.empty())
      owned_at_ = context_.runtime.get_time();
  }
  serve_blob_requests();
  computation_->end_pass();
  claim_disk_space(is_owner && !lacks_space, has_job);

  // The model is set up while the next input is computed or in transit.
  if (is_owner && has_job && !output.certificate && std::exchange(must_prepare_model_, false)) {
    context_.runtime.get_environment().prepare_model(run_->get_job());
  }
  if (output.failure) advance_call_.request();
}

void Slice::begin_ownership() {
  context_.statistics.takeover_total += run_->is_substitute(slice_index_);
  if (!is_compute_node(context_.membership.get_self())) return;
  moved_at_ = context_.membership.get_last_change_time();
  if (!context_.runtime.has_elapsed(moved_at_, kBackupDelay))
    context_.messenger.start_timer(kBackupDelay, advance_call_.make_requester());
}

bool Slice::is_obsolete() const {
  if (is_demanded()) return false;
  return context_.catalog.is_held(run_->get_id()) ||
         (run_->is_slice_obsolete(slice_index_) && !is_prompted());
}

bool Slice::is_prompted() const {
  return !context_.runtime.has_elapsed(prompted_at_, kRequestLifetime) &&
         !context_.catalog.has_ended(run_->get_id());
}

bool Slice::is_demanded() const {
  return is_awaited() || !context_.runtime.has_elapsed(repair_demanded_at_, kRequestLifetime);
}

bool Slice::is_awaited() const {
  return is_missing_from_record_ ||
         !context_.runtime.has_elapsed(regeneration_demanded_at_, kRequestLifetime);
}

bool Slice::needs_all_tasks() const {
  if (!is_saved() || is_missing_from_record_ ||
      !context_.runtime.has_elapsed(messages_demanded_at_, kRequestLifetime)) {
    return true;
  }
  return lacks_requested_blob();
}

bool Slice::lacks_requested_blob() const {
  return is_demanded() && std::ranges::any_of(blob_request_times_, [&](const auto& entry) {
           return !computation_->knows_blob(entry.first.first);
         });
}

bool Slice::is_saved() const {
  return run_->is_slice_on_demand(slice_index_) || recorded_at_ != kDistantPast ||
         lookup_.has_slice(slice_index_);
}

bool Slice::is_progress_unknown() const {
  return context_.membership.has_just_restarted() && !run_->has_confirmed_progress() &&
         !context_.catalog.has_ended(run_->get_id());
}

bool Slice::should_await_placed_node() const {
  const std::string name = run_->get_placed_name(slice_index_);
  // A node that has just returned is alive, but is bypassed as late until the next tick.
  return context_.membership.is_expected_to_return(name) ||
         (context_.membership.has_just_restarted() && run_->should_bypass(name));
}

bool Slice::lacks_disk_space() const {
  if (!accepted_slice_)
    return run_->lacks_space_for_input() || computation_->lacks_space_for_output();
  return std::ranges::any_of(list_blob_roles(*accepted_slice_), [&](BlobRole role) {
    return run_->lacks_space_for_blob(get_blob(*accepted_slice_, role));
  });
}

bool Slice::is_excluded_for_space() const {
  return !has_state_space(context_.membership.get_self(), run_->get_problem());
}

void Slice::track_disk_space(bool is_owner) {
  if (is_excluded_for_space()) run_->record_space_shortage();
  if (is_saved() || slice_index_ != run_->get_progress().saved_count()) return;
  const Runtime& runtime = context_.runtime;
  SpaceBackoff& backoff = run_->get_space_backoff();
  if (!is_excluded_for_space()) {
    if (is_owner && !is_backing_off())
      backoff.record_attempt(runtime, slice_index_,
                             runtime.get_environment().get_free_disk_bytes());
  } else if (log_.count_blob_bytes() > kRequiredStateCount * run_->get_state_size_bytes()) {
    // A smaller slice fits wherever its run is admitted, so something else has filled the disk.
    backoff.record_exhaustion(runtime, slice_index_, log_.count_blob_bytes());
  }
}

// A frontier keeps its claim between its tasks, or the runs would each begin one and none finish.
// It waits for no unsaved slice, so the claims of several nodes cannot deadlock.
void Slice::claim_disk_space(bool may_work, bool has_job) {
  const int64_t size_bytes = run_->get_state_size_bytes();
  int64_t input_bytes = may_work && !is_saved() ? run_->count_missing_input_bytes() : 0;
  if (input_bytes > context_.runtime.get_environment().get_free_disk_bytes()) input_bytes = 0;
  has_frontier_claim_ = may_work && !is_saved() && !computation_->get_output().certificate &&
                        slice_index_ == run_->get_progress().saved_count() &&
                        (has_job || input_bytes > 0);
  const int64_t state_count = has_frontier_claim_ || computation_->is_fetching()
                                  ? kSolveStateCount
                                  : int64_t{computation_->has_tasks()};
  const int64_t input_count = size_bytes > 0 ? (input_bytes + size_bytes - 1) / size_bytes : 0;
  space_claim_.set_states(state_count + input_count, size_bytes, run_->get_precedence().get_rank());
}

bool Slice::has_backoff(int slice_index) const {
  const Runtime& runtime = context_.runtime;
  return run_->get_space_backoff().must_wait(runtime, slice_index,
                                             runtime.get_environment().get_free_disk_bytes(),
                                             run_->get_state_size_bytes());
}

bool Slice::has_exhausted_disk() const {
  return computation_ && !is_saved() &&
         run_->get_space_backoff().get_max_slice_bytes(slice_index_) > 0;
}

int64_t Slice::estimate_used_bytes() const {
  if (!computation_ || has_backoff(run_->get_progress().saved_count())) return 0;
  return std::max(log_.count_blob_bytes(),
                  run_->get_space_backoff().get_max_slice_bytes(slice_index_));
}

void Slice::record_other_runs_bytes(int64_t size_bytes) {
  run_->get_space_backoff().record_sharing(
      context_.runtime, size_bytes >= kSolveStateCount * run_->get_state_size_bytes());
}

bool Slice::awaits_unreserved_space() const {
  return has_command_model(run_->get_problem()) && !is_saved() && !computation_->has_tasks() &&
         !computation_->get_output().certificate &&
         services_.unreserved_space.is_exceeded_by(kRequiredCopyCount *
                                                   run_->get_state_size_bytes());
}

bool Slice::must_wait_for_space() const {
  if (is_backing_off() || awaits_unreserved_space()) return true;
  // A transfer in progress has claimed the space for the task that awaits it.
  if (is_saved() || computation_->is_fetching()) return false;
  const int64_t free_bytes = context_.runtime.get_environment().get_free_disk_bytes();
  const int64_t size_bytes = run_->get_state_size_bytes();
  const int64_t claimed_bytes =
      space_claim_.count_other_bytes(size_bytes, run_->get_precedence().get_rank());
  const int64_t spare_bytes = free_bytes - claimed_bytes - run_->count_missing_input_bytes();
  if (slice_index_ > run_->get_progress().saved_count()) {
    // The frontier of an iterating run may need the whole disk for its checkpoint.
    return run_->has_lacked_space() || spare_bytes < kAmpleStateCount * size_bytes;
  }
  // The margin keeps this node from leaving the runs of the other claims after this solve.
  const int64_t solve_bytes = kSolveStateCount * size_bytes;
  if (claimed_bytes > 0 && !has_frontier_claim_)
    return spare_bytes < solve_bytes + std::min(kSolveStateCount * claimed_bytes, solve_bytes);
  // The frontier waits for nothing but this node's exclusion from the run.
  return free_bytes < kSolveStateCount * run_->get_problem().state_size_bytes();
}

int Slice::count_unsaved_predecessors() const {
  return is_compute_node(context_.membership.get_self()) && log_.has_final_input() && !is_saved()
             ? slice_index_ - run_->get_progress().saved_count()
             : 0;
}

bool Slice::is_beyond_backlog() const {
  return count_unsaved_predecessors() >= get_backlog_slice_count(run_->get_state_size_bytes());
}

bool Slice::is_paused() const { return services_.executor.scheduler.is_paused(*run_); }

void Slice::detect_stall() {
  if (!computation_) return;
  const pb::SliceActivity::Phase phase = computation_->get_phase();
  // The frontier, or an earlier slice that recomputes something that was lost.
  const bool is_blocking = is_saved() ? is_demanded() && computation_->has_tasks()
                                      : slice_index_ == run_->get_progress().saved_count();
  // A later slice's wait for its predecessor is no stall, but the time of its own tasks counts.
  if (std::exchange(supervised_log_size_, log_.get_size()) != log_.get_size() ||
      computation_->has_advancing_gang() || (replicator_ && replicator_->has_advancing_copy()) ||
      !(is_blocking || computation_->has_tasks()) ||
      run_->get_owner_name(slice_index_) != context_.runtime.get_name()) {
    supervisor_.record_progress();
  } else if (is_backing_off()) {
    supervisor_.report_space_backoff();
  } else if (awaits_unreserved_space()) {
    supervisor_.report_reserved_space();
  } else {
    const bool awaits_other_claims =
        space_claim_.count_other_bytes(run_->get_state_size_bytes(),
                                       run_->get_precedence().get_rank()) > 0 &&
        !has_frontier_claim_ && !computation_->has_tasks() &&
        !computation_->get_output().certificate && must_wait_for_space();
    supervisor_.check_stall(
        awaits_other_claims || is_paused() ? pb::SliceActivity::PHASE_QUEUED : phase, is_blocking);
  }
}

// A saved slice exists only while it is demanded, and a stall moves all demands to the new owner.
void Slice::renew_former_owners() {
  const std::string& own_name = context_.runtime.get_name();
  if (!is_saved() || !is_demanded() || run_->get_owner_name(slice_index_) != own_name) return;
  pb::Envelope message = run_->make_envelope(slice_index_);
  message.mutable_replay_demand()->set_is_repair(!is_awaited());
  for (const pb::Member* member : context_.membership.get_nodes()) {
    const pb::DeclinedSlice* decline = find_declined_slice(*member, run_->get_id(), slice_index_);
    if (decline && !decline->stall_cause().empty() && member->name() != own_name) {
      context_.messenger.send(member->name(), message);
    }
  }
}

void Slice::serve_blob_requests() {
  std::erase_if(blob_request_times_, [&](const auto& entry) {
    const auto& [digest, address] = entry.first;
    if (!computation_->require_blob(digest)) {
      return context_.runtime.has_elapsed(entry.second, kRequestLifetime);
    }
    services_.exchange.send_blob(address, digest);
    return true;
  });
}

void Slice::retain_blobs() {
  if (computation_ && is_backing_off()) return;
  BlobTable& blobs = services_.blobs;
  // Both ends of a link keep all its blobs, which the sender's checkpoint will need.
  const auto retain_messages = [&](const auto& messages) {
    for (const pb::SliceMessage& message : messages) {
      for (const pb::Blob& blob : message.blobs()) {
        blobs.touch(blob.digest());
        // Without these, a power loss on the whole cluster would repeat all unsaved work.
        if (!is_compute_node(context_.membership.get_self())) blobs.make_durable(blob.digest());
      }
    }
  };
  retain_messages(log_.get_stored().segment_states());
  retain_messages(log_.get_stored().inputs());
  if (!computation_) {
    for (const pb::TaskRecord& record : log_.get_stored().results()) {
      for (const pb::Blob& blob : record.result().outputs()) blobs.touch(blob.digest());
    }
    return;
  }
  const SliceOutput& output = computation_->get_output();
  retain_messages(output.messages);
  retain_messages(output.segment_states);
  for (const pb::Blob& blob : computation_->get_live_blobs()) blobs.touch(blob.digest());
}

std::vector<Digest> Slice::list_handover_blobs() const {
  std::vector<Digest> digests;
  const auto add_blobs = [&](const auto& blobs) {
    for (const pb::Blob& blob : blobs) {
      if (services_.blobs.contains(blob.digest())) digests.push_back(blob.digest());
    }
  };
  add_blobs(computation_->get_live_blobs());
  const SliceOutput& output = computation_->get_output();
  for (const pb::SliceMessage& message : output.messages) add_blobs(message.blobs());
  for (const pb::SliceMessage& message : output.segment_states) add_blobs(message.blobs());
  return digests;
}

bool Slice::save() {
  if (is_saved() &&
      !(is_missing_from_record_ && context_.runtime.has_elapsed(recorded_at_, kCallTimeout))) {
    return false;
  }
  if (!accepted_slice_) {
    supervisor_.record_acceptance();
    accepted_slice_ = make_saved_slice(run_->get_problem(), computation_->get_output(),
                                       run_->get_placed_node_count());
  }

  const bool is_repeatable =
      is_saved() || confirm_repeated_sample(run_->get_problem(), log_, *computation_);
  bool has_blobs = true;
  for (const BlobRole role : list_blob_roles(*accepted_slice_)) {
    has_blobs &= computation_->require_blob(get_blob(*accepted_slice_, role).digest());
  }
  if (!has_blobs ||
      count_unsaved_predecessors() >= get_save_window_slice_count(run_->get_state_size_bytes()))
    return false;
  if (!replicator_) {
    // With an older log, a restarted node would solve the saved slice again.
    store_log();
    replicator_.emplace(context_, run_->get_id(), *accepted_slice_, advance_call_);
  }
  replicator_->set_saved_count(run_->get_progress().saved_count());
  const Membership& membership = context_.membership;
  if (!replicator_->advance(
          {.output_names = list_link_copy_nodes(membership, *run_, slice_index_),
           .start_state_names = list_link_copy_nodes(membership, *run_, slice_index_ - 1)})) {
    return is_repeatable;
  }
  if (!is_repeatable) return false;
  for (const BlobRole role : list_blob_roles(replicator_->get_slice())) {
    const int copy_count = get_copies(replicator_->get_slice(), role).size();
    CHECK(std::cmp_greater_equal(copy_count, kRequiredCopyCount),
          "run_id={} slice_index={} would be recorded with {} copies of role={}", run_->get_id(),
          slice_index_, copy_count, static_cast<int>(role));
  }
  pb::RecordReport report;
  *report.mutable_saved_slice() = replicator_->get_slice();
  send_report(report);
  return true;
}

std::optional<pb::Failure> Slice::find_failure() const {
  if (run_->is_duplicate()) return make_duplicate_run_failure();
  const auto& certificate = computation_->get_output().certificate;
  if (log_.has_conflict() || (certificate && lookup_.contradicts(*certificate)))
    return make_nondeterminism_failure(slice_index_);
  if (auto failure = find_sample_failure(run_->get_problem(), log_, computation_->get_output()))
    return failure;
  return supervisor_.get_failure() ? supervisor_.get_failure() : computation_->get_output().failure;
}

void Slice::send_report(const pb::RecordReport& report) {
  if (is_reporting_ || !context_.runtime.restart_if_elapsed(reported_at_, kTickPeriod)) return;
  is_reporting_ = true;
  const auto handle_reply = [this](bool is_recorded) {
    is_reporting_ = false;
    if (is_recorded) recorded_at_ = context_.runtime.get_time();
  };
  run_->report(report, guard_.wrap(handle_reply), slice_index_);
}

}  // namespace parareal
