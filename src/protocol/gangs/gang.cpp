#include "protocol/gangs/gang.h"

#include <algorithm>
#include <cmath>

#include "protocol/core/task_properties.h"
#include "scheme/problem/task.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// The members start the next task while the previous output is gathered, and the one after it if
// the gather takes longer than a task.
constexpr size_t kMaxSubmittedCount = 3;
// A smaller change of size does not pay for its scatter.
constexpr double kMinResizeFactor = 1.04;
// The loss of a restart is certain, whereas the larger gang is less efficient and may not last.
constexpr double kLostWorkWeight = 1.5;
constexpr Intervals kMaxUrgentWait{2};
// A grant that keeps changing must not keep a task from finishing.
constexpr int kMaxFreeResizeCount = 4;
// A part of a task is long enough that its gather and its call of the model cost little.
constexpr Intervals kMinPartTime{15};
// Slots move between gangs at the ends of parts, so those are shorter if the cluster's work is.
constexpr double kMinPartCountPerHorizon = 24;
constexpr Intervals kMinFinalPartTime{2};
constexpr double kMinPartStepCount = 16;
constexpr double kMinPartTimePerTransfer = 150;
constexpr int kSplitCheckCount = 3;
// A task whose members keep exchanging halos is hedged only at this many times its deadline.
constexpr int kEndlessTaskExpiryCount = 7;
// A tile that hangs on this many more nodes is the cause itself.
constexpr int kMaxRetryCount = 2;

// 0 for a solver beyond the width of RunProgress.split_check_mask.
uint64_t get_split_check_bit(const pb::Task& task) {
  const uint32_t index = task.kind() == pb::TASK_KIND_FINE ? 0 : 1U + task.solver_index();
  return index < 64 ? uint64_t{1} << index : 0;
}

size_t count_nodes(const std::vector<GangMemberAddress>& members) {
  std::set<std::string_view> addresses;
  for (const GangMemberAddress& member : members) addresses.insert(member.node_address);
  return addresses.size();
}

}  // namespace

int Gang::get_max_size(const pb::Task& task, int unmeasured_size) {
  Solver& solver = solvers_[task.kind()];
  if (!solver.is_sized) solver.sizer = GangSizer(unmeasured_size);
  return std::min(solver.sizer.get_max_size(),
                  get_max_split_count(*run_.get_job(), task.kind(), task.solver_index()));
}

double Gang::count_slices(const pb::Task& task) const {
  return get_task_steps(run_.get_problem(), task).step_count / run_.get_steps_per_slice();
}

Duration Gang::estimate_slice_time(pb::TaskKind kind, bool is_chain) const {
  const auto solver = solvers_.find(kind);
  if (solver != solvers_.end() && solver->second.slot_time > Duration(0))
    return solver->second.slot_time / get_size();
  const double predicted_ratio = kind == pb::TASK_KIND_COARSE && is_chain
                                     ? run_.get_problem().scheme().predicted_chain_ratio()
                                     : 1;
  return limit_estimate(predicted_ratio * get_recent_solve_time(run_).count() / get_size());
}

Duration Gang::estimate_task_time() const {
  const pb::Task& task = *queue_.get_current_task();
  return limit_estimate((split_checks_.front() ? 2 : 1) * count_slices(task) *
                        estimate_slice_time(task.kind(), task.is_chain()).count());
}

// A task that has exceeded its estimate is expected to take its excess again.
Duration Gang::estimate_remaining_time() const {
  const Duration task_time = estimate_task_time();
  return std::chrono::abs((task_time > Duration(0) ? task_time : kUntimedDeadline / 2) -
                          get_elapsed_time());
}

bool Gang::should_interrupt(Instant deadline) const {
  return !queue_.get_current_task() || get_elapsed_time() == Duration(0) ||
         context_.runtime.get_time() + estimate_remaining_time() > deadline;
}

