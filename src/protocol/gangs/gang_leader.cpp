#include "protocol/gangs/gang_leader.h"

#include <algorithm>
#include <cmath>

#include "protocol/core/failure.h"
#include "protocol/core/task_properties.h"
#include "protocol/placement/compute_placement.h"
#include "protocol/placement/placement.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

using Reply = pb::SweepReply;

// Longer than the takeover of a slice whose owner has died.
constexpr Intervals kSweepLifetime{2.5 * kFailureTimeout.count};
// A gang without a task keeps its slots for this long.
constexpr Intervals kIdleTimeout{3};
constexpr int kMaxFailureCount = 3;
constexpr int kMaxFallbackCount = 6;
// The gang works ahead of the slices' owners by this time, within the limits that follow.
constexpr Intervals kLookaheadTime{2};
constexpr int64_t kMaxLookaheadCount = 64;
constexpr int64_t kMaxLookaheadBytes = int64_t{512} << 20;
// A chain's fine solves stay within this many lookaheads of the saved slices.
constexpr int kSaveLagFactor = 4;

}  // namespace

GangLeader::GangLeader(LeaderServices& services, std::shared_ptr<Run> run, GangKey key,
                       int slice_index)
    : services_(services),
      context_(services.context),
      run_(std::move(run)),
      key_(std::move(key)),
      advance_call_(context_.runtime, [this] { advance_gang(); }),
      recruiter_(context_, services.ledger, services.loads, *run_, key_, advance_call_),
      gang_(context_, *run_, key_.begin_index, queue_, recruiter_, services.last_id),
      publisher_(context_.runtime, services.ledger, *run_, key_, slice_index),
      progress_{.head_index = slice_index},
      next_slice_index_(slice_index) {
  if (demand_.resignation().has_state() &&
      demand_.resignation().definition_hash() == run_->get_progress().definition_hash()) {
    inherited_task_ = demand_.resignation();
    former_leader_name_ = services.ledger.find(key_)->leader_name();
  }
  demand_.clear_resignation();
  update_demand();
}

void GangLeader::dissolve_gang() {
  gang_.stop_driver();
  recruiter_.resize(0, {});
}

int GangLeader::get_end_index() const {
  return key_.is_chain() ? run_->get_problem().slice_count() : key_.end_index;
}

// Both counts may come from an earlier leader.
int GangLeader::get_failure_count() const {
  return std::clamp(demand_.failure_count(), 0, kMaxFailureCount);
}

int GangLeader::get_fallback_count() const {
  return std::clamp(demand_.fallback_count(), 0, kMaxFallbackCount);
}

bool GangLeader::is_declined(const pb::Task& task) const {
  if (split_error_slice_indexes_.contains(task.slice_index())) return true;
  // A short outage also fails several attempts, and must not cost a whole unsplit solve.
  const int fallback_count = get_fallback_count();
  if (fallback_count > 0 && context_.runtime.has_elapsed(
                                declined_at_, {std::ldexp(kFailureTimeout.count, fallback_count)}))
    return false;
  return task.slice_index() >= demand_.unsplit_begin_index() &&
         task.slice_index() < demand_.unsplit_end_index();
}

