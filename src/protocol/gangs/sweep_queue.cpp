#include "protocol/gangs/sweep_queue.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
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

bool SweepQueue::add_request(const pb::Task& task, int end_index, Instant now) {
  const int slice_index = task.slice_index();
  auto sweep =
      std::ranges::find_if(sweeps_, [&](const Sweep& other) { return contains_task(other, task); });
  bool has_abandoned = false;
  if (sweep == sweeps_.end()) {
    has_abandoned = remove_sweeps([&](const Sweep& other) {
      return other.task.kind() == task.kind() && other.requested_end_index == slice_index;
    });
    sweep = sweeps_.emplace(sweeps_.end());
    sweep->task = task;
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

pb::Task SweepQueue::predict_next_task(const Sweep& sweep) const {
  pb::Task task = sweep.task;
  for (int index = 0; index < sweep.submitted_count; ++index)
    task = make_next_sweep_task(problem_, task, /*output=*/{});
  return task;
}

bool SweepQueue::can_submit(const Sweep& sweep, const Limits& limits) const {
  if (sweep.submitted_count == 0 && !limits.has_blob(sweep.task.inputs(0).digest())) return false;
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

std::optional<pb::Task> SweepQueue::submit_next_task(const Limits& limits) {
  const auto get_rank = [this](const Sweep& sweep) {
    const int index = predict_next_task(sweep).slice_index();
    return std::pair(index > sweep.requested_index, index);
  };
  Sweep* best = nullptr;
  for (Sweep& sweep : sweeps_) {
    // After another sweep's task, a sweep continues from its stored output.
    const bool has_input = sweep.submitted_count == 0 || &sweep == resident_sweep_;
    if (has_input && can_submit(sweep, limits) && (!best || get_rank(sweep) < get_rank(*best)))
      best = &sweep;
  }
  if (!best) return std::nullopt;
  pb::Task task = predict_next_task(*best);
  if (std::exchange(resident_sweep_, best) == best) task.clear_inputs();
  ++best->submitted_count;
  submitted_.push_back(best);
  return task;
}

const pb::TaskRecord& SweepQueue::add_result(const pb::TaskResult& result, Instant now) {
  CHECK(!submitted_.empty() && !result.outputs().empty(),
        "a gang's result has {} outputs, with submitted_count={}", result.outputs_size(),
        submitted_.size());
  Sweep& sweep = *submitted_.front();
  submitted_.pop_front();
  --sweep.submitted_count;
  pb::TaskRecord& record = sweep.results.emplace_back();
  *record.mutable_task() = sweep.task;
  *record.mutable_result() = result;
  sweep.task = make_next_sweep_task(problem_, sweep.task, result.outputs(0));
  sweep.used_at = now;
  return record;
}

void SweepQueue::abandon_submitted_tasks() {
  for (Sweep* sweep : std::exchange(submitted_, {})) sweep->submitted_count = 0;
  resident_sweep_ = nullptr;
}

bool SweepQueue::remove_sweeps(const std::function<bool(const Sweep&)>& predicate) {
  bool has_abandoned = false;
  sweeps_.remove_if([&](const Sweep& sweep) {
    if (!predicate(sweep)) return false;
    if (resident_sweep_ == &sweep) resident_sweep_ = nullptr;
    if (sweep.submitted_count > 0) {
      abandon_submitted_tasks();
      has_abandoned = true;
    }
    return true;
  });
  return has_abandoned;
}

}  // namespace parareal