double Gang::estimate_task_progress() const {
  constexpr double kMaxProgress = 0.9;
  const pb::Task* part = queue_.get_current_task();
  if (!part || estimate_task_time() == Duration(0)) return 0;
  const double step_count = get_task_steps(run_.get_problem(), *part).step_count;
  const double progress = std::min(1.0 * get_elapsed_time() / estimate_task_time(), kMaxProgress);
  return (part->skipped_step_count() + progress * step_count) /
         (part->skipped_step_count() + step_count + part->omitted_step_count());
}

Duration Gang::get_min_part_time() const {
  return std::clamp(limit_estimate(horizon_us_ / kMinPartCountPerHorizon),
                    context_.runtime.get_duration(kMinFinalPartTime),
                    context_.runtime.get_duration(kMinPartTime));
}

double Gang::compute_min_part_step_count() const {
  const double transfer_us =
      1e6 * estimate_transfer_time_s(run_.get_problem().state_size_bytes(),
                                     context_.transfer_rate.get_bytes_per_s());
  const double part_us =
      std::max<double>(get_min_part_time().count(), kMinPartTimePerTransfer * transfer_us);
  const double slice_us = estimate_slice_time(pb::TASK_KIND_FINE, /*is_chain=*/false).count();
  return std::max(slice_us > 0 ? run_.get_steps_per_slice() * part_us / slice_us : 0,
                  kMinPartStepCount);
}

void Gang::advance(int slot_count, bool must_shrink_now, const SweepQueue::Limits& limits) {
  retry_without_awaited_member();
  recruiter_.resize(slot_count, members_);
  std::vector<GangMemberAddress> ready_members = recruiter_.choose_ready_members(slot_count);
  if (attempt_id_ && should_restart(ready_members, must_shrink_now)) {
    ++resize_count_;
    end_attempt();
    recruiter_.resize(slot_count, members_);
  }
  if (!attempt_id_) {
    if (slot_count == 0) stop_driver();
    if (ready_members.empty() || recruiter_.has_pending_members() || !queue_.has_next_task(limits))
      return;
    attempt_id_ = ++last_id_;
    has_driver_ = true;
    members_ = std::move(ready_members);
    monitor_ = ActivityMonitor(members_.size(), context_.runtime.get_time());
    ++context_.statistics.gang_attempt_total;
    context_.runtime.write_log(
        LogLevel::kDebug,
        "gang starts: run_id={} begin_index={} size={} slot_count={} node_count={}", run_.get_id(),
        begin_index_, members_.size(), slot_count, count_nodes(members_));
    get_environment().start_attempt(gang_id_, attempt_id_, run_.get_id(), run_.get_job(), members_);
  }
  while (queue_.get_submitted_count() < kMaxSubmittedCount) {
    const std::optional<pb::Task> task =
        queue_.submit_next_task(limits, compute_min_part_step_count());
    if (!task) break;
    if (split_checks_.empty())
      monitor_.record_task_start(task_started_at_ = context_.runtime.get_time());
    split_checks_.push_back(must_check_split(*task));
    get_environment().submit_task(attempt_id_, *task, split_checks_.back());
  }
}

bool Gang::should_restart(const std::vector<GangMemberAddress>& ready_members,
                          bool must_shrink_now) const {
  if (std::ranges::equal(ready_members, members_, {}, &GangMemberAddress::member_id,
                         &GangMemberAddress::member_id))
    return false;
  if (!queue_.get_current_task()) return true;
  const std::optional<Instant> work_deadline = recruiter_.find_work_deadline();
  if (work_deadline && should_interrupt(*work_deadline)) return true;
  // A task without progress may never end, and its hedge may need the slot of a member that must
  // leave. One that advances is not given up for a hedge, which would start from its first step.
  const auto must_leave = [&](const GangMemberAddress& member) {
    return std::ranges::count(ready_members, member.member_id, &GangMemberAddress::member_id) == 0;
  };
  const bool has_leaving_member = std::ranges::any_of(members_, must_leave);
  if (has_leaving_member && should_hedge() && !has_recent_progress()) return true;

  const double size = get_size();
  const double new_size = std::ssize(ready_members);
  const Duration elapsed_time = get_elapsed_time();
  const Duration remaining_time = estimate_remaining_time();
  const Runtime& runtime = context_.runtime;
  // Others await the slot of that member, even if the gang gains more slots than it releases.
  if (has_leaving_member && must_shrink_now &&
      remaining_time > runtime.get_duration(kMaxUrgentWait))
    return true;
  // Until the end of the task, the gang makes full use of the slots that it must release.
  if (new_size <= size) {
    return resize_count_ < kMaxFreeResizeCount &&
           elapsed_time < std::min(runtime.get_duration(kRetryPeriod), remaining_time / 8);
  }
  if (new_size < kMinResizeFactor * size || recruiter_.has_pending_members()) return false;
  // A restart loses the task's work so far, and waiting idles the new slots.
  return kLostWorkWeight * size * elapsed_time < (new_size - size) * remaining_time;
}

