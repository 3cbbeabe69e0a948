#include "model_check/sample.h"

#include <algorithm>
#include <set>

#include "scheme/problem/state_algebra.h"

namespace parareal::model_check {

Result<State> solve_fine(ModelInstance& model, State state, StepRange steps) {
  RETURN_IF_ERROR(model.advance_fine(state, steps.first_step_index, steps.step_count));
  if (!is_within_range(state)) {
    return make_error(
        ErrorCode::kModelFailure,
        "advance_fine gave a non-finite value for first_step_index={} and step_count={}",
        steps.first_step_index, steps.step_count);
  }
  return state;
}

std::vector<StepRange> split_steps(StepRange steps) {
  std::vector<StepRange> parts;
  int64_t offset = 0;
  for (const int64_t end : std::set<int64_t>{1, 3, steps.step_count / 3, steps.step_count}) {
    if (end <= offset || end > steps.step_count) continue;
    parts.push_back({steps.first_step_index + offset, end - offset});
    offset = end;
  }
  return parts;
}

bool is_bitwise_equal(std::span<const double> left, std::span<const double> right) {
  return std::ranges::equal(std::as_bytes(left), std::as_bytes(right));
}

}  // namespace parareal::model_check
