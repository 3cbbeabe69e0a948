// Runs a SweepQueue's tasks on the members that are ready, and changes them between tasks.
#pragma once

#include <map>
#include <vector>

#include "protocol/gangs/gang_recruiter.h"
#include "protocol/gangs/gang_sizer.h"
#include "protocol/gangs/sweep_queue.h"

namespace parareal {

class Gang {
 public:
  // `last_attempt_id` is shared by all gangs of this node.
  Gang(NodeContext& context, Run& run, SweepQueue& queue, GangRecruiter& recruiter,
       GangAttemptId& last_attempt_id)
      : context_(context),
        run_(run),
        queue_(queue),
        recruiter_(recruiter),
        last_attempt_id_(last_attempt_id),
        gang_id_(++last_attempt_id) {}

  GangAttemptId get_attempt_id() const { return attempt_id_; }
  // The slots that work on the tasks now, or will in a moment.
  int get_size() const;
  // The largest size that is allowed for tasks like `task` and is expected to gain.
  int get_max_size(const pb::Task& task);
  // The measured time of the last task; 0 before the first.
  Duration get_task_time() const { return task_time_; }

  // Approaches `slot_share` slots, and keeps the attempt's queue filled.
  void advance(double slot_share, const SweepQueue::Limits& limits);
  // Call it before the result is added to the queue.
  void record_task(const pb::TaskResult& result, const GangTiming& timing);
  // Whether the current task has taken far longer than its run's others.
  bool is_task_hung() const;
  // For a failure that no single member can be blamed for.
  void reject_members();
  void reject_member(int member_index);
  // `failed_member_index` is -1 unless that member is to be avoided.
  void end_attempt(int failed_member_index = -1);
  void end_gang() { get_environment().end_gang(gang_id_); }

 private:
  int choose_size(double slot_share) const;
  bool should_restart(const std::vector<GangMemberAddress>& ready_members) const;
  bool must_check_split(const pb::Task& task);
  GangEnvironment& get_environment() const {
    return *context_.runtime.get_environment().get_gang_environment();
  }

  NodeContext& context_;
  Run& run_;
  SweepQueue& queue_;
  GangRecruiter& recruiter_;
  GangAttemptId& last_attempt_id_;
  const GangId gang_id_;
  std::map<pb::TaskKind, GangSizer> sizers_;

  GangAttemptId attempt_id_ = 0;  // 0 between attempts.
  std::vector<GangMemberAddress> members_;
  std::deque<bool> split_checks_;  // For each submitted task.
  // By kind and solver: the slice from which the next split task is solved twice.
  std::map<std::pair<pb::TaskKind, int>, int> next_check_indexes_;
  Duration abandoned_time_{};  // Since the last result. Resizing must not hide a hung member.
  int restart_count_ = 0;      // For changes of size, since the last result.
  Instant task_started_at_{};
  Duration task_time_{};
  Duration task_slot_time_{};
};

}  // namespace parareal
