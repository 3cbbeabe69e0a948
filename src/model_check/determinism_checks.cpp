#include "model_check/determinism_checks.h"

#include <utility>

#include "scheme/model/task_execution.h"
#include "scheme/problem/sample.h"
#include "scheme/problem/state_algebra.h"
#include "scheme/problem/task.h"

namespace parareal::model_check {
namespace {

// Returns no digest for a failed solve, which check_coarse_solvers reports.
std::vector<std::string> compute_coarse_digests(ModelInstance& model, const pb::Problem& problem,
                                                const Sample& sample) {
  const std::span<const double> inputs[] = {sample.start_state};
  std::vector<std::string> digests(model.get_coarse_solver_count());
  for (int index = 0; index < std::ssize(digests); ++index) {
    const pb::Task task = make_chain_task(pb::TASK_KIND_COARSE, sample.slice_index, {}, index);
    const pb::TaskResult result = execute_task(model, problem, task, inputs).result;
    if (!result.outputs().empty()) digests[index] = result.outputs(0).digest();
  }
  return digests;
}

}  // namespace

Result<Finding> check_new_processes(
    const pb::Problem& problem, const Sample& first_sample,
    const std::function<Result<std::unique_ptr<ModelInstance>>()>& create_instance) {
  constexpr const char* kName = "processes";
  std::vector<std::string> expected_digests;
  for (int process_count = 1; process_count <= kNewProcessCount; ++process_count) {
    const auto make_failure = [&](const std::string& difference) {
      return Finding{kName, Verdict::kFailed,
                     fmt::format("{} in new process {} of {}; it must not depend on {}", difference,
                                 process_count, kNewProcessCount, kProcessDependenceCauses)};
    };
    const auto model = create_instance();
    RETURN_IF_ERROR(model);
    State state(first_sample.start_state.size());
    RETURN_IF_ERROR((*model)->write_initial_state(state));
    if (!is_bitwise_equal(state, first_sample.start_state))
      return make_failure("the initial state differs");
    const Result<State> output = solve_fine(**model, std::move(state), first_sample.steps);
    RETURN_IF_ERROR(output);
    if (!is_bitwise_equal(*output, first_sample.output)) {
      return make_failure(fmt::format("the fine solve of slice 0 differs by {:.3g}",
                                      compute_distance(*output, first_sample.output)));
    }
    const std::vector<std::string> digests = compute_coarse_digests(**model, problem, first_sample);
    if (process_count == 1) expected_digests = digests;
    if (digests != expected_digests) return make_failure("a coarse solve of slice 0 differs");
  }
  return Finding{kName, Verdict::kPassed,
                 fmt::format("{} new processes give the same bits", kNewProcessCount)};
}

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