// A submitted check precedes every later result, so it stands for them too.
bool Gang::must_check_split(const pb::Task& task) {
  if (members_.size() == 1 || has_proved_model(run_.get_problem())) return false;
  if (task.skipped_step_count() > 0 && task.inputs().empty() && !split_checks_.empty())
    return split_checks_.back();
  const int period = run_.get_problem().slice_count() / kSplitCheckCount + 1;
  const bool is_checked = run_.get_progress().split_check_mask() & get_split_check_bit(task);
  int next_index = is_checked ? (begin_index_ + period - 1) / period * period : 0;
  const auto entry = next_check_indexes_.find({task.kind(), task.solver_index()});
  if (entry != next_check_indexes_.end()) next_index = entry->second;
  const bool follows_check = task.inputs().empty() && std::ranges::count(split_checks_, true) > 0;
  return task.slice_index() >= next_index && !follows_check;
}

void Gang::record_task(const pb::TaskResult& result, const GangTiming& timing) {
  const pb::Task& task = *queue_.get_current_task();
  if (split_checks_.front() && task.omitted_step_count() == 0) {
    next_check_indexes_[{task.kind(), task.solver_index()}] =
        task.slice_index() + 1 + run_.get_problem().slice_count() / kSplitCheckCount;
    pb::RunProgress progress;
    progress.set_split_check_mask(get_split_check_bit(task));
    run_.merge_progress(progress);
  }
  split_checks_.pop_front();
  monitor_.record_task_start(task_started_at_ = context_.runtime.get_time());
  retry_count_ = resize_count_ = 0;
  const double slice_count = count_slices(task);
  const double part_count = (1 + task.extra_slice_count()) / slice_count;
  task_time_ = limit_estimate(part_count * timing.solve_time.count());
  Solver& solver = solvers_[task.kind()];
  solver.slot_time = limit_estimate(timing.solve_time.count() * get_size() / slice_count);
  // A run's first parts may be so short that they measure mostly its links' and its model's start.
  const auto is_representative = [&](Duration min_time) {
    return task.omitted_step_count() == 0 || timing.solve_time >= min_time;
  };
  if (is_representative(get_min_part_time() / 2)) {
    solver.is_sized = true;
    solver.sizer.record_task(timing, result.work());
  }
  if (!is_representative(context_.runtime.get_duration(kTickPeriod))) return;
  if (task.kind() == pb::TASK_KIND_FINE) recruiter_.record_fine_solve(members_, timing);
  Duration busy_time{};
  for (const GangTiming::Member& member : timing.members) busy_time += member.busy_time;
  run_.record_task_time(task, part_count * result.work(),
                        limit_estimate(part_count * busy_time.count()), /*is_split=*/true);
  context_.runtime.write_log(
      LogLevel::kDebug,
      "gang task: run_id={} slice_index={} kind={} size={} work={:.1f} solve_us={} busy_us={}",
      run_.get_id(), task.slice_index(), static_cast<int>(task.kind()), members_.size(),
      result.work(), timing.solve_time.count(), busy_time.count());
}

void Gang::record_activity(const GangActivity& activity) {
  monitor_.record_activity(activity, context_.runtime.get_time());
}

