#include "model_check/sample.h"

#include <algorithm>

namespace parareal::model_check {

Result<State> solve_fine(ModelInstance& model, State state, StepRange steps) {
  RETURN_IF_ERROR(model.advance_fine_checked(state, steps.first_step_index, steps.step_count));
  return state;
}

bool is_bitwise_equal(std::span<const double> left, std::span<const double> right) {
  return std::ranges::equal(std::as_bytes(left), std::as_bytes(right));
}

}  // namespace parareal::model_check