void GangLeader::handle_request(const pb::Envelope& message) {
  run_->merge_progress(message.progress());
  const pb::SweepRequest& request = message.sweep_request();
  const pb::Task& task = request.task();
  const int slice_index = task.slice_index();
  if (run_->is_duplicate() || slice_index < key_.begin_index || slice_index >= get_end_index() ||
      task.inputs_size() != 1 || is_part(task) ||
      (task.kind() != pb::TASK_KIND_FINE && task.kind() != pb::TASK_KIND_COARSE)) {
    return;
  }
  const Instant now = context_.runtime.get_time();
  const std::string& name = message.sender().name();
  requests_[{get_task_key(task), name}] = {request, name, now, std::nullopt};
  advance_call_.request();

  const int end_index = std::clamp(request.sweep_end_index(), slice_index + 1, get_end_index());
  progress_.head_index = std::max(progress_.head_index, slice_index);
  const bool is_replay = run_->is_slice_saved(slice_index);
  if (task.kind() == pb::TASK_KIND_FINE && !is_replay) {
    progress_.fine_end_index = end_index;
    // A sequence of fine solves discards whatever a coarse sweep had started beyond it.
    if (end_index > progress_.head_index) progress_.head_index = slice_index;
  }
  if (is_declined(task)) return;
  latest_task_ = task;
  if (!queue_.contains(task)) next_slice_index_ = slice_index;
  if (queue_.add_request(task, end_index, now, is_replay)) abandon_attempt();
  if (inherited_task_) queue_.resume_task(*inherited_task_);
}

bool GangLeader::handle_member_report(const pb::Envelope& message) {
  run_->merge_progress(message.progress());
  return recruiter_.handle_report(message.member_report());
}

void GangLeader::handle_result(const pb::TaskResult& result, const GangTiming& timing) {
  const double work = result.work() / run_->get_steps_per_slice();
  gang_.record_task(result, timing);
  last_size_ = gang_.get_size();
  concession_.record_result();
  meter_.record_gang_task(work, timing, context_.runtime.get_time());
  const pb::Task task = *queue_.get_current_task();
  queue_.add_result(result, context_.runtime.get_time());
  demand_.clear_failure_count();
  inherited_task_.reset();
  advance_call_.request();
  if (task.omitted_step_count() > 0) return;
  demand_.clear_fallback_count();
  next_slice_index_ = get_task_end_index(task);
  if (task.kind() == pb::TASK_KIND_COARSE) {
    double& ratio = progress_.coarse_solve_ratio;
    ratio = std::lerp(ratio, work / (1 + task.extra_slice_count()), ratio > 0 ? 0.25 : 1);
  }
  // A short slice can finish before the demand reaches the next owner, which would take over.
  if (!context_.runtime.has_elapsed(claimed_at_, kCallTimeout))
    services_.ledger.send_demand(key_, run_->get_owner_name(next_slice_index_));
  // The owner will ask for the output, but possibly only after its predecessor's transfer.
  if (const pb::Member* owner =
          context_.membership.find(run_->get_owner_name(task.slice_index()))) {
    for (const pb::Blob& output : result.outputs()) {
      services_.exchange.send_blob(owner->process().address(), output.digest());
    }
  }
}

void GangLeader::handle_failure(const GangFailure& failure) {
  context_.runtime.write_log(LogLevel::kWarning, "gang failed: run_id={}: {}", run_->get_id(),
                             failure.message);
  ++context_.statistics.gang_failure_total;
  advance_call_.request();
  const pb::Task* current_task = queue_.get_current_task();
  const std::optional<pb::Task> task = current_task ? std::optional(*current_task) : std::nullopt;
  gang_.end_attempt(failure.cause == GangFailure::Cause::kMember ? failure.member_index : -1);
  if (failure.cause == GangFailure::Cause::kLeader) gang_.stop_driver();
  if (task) count_failure(*task, failure.cause);
}

void GangLeader::count_failure(const pb::Task& task, GangFailure::Cause cause) {
  demand_.set_failure_count(get_failure_count() + 1);
  if (cause == GangFailure::Cause::kSplitMismatch) {
    *demand_.mutable_failure() =
        make_failure("split_changes_result",
                     fmt::format("slice_index={} gave different results on two layouts of tiles; "
                                 "fix the model's advance_tile, or set max_gang_size = 1",
                                 task.slice_index()));
  } else if (cause == GangFailure::Cause::kSolve) {
    split_error_slice_indexes_.insert(task.slice_index());
    decline_slices(task, 1);
  } else if (demand_.failure_count() >= kMaxFailureCount) {
    // The job itself may kill drivers or members, so the attempts back off exponentially.
    const int count = get_fallback_count();
    demand_.set_fallback_count(count + 1);
    decline_slices(task, 1 << count);
  }
}

