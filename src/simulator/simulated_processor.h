// The cores of one node. Running tasks share them equally when they outnumber them.
#pragma once

#include <map>

#include "simulator/event_loop.h"

namespace parareal::simulator {

class SimulatedProcessor {
 public:
  // A core does `speed` seconds of work per second.
  SimulatedProcessor(EventLoop& loop, int core_count, double speed)
      : loop_(loop), core_count_(core_count), speed_(speed) {}

  void start_task(TaskId task_id, double work_s, Action on_finished);
  // These two ignore a task that has ended.
  void set_task_suspended(TaskId task_id, bool is_suspended);
  void cancel_task(TaskId task_id);
  void cancel_all_tasks();
  void set_frozen(bool is_frozen);
  // Takes `work_s` from the running tasks, as hashing and encryption do on a busy machine.
  void add_overhead(double work_s);

  bool is_task_suspended(TaskId task_id) const {
    return has_task(task_id) && tasks_.at(task_id).is_suspended;
  }
  bool has_task(TaskId task_id) const { return tasks_.contains(task_id); }
  size_t get_task_count() const { return tasks_.size(); }
  // The work done so far, cancelled tasks included.
  double get_completed_work_s() const;

 private:
  struct Task {
    double remaining_work_s;
    Action on_finished;
    bool is_suspended = false;
  };

  // Accounts for the time since the last change, applies `change`, and schedules the next end.
  void update(const Action& change);
  void finish_task(TaskId task_id);

  EventLoop& loop_;
  int core_count_;
  double speed_;
  std::map<TaskId, Task> tasks_;
  bool is_frozen_ = false;
  Instant update_time_{0};
  int running_count_ = 0;
  double task_speed_ = 0;
  uint64_t update_count_ = 0;
  double completed_work_s_ = 0;
};

}  // namespace parareal::simulator
