#include "model_check/determinism_checks.h"

#include <utility>

#include "scheme/problem/state_algebra.h"

namespace parareal::model_check {

Result<Finding> check_repeatability(ModelInstance& model, std::span<const Sample> samples) {
  constexpr const char* kName = "repeatability";
  for (auto sample = samples.rbegin(); sample != samples.rend(); ++sample) {
    const Result<State> output = solve_fine(model, sample->start_state, sample->steps);
    RETURN_IF_ERROR(output);
    if (is_bitwise_equal(*output, sample->output)) continue;
    return Finding{kName, Verdict::kFailed,
                   fmt::format("slice {} differs by {:.3g} when solved out of order; advance_fine "
                               "must take its clock and all other state from its arguments",
                               sample->slice_index, compute_distance(*output, sample->output))};
  }
  // The nonzero fill exposes values that the model does not write.
  State initial_state(samples.front().start_state.size(), 1.0);
  RETURN_IF_ERROR(model.write_initial_state(initial_state));
  if (!is_bitwise_equal(initial_state, samples.front().start_state)) {
    return Finding{kName, Verdict::kFailed,
                   "write_initial_state gave other values after a solve; it must write every value "
                   "from the job's parameters alone"};
  }
  return Finding{kName, Verdict::kPassed, "a new instance repeats the solves in another order"};
}

Result<Finding> check_split_solves(ModelInstance& model, std::span<const Sample> samples) {
  constexpr const char* kName = "split";
  for (const Sample& sample : samples) {
    Result<State> state = sample.start_state;
    for (const StepRange& part : split_steps(sample.steps)) {
      state = solve_fine(model, *std::move(state), part);
      RETURN_IF_ERROR(state);
    }
    if (is_bitwise_equal(*state, sample.output)) continue;
    return Finding{kName, Verdict::kFailed,
                   fmt::format("slice {} differs by {:.3g} when solved in several calls; the state "
                               "must hold, at full precision, all that one step passes to the next",
                               sample.slice_index, compute_distance(*state, sample.output))};
  }
  return Finding{kName, Verdict::kPassed, "split solves equal unsplit ones bit for bit"};
}

}  // namespace parareal::model_check