void GangLeader::decline_slices(const pb::Task& task, int slice_count) {
  declined_at_ = context_.runtime.get_time();
  demand_.set_unsplit_begin_index(task.slice_index());
  demand_.set_unsplit_end_index(task.slice_index() + slice_count);
  queue_.remove_sweeps([&](const auto& sweep) { return is_declined(sweep.task); });
}

void GangLeader::advance_gang() {
  if (!is_current()) return;
  const Runtime& runtime = context_.runtime;
  if (demand_.has_failure() || run_->is_duplicate()) {
    dissolve_gang();
    if (demand_.has_failure()) update_demand();
    if (!runtime.restart_if_elapsed(failure_reported_at_, kRetryPeriod)) return;
    pb::RecordReport report;
    *report.mutable_failure() =
        demand_.has_failure() ? demand_.failure() : make_duplicate_run_failure();
    return run_->report(report, [](bool) {});
  }
  if (!has_resigned() && should_resign()) resign_leadership();
  if (has_resigned()) {
    services_.blobs.touch(demand_.resignation().state().digest());
    return answer_requests();
  }
  if (key_.is_chain()) run_->poll_progress(kRetryPeriod);
  // A large state can keep a driver busy for longer, so the timeout doubles.
  const Intervals timeout{std::ldexp(kFailureTimeout.count, get_failure_count())};
  recruiter_.expire_leases();
  if (const std::optional<GangFailure> failure = gang_.find_failure(timeout))
    handle_failure(*failure);
  // Members that cannot start never begin an attempt, and would be recruited again without end.
  if (recruiter_.take_start_failure() && !recruiter_.has_started_member())
    count_failure(latest_task_, GangFailure::Cause::kMember);
  // The ledger divides only slots. A plain task has the node reclaim the other gangs' memory.
  if (has_request_with_input() && recruiter_.is_blocked_by_memory())
    decline_slices(latest_task_, 1);
  maintain_sweeps();
  const SweepQueue::Limits limits = get_limits();
  if (queue_.get_current_task() || has_request_with_input() || queue_.has_next_task(limits))
    busy_at_ = runtime.get_time();
  update_demand();
  SlotLedger& ledger = services_.ledger;
  const int grant = ledger.get_grant(key_);
  recruiter_.reclaim_excess_members();
  const bool is_reclaimed = recruiter_.has_reclaimed_member();
  const bool is_above_grant = grant < gang_.get_size();
  // A task without parts may last hours, all of which a concession would lose or slow down.
  const pb::Task* task = queue_.get_current_task();
  const bool may_concede = task && (is_reclaimed || is_above_grant) && queue_.is_divisible(*task);
  concession_.update(may_concede ? ledger.count_slots_for_short_run(key_, is_reclaimed) : 0,
                     gang_.get_size(), gang_.get_elapsed_time());
  const int slot_count = concession_.limit_grant(grant);
  const bool must_shrink_now =
      concession_.must_shrink() ||
      (is_reclaimed ? ledger.has_rank_above(get_rank(demand_))
                    : is_above_grant && ledger.has_unmet_grant_above(get_rank(demand_)));
  gang_.advance(run_->fetch_job({}, advance_call_) ? slot_count : 0, must_shrink_now, limits);
  if (slot_count == 0 || queue_.get_current_task() || !has_request_with_input() ||
      is_behind_other_gangs())
    unblocked_at_ = runtime.get_time();
  meter_.set_slot_counts(gang_.get_size(), key_.is_chain() ? ledger.get_task_share(key_.run_id) : 0,
                         runtime.get_time());
  if (!std::ranges::equal(recruiter_.get_node_hashes(), demand_.member_node_hashes()))
    update_demand();
  state_ = get_state();
  answer_requests();
}

