#include "scheme/tiling/tile_task_execution.h"

#include "scheme/model/task_execution.h"
#include "scheme/problem/problem.h"
#include "scheme/tiling/tile.h"

namespace parareal {

Result<double> execute_tile_task(ModelInstance& model, const pb::Problem& problem,
                                 const pb::Task& task, TileGang& gang,
                                 std::span<double> tile_state) {
  RETURN_IF_ERROR(check_slice_index(problem, task));
  const bool is_fine = task.kind() == pb::TASK_KIND_FINE;
  const int solver_index = is_fine ? PARAREAL_FINE_SOLVER_INDEX : task.solver_index();
  const bool is_coarse = task.kind() == pb::TASK_KIND_COARSE && solver_index >= 0;
  if ((!is_fine && !is_coarse) || !model.can_split_solver(solver_index)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "task kind={} with solver_index={} cannot be split",
                      static_cast<int>(task.kind()), task.solver_index());
  }
  const int64_t value_count = get_tile_value_count(model.get_info().tiling, gang.get_tile());
  if (std::ssize(tile_state) != value_count) {
    return make_error(ErrorCode::kInvalidArgument, "tile_state has {} values; expected {}",
                      tile_state.size(), value_count);
  }
  if (is_fine) RETURN_IF_ERROR(check_start_state(model, tile_state));

  const StepRange steps = get_step_range(problem, task.slice_index());
  const Result<double> work = model.advance_tile(gang.get_interface(), solver_index, tile_state,
                                                 steps.first_step_index, steps.step_count);
  RETURN_IF_ERROR(gang.get_status());
  RETURN_IF_ERROR(work);
  RETURN_IF_ERROR(gang.check_no_pending_exchange("returned"));
  RETURN_IF_ERROR(check_finite(tile_state, "the output of advance_tile"));
  if (is_fine) return *work;

  clamp_state(tile_state, model.get_value_range());
  const PararealGang& interface = gang.get_interface();
  interface.report_work(interface.host, PARAREAL_ALGEBRA_PASS_WORK *
                                            static_cast<double>(value_count) /
                                            static_cast<double>(model.get_info().value_count));
  RETURN_IF_ERROR(gang.get_status());
  return *work + PARAREAL_ALGEBRA_PASS_WORK;
}

}  // namespace parareal
