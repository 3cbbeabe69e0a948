#include "protocol/gangs/gang.h"

#include <algorithm>
#include <cmath>

namespace parareal {
namespace {

// The members start the next task while the previous output is gathered, and the one after it if
// the gather takes longer than a task.
constexpr size_t kMaxSubmittedCount = 3;
// A share is rounded up from this fraction on. Shares then add up to more than the cluster, so that
// no slot stays idle, and a gang that gets ahead soon has a smaller share.
constexpr double kRoundingThreshold = 0.25;
// A change of size by this factor is worth the loss of a task of unknown length.
constexpr double kLargeChangeFactor = 1.25;
// Less growth does not pay for opening every link again.
constexpr double kMinGrowthFactor = 1.04;
constexpr int kFreeRestartCount = 4;
constexpr double kHangFactor = 8;
constexpr Intervals kHangGracePeriod{30};
constexpr int kSplitCheckCount = 3;

}  // namespace

int Gang::get_size() const {
  if (attempt_id_) return std::ssize(members_);
  return recruiter_.is_forming() || !recruiter_.choose_ready_members(1).empty();
}

int Gang::get_max_size(const pb::Task& task) {
  return std::min(sizers_[task.kind()].get_max_size(),
                  get_max_split_count(*run_.get_job(), task.kind(), task.solver_index()));
}

int Gang::choose_size(double slot_share) const {
  const int size = recruiter_.get_size();
  const int rounded_share = static_cast<int>(std::ceil(slot_share - kRoundingThreshold));
  return rounded_share > size || size > slot_share + 0.99 ? rounded_share : size;
}

void Gang::advance(double slot_share, const SweepQueue::Limits& limits) {
  const int size = choose_size(slot_share);
  recruiter_.resize(size, members_);
  std::vector<GangMemberAddress> ready_members = recruiter_.choose_ready_members(size);
  if (attempt_id_ && should_restart(ready_members)) {
    ++restart_count_;
    if (queue_.get_current_task())
      abandoned_time_ += context_.runtime.get_time() - task_started_at_;
    end_attempt();
    recruiter_.resize(size, members_);
  }
  if (!attempt_id_) {
    if (size == 0) end_gang();
    if (ready_members.empty() || recruiter_.is_forming() || !queue_.has_next_task(limits)) return;
    attempt_id_ = ++last_attempt_id_;
    members_ = std::move(ready_members);
    ++context_.statistics.gang_attempt_total;
    context_.runtime.write_log(LogLevel::kDebug, "gang starts: run_id={} size={} slot_share={:.2f}",
                               run_.get_id(), members_.size(), slot_share);
    get_environment().start_attempt(gang_id_, attempt_id_, run_.get_id(), run_.get_job(), members_);
  }
  while (queue_.get_submitted_count() < kMaxSubmittedCount) {
    const std::optional<pb::Task> task = queue_.submit_next_task(limits);
    if (!task) break;
    if (split_checks_.empty()) task_started_at_ = context_.runtime.get_time();
    split_checks_.push_back(must_check_split(*task));
    get_environment().submit_task(attempt_id_, *task, split_checks_.back());
  }
}

bool Gang::should_restart(const std::vector<GangMemberAddress>& ready_members) const {
  if (std::ranges::equal(ready_members, members_, {}, &GangMemberAddress::member_id,
                         &GangMemberAddress::member_id))
    return false;
  if (!std::ranges::all_of(
          members_, [&](const auto& member) { return recruiter_.contains(member.member_id); }))
    return true;
  if (recruiter_.is_forming()) return false;
  if (!queue_.get_current_task()) return true;

  const double size = std::ssize(members_);
  const double new_size = std::ssize(ready_members);
  if (new_size > size && new_size < kMinGrowthFactor * size) return false;
  const Duration elapsed_time = context_.runtime.get_time() - task_started_at_;
  // A size that keeps changing must not keep every task from finishing.
  if (restart_count_ >= kFreeRestartCount &&
      !context_.runtime.has_elapsed(
          task_started_at_, {std::ldexp(1.0, std::min(restart_count_ - kFreeRestartCount, 16))})) {
    return false;
  }
  const auto remaining_time = task_slot_time_ / size - elapsed_time;
  const bool is_large_change =
      std::max(size, new_size) >= kLargeChangeFactor * std::min(size, new_size);
  // Without a timing, or far beyond it, the task may last much longer.
  if (elapsed_time > 2 * task_slot_time_ / size) {
    return is_large_change || !context_.runtime.has_elapsed(task_started_at_, kRetryPeriod);
  }
  if (new_size < size && is_large_change && recruiter_.is_outranked()) return true;
  // A restart loses the task's work so far. Waiting idles the slots that change hands.
  return size * elapsed_time < std::abs(new_size - size) * remaining_time;
}

// A submitted check precedes every later result, so it stands for them too.
bool Gang::must_check_split(const pb::Task& task) {
  if (members_.size() == 1 || run_.get_problem().model().name() == "ocean-heat") return false;
  const int next_index = next_check_indexes_[{task.kind(), task.solver_index()}];
  const bool follows_check = task.inputs().empty() && std::ranges::count(split_checks_, true) > 0;
  return task.slice_index() >= next_index && !follows_check;
}

void Gang::record_task(const pb::TaskResult& result, const GangTiming& timing) {
  const pb::Task& task = *queue_.get_current_task();
  const bool was_checked = split_checks_.front();
  split_checks_.pop_front();
  task_started_at_ = context_.runtime.get_time();
  restart_count_ = 0;
  abandoned_time_ = {};
  task_time_ = timing.solve_time;
  task_slot_time_ = timing.solve_time * std::ssize(members_);
  if (was_checked) {
    next_check_indexes_[{task.kind(), task.solver_index()}] =
        task.slice_index() + 1 + run_.get_problem().slice_count() / kSplitCheckCount;
    return;
  }
  Duration busy_time{};
  for (const GangTiming::Member& member : timing.members) busy_time += member.busy_time;
  run_.record_work_time(result.work(), busy_time);
  sizers_[task.kind()].record_task(timing, result.work());
  context_.runtime.write_log(
      LogLevel::kDebug,
      "gang task: run_id={} slice_index={} kind={} size={} work={:.1f} solve_us={} busy_us={}",
      run_.get_id(), task.slice_index(), static_cast<int>(task.kind()), members_.size(),
      result.work(), timing.solve_time.count(), busy_time.count());
}

bool Gang::is_task_hung() const {
  if (!queue_.get_current_task() || run_.estimate_fine_solve_us() == 0) return false;
  const double expected_us =
      std::max({run_.estimate_fine_solve_us() / (task_time_ > Duration(0) ? members_.size() : 1),
                static_cast<double>(task_slot_time_.count()) / std::ssize(members_),
                static_cast<double>(task_time_.count())});
  const Duration excess = abandoned_time_ + context_.runtime.get_time() - task_started_at_ -
                          context_.runtime.get_duration(kHangGracePeriod);
  return excess.count() > kHangFactor * expected_us;
}

void Gang::reject_members() {
  for (int index = 0; index < std::ssize(members_); ++index) reject_member(index);
}

void Gang::reject_member(int member_index) {
  if (member_index < 0 || member_index >= std::ssize(members_)) return;
  abandoned_time_ = {};
  pb::Envelope message = run_.make_envelope(0);
  message.mutable_self_test_request();
  recruiter_.reject_member(members_[member_index].member_id);
  context_.messenger.send_to_address(members_[member_index].node_address, message);
}

void Gang::end_attempt(int failed_member_index) {
  if (!attempt_id_) return;
  get_environment().end_attempt(std::exchange(attempt_id_, 0));
  if (failed_member_index >= 0 && failed_member_index < std::ssize(members_)) {
    recruiter_.reject_member(members_[failed_member_index].member_id);
  }
  members_.clear();
  split_checks_.clear();
  queue_.abandon_submitted_tasks();
}

}  // namespace parareal