// Their tasks may be long. Those that hang get hedges of their own, which free their slots.
bool GangLeader::is_behind_other_gangs() const {
  const auto is_usable = [&](const pb::Member* node) {
    return can_solve(context_.membership, node->name(), run_->get_problem());
  };
  return demand_.member_node_hashes().empty() &&
         std::ranges::none_of(services_.ledger.list_free_nodes(), is_usable);
}

bool GangLeader::is_displaced() const {
  return !is_compute_node(context_.membership.get_self()) &&
         calculate_compute_share(context_.membership, run_->get_problem()) == 1;
}

bool GangLeader::should_resign() const {
  if (context_.work_deadline) return gang_.should_interrupt(*context_.work_deadline);
  // The run caches the owner, whereas is_displaced reads the whole roster.
  const pb::Member* owner = context_.membership.find(run_->get_owner_name(next_slice_index_));
  return !was_displaced_at_claim_ && owner && is_compute_node(*owner) &&
         gang_.should_interrupt(Instant::max()) && is_displaced();
}

void GangLeader::resign_leadership() {
  dissolve_gang();
  state_ = Reply::STATE_QUEUED;
  pb::Resignation& resignation = *demand_.mutable_resignation();
  resignation.set_definition_hash(run_->get_progress().definition_hash());
  for (const SweepQueue::Sweep& sweep : queue_.get_sweeps()) {
    if (sweep.finished_step_count <= resignation.finished_step_count()) continue;
    *resignation.mutable_task() = sweep.task;
    resignation.set_finished_step_count(sweep.finished_step_count);
    *resignation.mutable_state() = sweep.state;
  }
  update_demand();
}

// No owner needs the attempt's tasks any more. If they were late, a hedge has overtaken them.
void GangLeader::abandon_attempt() {
  if (std::exchange(state_, Reply::STATE_QUEUED) == Reply::STATE_LATE)
    return gang_.replace_overtaken_members();
  gang_.end_attempt();
}

// Another gang may need this one's slots to recompute a lost input.
bool GangLeader::has_request_with_input() const {
  return std::ranges::any_of(requests_, [&](const auto& entry) {
    const pb::SweepRequest& request = entry.second.request;
    return request.has_input() && queue_.contains(request.task()) &&
           !queue_.find_result(request.task());
  });
}

void GangLeader::maintain_sweeps() {
  const Runtime& runtime = context_.runtime;
  BlobTable& blobs = services_.blobs;
  std::erase_if(requests_, [&](const auto& entry) {
    return runtime.has_elapsed(entry.second.received_at, kCallTimeout);
  });
  const auto is_stored = [&](const pb::Blob& blob) { return blobs.contains(blob.digest()); };
  if (inherited_task_ &&
      services_.exchange.fetch(inherited_task_->state().digest(), {former_leader_name_},
                               advance_call_) == FetchState::kExhausted) {
    inherited_task_.reset();
  }
  const auto is_obsolete = [&](const SweepQueue::Sweep& sweep) {
    // The owner has solved the task elsewhere. A replay would repeat its request.
    const bool is_superseded = run_->is_slice_saved(sweep.task.slice_index()) &&
                               runtime.has_elapsed(sweep.used_at, kCallTimeout);
    return is_superseded || runtime.has_elapsed(sweep.used_at, kSweepLifetime) ||
           (sweep.finished_step_count > 0 && !is_stored(sweep.state) && !inherited_task_) ||
           !std::ranges::all_of(sweep.results, [&](const pb::TaskRecord& record) {
             return std::ranges::all_of(record.result().outputs(), is_stored);
           });
  };
  if (queue_.remove_sweeps(is_obsolete)) abandon_attempt();
  for (const SweepQueue::Sweep& sweep : queue_.get_sweeps()) {
    blobs.touch(sweep.task.inputs(0).digest());
    blobs.touch(sweep.state.digest());
    for (const pb::TaskRecord& record : sweep.results) {
      for (const pb::Blob& output : record.result().outputs()) blobs.touch(output.digest());
    }
  }
  for (const auto& [key, entry] : requests_) {
    const pb::Task& task = entry.request.task();
    if (entry.request.has_input() && queue_.contains(task) && !queue_.find_result(task)) {
      services_.exchange.fetch_and_time(task.inputs(0), entry.requester_name, advance_call_);
    }
  }
}

