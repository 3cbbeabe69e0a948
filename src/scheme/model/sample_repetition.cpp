#include "scheme/model/sample_repetition.h"

#include <algorithm>
#include <vector>

#include "common/digest.h"
#include "common/steady_time.h"
#include "scheme/problem/problem.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

constexpr int kMaxProcessCount = 8;
// The budget is this fraction of the run's serial time, within these limits.
constexpr double kBudgetFraction = 1e-3;
constexpr double kMinBudgetS = 0.5;
constexpr double kMaxBudgetS = 5;

double compute_budget_s(const pb::Problem& problem, double step_time_s) {
  // A sample may suspend a whole gang.
  if (problem.max_tile_count() > 1) return kMinBudgetS;
  return std::clamp(kBudgetFraction * step_time_s * static_cast<double>(problem.step_count()),
                    kMinBudgetS, kMaxBudgetS);
}

bool advance_state(ModelInstance& model, std::vector<double>& state, StepRange steps) {
  const Result<void> solved = model.advance_fine(state, steps.first_step_index, steps.step_count);
  return model.check_calls() && solved;
}

}  // namespace

int64_t find_process_dependence(ModelInstance& model, const pb::Problem& problem,
                                const pb::Task& task, std::span<const double> start_state,
                                const SampleRepetition& repetition) {
  const StepRange slice = get_step_range(problem, task.slice_index());
  const int64_t sample_step_count = get_task_steps(problem, task).step_count;
  const double budget_s = std::min(
      repetition.max_budget_s,
      compute_budget_s(problem, repetition.solve_time_s / static_cast<double>(sample_step_count)));
  if (repetition.creation_time_s + 4 * repetition.solve_time_s > budget_s) return 0;
  const double start_time_s = get_steady_time_s();
  const auto get_elapsed_s = [start_time_s] { return get_steady_time_s() - start_time_s; };
  const auto abandon_test = [&repetition] {
    repetition.replace_instance();
    return 0;
  };

  // Each call has twice the steps of the one before, so the last takes half of their time.
  std::vector<double> state(start_state.begin(), start_state.end());
  std::vector<StepRange> calls;
  std::vector<Digest> digests;
  int64_t step_count = 0;
  for (int64_t count = 2 * sample_step_count;
       step_count < slice.step_count && get_elapsed_s() < budget_s / (2 * kMaxProcessCount);
       count *= 2) {
    calls.push_back(
        {slice.first_step_index + step_count, std::min(count, slice.step_count - step_count)});
    if (!advance_state(model, state, calls.back())) return abandon_test();
    digests.push_back(compute_digest(state));
    step_count += calls.back().step_count;
  }

  const double process_time_s = repetition.creation_time_s + get_elapsed_s();
  for (int count = 1; count < kMaxProcessCount && get_elapsed_s() + process_time_s < budget_s;
       ++count) {
    ModelInstance* instance = repetition.replace_instance();
    if (instance == nullptr) return 0;
    std::ranges::copy(start_state, state.begin());
    for (size_t index = 0; index < calls.size(); ++index) {
      if (!advance_state(*instance, state, calls[index])) return abandon_test();
      if (compute_digest(state) == digests[index]) continue;
      // A damaged file is no evidence against the model.
      if (!instance->check_results()) return abandon_test();
      return calls[index].first_step_index + calls[index].step_count - slice.first_step_index;
    }
  }
  return 0;
}

}  // namespace parareal
