#include "scheme/oracles/serial.h"

#include "scheme/problem/problem.h"
#include "scheme/problem/state_algebra.h"

namespace parareal {
namespace {

Result<void> advance_state(ModelInstance& model, std::span<double> state, StepRange steps) {
  RETURN_IF_ERROR(model.advance_fine(state, steps.first_step_index, steps.step_count));
  if (is_within_range(state)) return {};
  return make_error(ErrorCode::kModelFailure, "the state at step={} has a non-finite value",
                    steps.first_step_index + steps.step_count);
}

}  // namespace

Result<void> solve_serially(ModelInstance& model, const pb::Problem& problem,
                            const SliceEndCallback& callback) {
  Result<std::vector<double>> state = solve_to_step(model, problem, problem.first_step_index());
  RETURN_IF_ERROR(state);
  for (int slice_index = 0; slice_index < problem.slice_count(); ++slice_index) {
    RETURN_IF_ERROR(advance_state(model, *state, get_step_range(problem, slice_index)));
    RETURN_IF_ERROR(callback(slice_index, *state));
  }
  return {};
}

Result<std::vector<double>> solve_to_step(ModelInstance& model, const pb::Problem& problem,
                                          int64_t step_index) {
  RETURN_IF_ERROR(validate_step_index(problem, step_index));
  std::vector<double> state(model.get_info().value_count);
  RETURN_IF_ERROR(model.write_initial_state(state));
  const int64_t first_step_index = problem.first_step_index();
  RETURN_IF_ERROR(advance_state(model, state, {first_step_index, step_index - first_step_index}));
  return state;
}

Result<void> advance_within_slice(ModelInstance& model, const pb::Problem& problem,
                                  std::span<double> state, int64_t step_index) {
  RETURN_IF_ERROR(validate_step_index(problem, step_index));
  if (std::ssize(state) != model.get_info().value_count) {
    return make_error(ErrorCode::kInvalidArgument, "the start state has {} values; expected {}",
                      state.size(), model.get_info().value_count);
  }
  const int64_t first_step_index =
      get_step_range(problem, find_slice_index(problem, step_index)).first_step_index;
  return advance_state(model, state, {first_step_index, step_index - first_step_index});
}

Result<void> validate_step_index(const pb::Problem& problem, int64_t step_index) {
  const int64_t last_step_index = problem.first_step_index() + problem.step_count();
  if (step_index >= problem.first_step_index() && step_index <= last_step_index) return {};
  return make_error(ErrorCode::kInvalidArgument, "step={} is invalid; expected {} to {}",
                    step_index, problem.first_step_index(), last_step_index);
}

}  // namespace parareal
