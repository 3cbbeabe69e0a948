#include "scheme/tiling/tile_task_execution.h"

#include "scheme/model/task_execution.h"
#include "scheme/output/sampling.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/task.h"
#include "scheme/tiling/tile.h"

namespace parareal {
namespace {

constexpr std::string_view kOutputDescription = "the output of advance_tile";

// The gang's error is the cause of the model's.
template <typename Value>
Result<Value> check_call(TileGang& gang, Result<Value> outcome) {
  RETURN_IF_ERROR(gang.get_status());
  RETURN_IF_ERROR(outcome);
  RETURN_IF_ERROR(gang.check_no_pending_exchange("returned"));
  return outcome;
}

Result<double> solve_fine_tile(ModelInstance& model, const pb::Problem& problem, int slice_index,
                               TileGang& gang, std::span<double> tile_state,
                               std::vector<double>* diagnostics) {
  RETURN_IF_ERROR(check_start_state(model, tile_state));
  const auto advance_state = [&](std::span<double> state, int64_t first_step_index,
                                 int64_t step_count, const StepObserver& observe_state) {
    return check_call(gang, model.advance_observed(&gang.get_interface(), state, first_step_index,
                                                   step_count, observe_state));
  };
  Result<std::vector<double>> values = advance_and_sample_tile(
      problem, slice_index, model.get_info().tiling, gang.get_tile(), tile_state, advance_state);
  RETURN_IF_ERROR(values);
  RETURN_IF_ERROR(check_finite(tile_state, kOutputDescription));
  if (diagnostics != nullptr) *diagnostics = *std::move(values);
  return static_cast<double>(get_step_range(problem, slice_index).step_count);
}

Result<double> solve_tile(ModelInstance& model, const pb::Problem& problem, const pb::Task& task,
                          TileGang& gang, std::span<double> tile_state,
                          std::vector<double>* diagnostics) {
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
  if (is_fine)
    return solve_fine_tile(model, problem, task.slice_index(), gang, tile_state, diagnostics);

  const StepRange steps = get_task_steps(problem, task);
  const Result<double> work =
      check_call(gang, model.advance_tile(gang.get_interface(), solver_index, tile_state,
                                          steps.first_step_index, steps.step_count));
  RETURN_IF_ERROR(work);
  RETURN_IF_ERROR(check_finite(tile_state, kOutputDescription));
  clamp_state(tile_state, model.get_value_range());
  const PararealGang& interface = gang.get_interface();
  interface.report_work(interface.host, PARAREAL_ALGEBRA_PASS_WORK *
                                            static_cast<double>(value_count) /
                                            static_cast<double>(model.get_info().value_count));
  RETURN_IF_ERROR(gang.get_status());
  return *work + PARAREAL_ALGEBRA_PASS_WORK;
}

}  // namespace

Result<double> execute_tile_task(ModelInstance& model, const pb::Problem& problem,
                                 const pb::Task& task, TileGang& gang, std::span<double> tile_state,
                                 std::vector<double>* diagnostics) {
  Result<double> work = solve_tile(model, problem, task, gang, tile_state, diagnostics);
  // The check also follows a failure, so that an abandoned solve does not affect the next one.
  const Result<void> validity = model.check_results();
  if (work && !validity) return validity.error();
  return work;
}

}  // namespace parareal
