#include "scheme/problem/task.h"

#include <algorithm>

#include "scheme/problem/segments.h"

namespace parareal {

pb::Task make_fine_task(int slice_index, const pb::Blob& start_state) {
  pb::Task task = make_chain_task(pb::TASK_KIND_FINE, slice_index, {start_state});
  task.set_is_chain(false);
  return task;
}

pb::Task make_chain_task(pb::TaskKind kind, int slice_index, std::initializer_list<pb::Blob> inputs,
                         int solver_index) {
  pb::Task task;
  task.set_kind(kind);
  task.set_slice_index(slice_index);
  for (const pb::Blob& input : inputs) *task.add_inputs() = input;
  task.set_is_chain(true);
  task.set_solver_index(solver_index);
  return task;
}

pb::Task make_segment_coarse_task(const pb::Problem& problem, int slice_index,
                                  const pb::Blob& start_state, int solver_index) {
  pb::Task task = make_chain_task(pb::TASK_KIND_COARSE, slice_index, {start_state}, solver_index);
  task.set_extra_slice_count(
      std::max(get_segment(problem, slice_index).end_index - slice_index - 1, 0));
  return task;
}

const std::string& select_restart_evidence(const pb::Task& task, const pb::TaskResult& result) {
  return result.restart_evidence().empty() ? task.restart_evidence() : result.restart_evidence();
}

int get_task_end_index(const pb::Task& task) {
  return task.slice_index() + task.extra_slice_count() + 1;
}

StepRange get_task_steps(const pb::Problem& problem, const pb::Task& task) {
  const StepRange steps = get_step_range(problem, task.slice_index(), 1 + task.extra_slice_count());
  return {steps.first_step_index + task.skipped_step_count(),
          steps.step_count - task.skipped_step_count() - task.omitted_step_count()};
}

std::optional<StepRange> find_solved_steps(const pb::Problem& problem, const pb::Task& task) {
  switch (task.kind()) {
    case pb::TASK_KIND_FINE:
    case pb::TASK_KIND_COARSE:
    case pb::TASK_KIND_REDUCED_STEP:
    case pb::TASK_KIND_REDUCED_DEFECT:
    case pb::TASK_KIND_SAMPLE:
      return get_task_steps(problem, task);
    case pb::TASK_KIND_PROBE:
      return get_step_range(problem, task.probe().slice_index());
    default:
      return std::nullopt;
  }
}

pb::Task make_next_sweep_task(const pb::Problem& problem, const pb::Task& task,
                              const pb::Blob& output) {
  if (task.kind() == pb::TASK_KIND_COARSE && problem.scheme().has_single_sweep())
    return make_segment_coarse_task(problem, get_task_end_index(task), output, task.solver_index());
  pb::Task next_task = task;
  next_task.set_slice_index(get_task_end_index(task));
  *next_task.mutable_inputs(0) = output;
  return next_task;
}

bool can_split_task(const pb::Problem& problem, const pb::Task& task) {
  if (task.kind() == pb::TASK_KIND_FINE) return problem.max_tile_count() > 0;
  return task.kind() == pb::TASK_KIND_COARSE &&
         std::ranges::count(problem.split_solver_indexes(), task.solver_index()) > 0;
}

}  // namespace parareal
