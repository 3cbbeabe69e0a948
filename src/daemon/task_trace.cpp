#include "daemon/task_trace.h"

#include <algorithm>

namespace parareal {
namespace {

int64_t count_microseconds(std::chrono::nanoseconds duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

}  // namespace

void TaskTrace::record_start(TaskId task_id, const std::string& run_id, const pb::Task& task,
                             api::SpanRole role) {
  OpenTask& open_task = open_tasks_[task_id];
  open_task.span.run_id = run_id;
  open_task.span.task = task;
  open_task.span.role = role;
  begin_span(open_task);
}

void TaskTrace::record_suspension(TaskId task_id) {
  const auto task = open_tasks_.find(task_id);
  if (task != open_tasks_.end() && task->second.span_start_time) {
    end_span(task->second, "suspended");
  }
}

void TaskTrace::record_resumption(TaskId task_id) {
  const auto task = open_tasks_.find(task_id);
  if (task != open_tasks_.end() && !task->second.span_start_time) begin_span(task->second);
}

void TaskTrace::record_end(TaskId task_id, const std::string& outcome,
                           const pb::TaskResult& result) {
  const auto task = open_tasks_.find(task_id);
  if (task == open_tasks_.end()) return;
  // A task that ends while it is suspended gets an empty span, which carries its result.
  if (!task->second.span_start_time) begin_span(task->second);
  task->second.span.result = result;
  end_span(task->second, outcome);
  TaskTotals& totals = totals_[task->second.span.role];
  (outcome == "finished" ? totals.finished_time_s : totals.abandoned_time_s) +=
      std::chrono::duration<double>(task->second.ended_span_duration).count();
  totals.work += result.work();
  open_tasks_.erase(task);
}

void TaskTrace::begin_span(OpenTask& task) {
  const bool has_slot = task.span.role != api::SpanRole::kCollector;
  int slot_index = has_slot ? 0 : -1;
  const auto occupies_slot = [&](const auto& entry) {
    return entry.second.span_start_time && entry.second.span.slot_index == slot_index;
  };
  while (std::ranges::any_of(open_tasks_, occupies_slot)) slot_index += has_slot ? 1 : -1;
  task.span.slot_index = slot_index;
  task.span.start_time_us = count_microseconds(std::chrono::system_clock::now().time_since_epoch());
  task.span_start_time = Clock::now();
}

void TaskTrace::end_span(OpenTask& task, const std::string& outcome) {
  const Clock::duration duration = Clock::now() - *task.span_start_time;
  task.span_start_time.reset();
  task.ended_span_duration += duration;
  task.span.duration_us = count_microseconds(duration);
  task.span.outcome = outcome;
  if (task.span.slot_index >= 0) busy_duration_ += duration;
  spans_.push_back(task.span);
  if (spans_.size() > max_span_count_) spans_.pop_front();
}

double TaskTrace::get_busy_seconds() const {
  Clock::duration duration = busy_duration_;
  for (const auto& [task_id, task] : open_tasks_) {
    if (task.span_start_time && task.span.slot_index >= 0) {
      duration += Clock::now() - *task.span_start_time;
    }
  }
  return std::chrono::duration<double>(duration).count();
}

TaskTotals TaskTrace::get_totals(api::SpanRole role) const {
  return totals_.contains(role) ? totals_.at(role) : TaskTotals{};
}

}  // namespace parareal
