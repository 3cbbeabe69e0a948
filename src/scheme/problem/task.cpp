#include "scheme/problem/task.h"

#include <algorithm>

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

bool can_split_task(const pb::Problem& problem, const pb::Task& task) {
  if (task.kind() == pb::TASK_KIND_FINE) return problem.max_tile_count() > 0;
  return task.kind() == pb::TASK_KIND_COARSE &&
         std::ranges::count(problem.split_solver_indexes(), task.solver_index()) > 0;
}

}  // namespace parareal
