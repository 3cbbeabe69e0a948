#include "protocol/gangs/sweep_queue.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "scheme/output/output_plan.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

using Sweep = SweepQueue::Sweep;

const pb::TaskResult* find_sweep_result(const Sweep& sweep, const pb::Task& task) {
  for (const pb::TaskRecord& record : sweep.results) {
    if (is_same_task(record.task(), task)) return &record.result();
  }
  return nullptr;
}

bool contains_task(const Sweep& sweep, const pb::Task& task) {
  return is_same_task(sweep.task, task) || find_sweep_result(sweep, task);
}

}  // namespace

bool is_same_task(const pb::Task& first, const pb::Task& second) {
  return first.slice_index() == second.slice_index() &&
         first.SerializeAsString() == second.SerializeAsString();
}

const pb::TaskResult* SweepQueue::find_result(const pb::Task& task) const {
  for (const Sweep& sweep : sweeps_) {
    if (const pb::TaskResult* result = find_sweep_result(sweep, task)) return result;
  }
  return nullptr;
}

bool SweepQueue::contains(const pb::Task& task) const {
  return std::ranges::any_of(sweeps_,
                             [&](const Sweep& sweep) { return contains_task(sweep, task); });
}

bool SweepQueue::add_request(const pb::Task& task, int end_index, Instant now, bool is_replay) {
  const int slice_index = task.slice_index();
  auto sweep =
      std::ranges::find_if(sweeps_, [&](const Sweep& other) { return contains_task(other, task); });
  bool has_abandoned = false;
  if (sweep == sweeps_.end()) {
    has_abandoned = remove_sweeps([&](const Sweep& other) {
      return !is_replay && other.task.kind() == task.kind() &&
             other.requested_end_index == slice_index;
    });
    sweep = sweeps_.emplace(sweeps_.end());
    sweep->task = task;
    sweep->state = task.inputs(0);
  }
  sweep->used_at = now;
  if (slice_index < sweep->requested_index) return false;
  sweep->requested_index = slice_index;
  sweep->requested_end_index = get_task_end_index(task);
  sweep->end_index = end_index;
  // The predecessors' owners have their outputs, or this slice would not know its input. The last
  // one's repeated request may still be in transit, and must not start a second sweep.
  while (!sweep->results.empty() &&
         get_task_end_index(sweep->results.front().task()) < slice_index) {
    sweep->results.pop_front();
  }
  return has_abandoned;
}

void SweepQueue::resume_task(const pb::Resignation& resignation) {
  const int64_t step_count = resignation.finished_step_count();
  for (Sweep& sweep : sweeps_) {
    if (is_same_task(sweep.task, resignation.task()) && is_divisible(sweep.task) &&
        !sweep.has_submitted_part() && step_count > sweep.finished_step_count &&
        step_count < get_task_steps(problem_, sweep.task).step_count) {
      sweep.submitted_step_count = sweep.finished_step_count = step_count;
      sweep.state = resignation.state();
    }
  }
}

pb::Task SweepQueue::predict_next_task(const Sweep& sweep) const {
  pb::Task task = sweep.task;
  for (int index = 0; index < sweep.submitted_count; ++index)
    task = make_next_sweep_task(problem_, task, /*output=*/{});
  return task;
}

bool SweepQueue::can_submit(const Sweep& sweep, const Limits& limits) const {
  if (!sweep.has_submitted_part() && !limits.has_blob(sweep.state.digest())) return false;
  const int index = predict_next_task(sweep).slice_index();
  const int64_t unanswered_count = std::ranges::count_if(sweep.results, [&](const auto& record) {
    return record.task().slice_index() >= sweep.requested_index;
  });
  return index <= sweep.requested_index ||
         (index < sweep.end_index &&
          unanswered_count + sweep.submitted_count <= limits.lookahead_count &&
          (sweep.task.kind() != pb::TASK_KIND_FINE || index < limits.fine_end_index));
}

bool SweepQueue::has_next_task(const Limits& limits) const {
  return std::ranges::any_of(sweeps_,
                             [&](const Sweep& sweep) { return can_submit(sweep, limits); });
}

bool SweepQueue::is_divisible(const pb::Task& task) const {
  return task.kind() == pb::TASK_KIND_FINE && problem_.max_tile_count() > 1 &&
         count_diagnostic_values(problem_, task.slice_index()) == 0;
}

std::optional<pb::Task> SweepQueue::submit_next_task(const Limits& limits,
                                                     double min_part_step_count) {
  const auto get_rank = [this](const Sweep& sweep) {
    const int index = predict_next_task(sweep).slice_index();
    return std::pair(index > sweep.requested_index, index);
  };
  Sweep* best = nullptr;
  for (Sweep& sweep : sweeps_) {
    // After another sweep's task, a sweep continues from its stored output.
    const bool has_input = !sweep.has_submitted_part() || &sweep == resident_sweep_;
    if (has_input && can_submit(sweep, limits) && (!best || get_rank(sweep) < get_rank(*best)))
      best = &sweep;
  }
  if (!best) return std::nullopt;
  pb::Task task = predict_next_task(*best);
  *task.mutable_inputs(0) = best->state;
  if (std::exchange(resident_sweep_, best) == best) task.clear_inputs();
  task.set_skipped_step_count(best->submitted_step_count);
  const int64_t step_count = get_task_steps(problem_, task).step_count;
  const auto part_count = static_cast<int64_t>(step_count / std::max(min_part_step_count, 1.0));
  if (part_count > 1 && is_divisible(task)) {
    task.set_omitted_step_count(step_count - step_count / part_count);
    best->submitted_step_count += step_count / part_count;
  } else {
    best->submitted_step_count = 0;
    ++best->submitted_count;
  }
  submitted_.push_back({best, task});
  return task;
}

void SweepQueue::add_result(const pb::TaskResult& result, Instant now) {
  CHECK(!submitted_.empty() && !result.outputs().empty(),
        "a gang's result has {} outputs, with submitted_count={}", result.outputs_size(),
        submitted_.size());
  Sweep& sweep = *submitted_.front().sweep;
  const pb::Task part = std::move(submitted_.front().part);
  submitted_.pop_front();
  sweep.state = result.outputs(0);
  sweep.used_at = now;
  if (part.omitted_step_count() > 0) {
    sweep.finished_step_count += get_task_steps(problem_, part).step_count;
    return;
  }
  --sweep.submitted_count;
  pb::TaskRecord& record = sweep.results.emplace_back();
  *record.mutable_task() = sweep.task;
  *record.mutable_result() = result;
  // A fine solve's work is its step count.
  record.mutable_result()->set_work(result.work() + std::exchange(sweep.finished_step_count, 0));
  sweep.task = make_next_sweep_task(problem_, sweep.task, sweep.state);
}

void SweepQueue::abandon_submitted_tasks() {
  for (const auto& [sweep, part] : std::exchange(submitted_, {})) {
    sweep->submitted_count = 0;
    sweep->submitted_step_count = sweep->finished_step_count;
  }
  resident_sweep_ = nullptr;
}

bool SweepQueue::remove_sweeps(const std::function<bool(const Sweep&)>& predicate) {
  bool has_abandoned = false;
  sweeps_.remove_if([&](const Sweep& sweep) {
    if (!predicate(sweep)) return false;
    if (resident_sweep_ == &sweep) resident_sweep_ = nullptr;
    if (sweep.has_submitted_part()) {
      abandon_submitted_tasks();
      has_abandoned = true;
    }
    return true;
  });
  return has_abandoned;
}

}  // namespace parareal
