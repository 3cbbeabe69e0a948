// Runs a SweepQueue's tasks on the members that are ready, and changes them between tasks.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/gangs/activity_monitor.h"
#include "protocol/gangs/gang_recruiter.h"
#include "protocol/gangs/gang_sizer.h"
#include "protocol/gangs/sweep_queue.h"
#include "protocol/runs/task_deadline.h"

namespace parareal {

class Gang {
 public:
  // `last_id` numbers all gangs and attempts of this node. No task precedes `begin_index`.
  Gang(NodeContext& context, Run& run, int begin_index, SweepQueue& queue, GangRecruiter& recruiter,
       uint64_t& last_id)
      : context_(context),
        run_(run),
        begin_index_(begin_index),
        queue_(queue),
        recruiter_(recruiter),
        last_id_(last_id),
        gang_id_(++last_id) {}

  GangAttemptId get_attempt_id() const { return attempt_id_; }
  int get_size() const { return std::ssize(members_); }
  // The largest size that is allowed for tasks like `task` and is expected to gain. Until one of
  // them is measured, that is `unmeasured_size`.
  int get_max_size(const pb::Task& task, int unmeasured_size);
  // The measured time of the last task; 0 before the first.
  Duration get_task_time() const { return task_time_; }
  // Since the start of the current task.
  Duration get_elapsed_time() const { return context_.runtime.get_time() - task_started_at_; }
  // The share of the current task, over all its parts, that should be done by now.
  double estimate_task_progress() const;

  // Whether waiting gains nothing for a change that is due by `deadline`: the gang is between two
  // tasks, or its task should end later.
  bool should_interrupt(Instant deadline) const;

  // As in SlotLedger::get_horizon_us.
  void set_horizon_us(double horizon_us) { horizon_us_ = horizon_us; }
  // Approaches `slot_count` slots, and keeps the attempt's queue filled. With `must_shrink_now`, it
  // does not wait for the end of the current task to release slots.
  void advance(int slot_count, bool must_shrink_now, const SweepQueue::Limits& limits);
  // Call it before the result is added to the queue.
  void record_task(const pb::TaskResult& result, const GangTiming& timing);
  void record_activity(const GangActivity& activity);

  // A silent driver, or a member of the attempt that the recruiter has lost.
  std::optional<GangFailure> find_failure(Intervals silence_timeout) const;
  // Whether the current task is late, and nothing shows that it is merely costly.
  bool should_hedge() const;
  // Whether a task has recently started, or a member has recently exchanged halos.
  bool has_recent_progress() const;

  // `failed_member_index` is -1 unless that member's node is to be avoided.
  void end_attempt(int failed_member_index = -1);
  // Also ends the attempt. The members may be hung, and the one that was awaited is suspected.
  void replace_overtaken_members();
  // Also ends the attempt. The next one gets a new driver.
  void stop_driver();

 private:
  struct Solver {
    GangSizer sizer;
    bool is_sized = false;  // The sizer has recorded a task.
    Duration slot_time{};   // Per slice of the last task, over all members.
  };

  double count_slices(const pb::Task& task) const;
  Duration get_min_part_time() const;
  // Both need an attempt.
  Duration estimate_slice_time(pb::TaskKind kind, bool is_chain) const;
  double compute_min_part_step_count() const;
  // These need a current task. The first estimate is 0 without a timing.
  Duration estimate_task_time() const;
  Duration estimate_remaining_time() const;
  bool is_task_late(int extra_expiry_count = 0) const;
  bool is_on_one_node() const {
    return members_.front().node_address == members_.back().node_address;
  }
  void retry_without_awaited_member();
  bool should_restart(const std::vector<GangMemberAddress>& ready_members,
                      bool must_shrink_now) const;
  bool must_check_split(const pb::Task& task);
  GangEnvironment& get_environment() const {
    return *context_.runtime.get_environment().get_gang_environment();
  }

  NodeContext& context_;
  Run& run_;
  const int begin_index_;
  SweepQueue& queue_;
  GangRecruiter& recruiter_;
  uint64_t& last_id_;
  const GangId gang_id_;
  bool has_driver_ = false;
  std::map<pb::TaskKind, Solver> solvers_;
  double horizon_us_ = 0;

  GangAttemptId attempt_id_ = 0;  // 0 between attempts.
  std::vector<GangMemberAddress> members_;
  ActivityMonitor monitor_{0, {}};
  std::deque<bool> split_checks_;  // For each submitted task.
  // By kind and solver: the slice from which the next split task is solved twice.
  std::map<std::pair<pb::TaskKind, int>, int> next_check_indexes_;
  // Since the last result.
  int retry_count_ = 0;  // Of late attempts.
  int resize_count_ = 0;
  Instant task_started_at_{};
  Duration task_time_{};
};

}  // namespace parareal