Reply::State GangLeader::get_state() const {
  // A granted slot is released by the end of another gang's task, which may take a whole solve.
  const Duration start_timeout = std::max(
      kUntimedDeadline,
      TaskDeadline(context_.runtime, *run_, get_recent_solve_time(*run_)).get_expiry_time());
  // The owner of a declined slice keeps its own solve. Later owners get none, because each could
  // overtake the gang's first task, which includes its start and its split check.
  const bool is_retry =
      get_fallback_count() > 0 && latest_task_.slice_index() < demand_.unsplit_end_index();
  if (gang_.should_hedge() || is_retry ||
      context_.runtime.get_time() - unblocked_at_ > start_timeout)
    return Reply::STATE_LATE;
  return recruiter_.has_started_member() ? Reply::STATE_SOLVING : Reply::STATE_QUEUED;
}

void GangLeader::answer_requests() {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    Request& request = entry->second;
    const pb::Task& task = request.request.task();
    const pb::TaskResult* result = queue_.find_result(task);
    const auto answer = queue_.contains(task) ? std::pair(state_, gang_.get_size())
                                              : std::pair(Reply::STATE_DECLINED, 0);
    if (std::exchange(request.answered_state_and_size, answer) != answer || result) {
      if (has_resigned()) services_.ledger.send_demand(key_, request.requester_name);
      pb::Envelope message = run_->make_envelope(task.slice_index());
      Reply& reply = *message.mutable_sweep_reply();
      *reply.mutable_task() = task;
      reply.set_state(answer.first);
      reply.set_gang_size(answer.second);
      reply.set_has_recent_progress(gang_.has_recent_progress());
      if (result) *reply.mutable_result() = *result;
      context_.messenger.send(request.requester_name, std::move(message));
    }
    entry = result ? requests_.erase(entry) : std::next(entry);
  }
}

SweepQueue::Limits GangLeader::get_limits() const {
  const Duration task_time = gang_.get_task_time();
  const int64_t timed_count =
      task_time > Duration(0) ? context_.runtime.get_duration(kLookaheadTime) / task_time : 0;
  const int64_t stored_count =
      kMaxLookaheadBytes / std::max<int64_t>(run_->get_problem().state_size_bytes(), 1);
  const int lookahead_count =
      2 + static_cast<int>(std::min({timed_count, stored_count, kMaxLookaheadCount}));
  return {lookahead_count,
          key_.is_chain() ? run_->get_progress().saved_count() + kSaveLagFactor * lookahead_count
                          : key_.end_index,
          [this](const Digest& digest) { return services_.blobs.contains(digest); }};
}

// A segment is too short to find its size alone, so it starts from that of the largest other one.
int GangLeader::find_unmeasured_size() const {
  std::pair best(
      0.0F, choose_first_gang_size(run_->estimate_fine_solve_us() / run_->get_steps_per_slice()));
  if (key_.is_chain()) return best.second;
  for (const pb::SlotDemand* other : services_.ledger.list_demands(key_.run_id)) {
    if (other->role().end_index() > 0 && other->useful_gang_size() > 0 && other->has_gang_usage())
      best = std::max(best, std::pair(other->gang_usage().mean_size(), other->useful_gang_size()));
  }
  return best.second;
}

