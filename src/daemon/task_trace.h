// The recent history of a node's solve slots.
#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "api/backend.h"

namespace parareal {

// Of the tasks that have ended, without their suspensions.
struct TaskTotals {
  double finished_time_s = 0;
  double abandoned_time_s = 0;  // Of those that failed or were cancelled.
  double work = 0;              // Of their results, in fine steps.
};

class TaskTrace {
 public:
  explicit TaskTrace(size_t max_span_count) : max_span_count_(max_span_count) {}

  void record_start(TaskId task_id, const std::string& run_id, const pb::Task& task,
                    api::SpanRole role = api::SpanRole::kTask);
  // All three ignore a task that has ended.
  void record_suspension(TaskId task_id);
  void record_resumption(TaskId task_id);
  void record_end(TaskId task_id, const std::string& outcome, const pb::TaskResult& result = {});

  // The spans that have ended, oldest first.
  std::vector<api::TaskSpan> get_spans() const { return {spans_.begin(), spans_.end()}; }
  // The total length of all spans in solve slots since the start, including those in progress.
  double get_busy_seconds() const;
  TaskTotals get_totals(api::SpanRole role) const;

 private:
  using Clock = std::chrono::steady_clock;
  struct OpenTask {
    api::TaskSpan span;
    std::optional<Clock::time_point> span_start_time{};  // Absent while suspended.
    Clock::duration ended_span_duration{};
  };

  void begin_span(OpenTask& task);
  void end_span(OpenTask& task, const std::string& outcome);

  const size_t max_span_count_;
  std::map<TaskId, OpenTask> open_tasks_;
  std::deque<api::TaskSpan> spans_;
  Clock::duration busy_duration_{};
  std::map<api::SpanRole, TaskTotals> totals_;
};

}  // namespace parareal
