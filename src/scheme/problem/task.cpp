#include "scheme/problem/task.h"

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

}  // namespace parareal