void GangLeader::update_excluded_nodes() {
  const Membership& membership = context_.membership;
  const uint64_t version = membership.get_view_version();
  if (std::exchange(exclusion_view_version_, version) == version) return;
  demand_.clear_excluded_node_hashes();
  for (const pb::Member* member : membership.get_nodes()) {
    const std::string& name = member->name();
    if (membership.is_eligible(name) && !can_solve(membership, name, run_->get_problem()))
      demand_.add_excluded_node_hashes(compute_short_hash(name));
  }
}

// The request after a single sweep's window waits for a fine solve, if there is one at all. A
// single slot is cheap to get again, so it does not idle meanwhile.
bool GangLeader::awaits_window_extension() const {
  return run_->get_problem().scheme().has_single_sweep() && last_size_ == 1 &&
         latest_task_.kind() == pb::TASK_KIND_COARSE &&
         std::ranges::all_of(queue_.get_sweeps(), [](const SweepQueue::Sweep& sweep) {
           return sweep.task.slice_index() >= sweep.end_index;
         });
}

void GangLeader::update_demand() {
  const Runtime& runtime = context_.runtime;
  const bool expects_task = next_slice_index_ < get_end_index() && !awaits_window_extension() &&
                            !runtime.has_elapsed(busy_at_, kIdleTimeout);
  const bool is_busy = busy_at_ == runtime.get_time() || expects_task;
  set_precedence(run_->get_precedence(), demand_);
  if (queue_.get_current_task()) latest_task_ = *queue_.get_current_task();
  if (key_.is_chain()) {
    progress_.saved_count = run_->get_progress().saved_count();
    estimate_remaining_work(*run_->get_job(), progress_, demand_);
    const std::optional<int> reported_count =
        services_.ledger.needs_task_reports(*run_->get_job(), get_rank(demand_))
            ? std::optional(services_.loads.count_tasks(compute_short_hash(key_.run_id)))
            : std::nullopt;
    demand_.set_open_task_count(
        task_counts_.limit_task_count(demand_.open_task_count(), reported_count));
    update_excluded_nodes();
    if (is_busy) demand_.clear_is_chain_unsplit();
    // Work that fell in whole slices would move slots back and forth at each result.
    if (queue_.get_current_task() && latest_task_.kind() == pb::TASK_KIND_FINE) {
      const double finished_work =
          latest_task_.slice_index() - progress_.head_index + gang_.estimate_task_progress();
      demand_.set_gang_work(std::max(demand_.gang_work() - finished_work, 0.0));
    }
  } else {
    const double ratio =
        latest_task_.kind() == pb::TASK_KIND_COARSE && progress_.coarse_solve_ratio > 0
            ? progress_.coarse_solve_ratio
            : 1;
    demand_.set_gang_work(
        is_busy * ratio *
        (key_.end_index - latest_task_.slice_index() - gang_.estimate_task_progress()));
    demand_.clear_open_task_count();
  }
  if (is_busy && demand_.gang_work() == 0) demand_.set_gang_work(1);
  if (std::ranges::any_of(
          requests_, [&](const auto& entry) { return is_declined(entry.second.request.task()); }))
    demand_.set_open_task_count(std::max(demand_.open_task_count(), 1));
  demand_.set_fine_solve_us(run_->estimate_fine_solve_us());
  if (is_busy)
    demand_.set_useful_gang_size(gang_.get_max_size(latest_task_, find_unmeasured_size()));
  const std::vector<uint32_t> hashes = recruiter_.get_node_hashes();
  const int growth_limit = std::max<int>(
      hashes.size(),
      compute_growth_limit(demand_.gang_work() * demand_.fine_solve_us(), last_size_));
  demand_.set_max_gang_size(is_busy ? std::min(demand_.useful_gang_size(), growth_limit) : 0);
  demand_.mutable_member_node_hashes()->Assign(hashes.begin(), hashes.end());
  meter_.write_demand(demand_);
  publisher_.publish_changes();
}

}  // namespace parareal