std::optional<GangFailure> Gang::find_failure(Intervals silence_timeout) const {
  if (!attempt_id_) return std::nullopt;
  if (context_.runtime.has_elapsed(monitor_.get_report_time(), silence_timeout)) {
    return GangFailure{.cause = GangFailure::Cause::kLeader,
                       .message = fmt::format("the driver was silent for {} heartbeat intervals",
                                              silence_timeout.count)};
  }
  const std::set<GangMemberId> member_ids = recruiter_.list_member_ids();
  for (const GangMemberAddress& member : members_) {
    if (!member_ids.contains(member.member_id))
      return GangFailure{.message = "a member on " + member.node_address + " lost its slot"};
  }
  return std::nullopt;
}

bool Gang::is_task_late(int extra_expiry_count) const {
  return TaskDeadline(context_.runtime, run_, estimate_task_time())
      .has_expired(get_elapsed_time(), 1 + retry_count_ + extra_expiry_count);
}

bool Gang::has_recent_progress() const {
  const Runtime& runtime = context_.runtime;
  return runtime.get_time() - monitor_.get_progress_time() <
         std::max(runtime.get_duration(kFailureTimeout), get_elapsed_time() / 4);
}

// The other members are idle, so they hedge the awaited one by solving the task without it. If the
// retry is slow too, the cost is the task's own, and it continues while it makes progress.
void Gang::retry_without_awaited_member() {
  if (!queue_.get_current_task() || !is_task_late()) return;
  if (retry_count_ >= (has_recent_progress() ? 1 : kMaxRetryCount)) return;
  const std::optional<int> index = monitor_.find_awaited_member(
      std::max(context_.runtime.get_duration(kFailureTimeout), get_elapsed_time() / 4));
  if (!index) return;
  context_.runtime.write_log(
      LogLevel::kInfo,
      "gang retries a late task: run_id={} slice_index={} elapsed_s={:.1f} expected_s={:.1f} "
      "awaited_address={}",
      run_.get_id(), queue_.get_current_task()->slice_index(), 1e-6 * get_elapsed_time().count(),
      1e-6 * estimate_task_time().count(), members_[*index].node_address);
  ++context_.statistics.hedged_task_total;
  ++retry_count_;
  const GangMemberId member_id = members_[*index].member_id;
  end_attempt();
  recruiter_.suspect_node(member_id);
}

bool Gang::should_hedge() const {
  if (!queue_.get_current_task()) return false;
  // Progress shows that the cost is the task's own, unless one node is slower than a timing
  // predicts.
  const bool is_costly =
      has_recent_progress() && (!is_on_one_node() || get_recent_solve_time(run_) == Duration(0));
  return is_task_late(is_costly ? kEndlessTaskExpiryCount : 0) &&
         context_.runtime.has_elapsed(task_started_at_, kFailureTimeout);
}

void Gang::end_attempt(int failed_member_index) {
  if (!attempt_id_) return;
  context_.runtime.write_log(LogLevel::kDebug,
                             "gang ends: run_id={} begin_index={} size={} abandoned_us={}",
                             run_.get_id(), begin_index_, members_.size(),
                             split_checks_.empty() ? 0 : get_elapsed_time().count());
  get_environment().end_attempt(std::exchange(attempt_id_, 0));
  if (failed_member_index >= 0 && failed_member_index < get_size())
    recruiter_.leave_node(members_[failed_member_index].member_id);
  members_.clear();
  split_checks_.clear();
  queue_.abandon_submitted_tasks();
}

void Gang::replace_overtaken_members() {
  std::optional<int> index;
  if (attempt_id_) index = is_on_one_node() ? 0 : monitor_.find_awaited_member(Duration(1));
  if (index) recruiter_.suspect_node(members_[*index].member_id);
  end_attempt();
  recruiter_.resize(0, {});
  retry_count_ = 0;
}

void Gang::stop_driver() {
  end_attempt();
  if (std::exchange(has_driver_, false)) get_environment().end_gang(gang_id_);
}

}  // namespace parareal
