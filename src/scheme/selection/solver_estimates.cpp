#include "scheme/selection/solver_estimates.h"

#include <algorithm>

#include "scheme/problem/problem.h"
#include "scheme/problem/segments.h"

namespace parareal {
namespace {

constexpr int kMaxSampleCount = 16;
// The work of a coarse solve that a declared relative_cost leaves out, in fine steps: its set-up,
// its short first steps and the correction.
constexpr double kCoarseSolveOverheadSteps = 4;
// A rejected solve is replaced by a fine one, and counts with this multiple of the tolerance.
constexpr double kRejectedDefectRatio = 1e6;

}  // namespace

Result<SolverEstimate> estimate_solve(ModelInstance& model, const pb::Problem& problem,
                                      int solver_index, int slice_index, int slice_count) {
  const StepRange steps = get_step_range(problem, slice_index, slice_count);
  const Result<CoarseEstimate> estimate =
      model.estimate_coarse(solver_index, steps.first_step_index, steps.step_count);
  if (!estimate && model.is_last_call_rejected())
    return SolverEstimate{/*relative_cost=*/1, kRejectedDefectRatio * problem.tolerance()};
  RETURN_IF_ERROR(estimate);
  const double overhead = estimate->defect ? PARAREAL_ALGEBRA_PASS_WORK : kCoarseSolveOverheadSteps;
  return SolverEstimate{(estimate->work + overhead) / static_cast<double>(steps.step_count),
                        estimate->defect};
}

Result<std::vector<SolverEstimate>> estimate_solvers(ModelInstance& model,
                                                     const pb::Problem& problem, int slice_count,
                                                     int first_index) {
  const int sample_count = std::min(kMaxSampleCount, problem.slice_count() - first_index);
  std::vector<SolverEstimate> means(model.get_coarse_solver_count());
  for (int solver_index = 0; solver_index < std::ssize(means); ++solver_index) {
    SolverEstimate& mean = means[solver_index];
    mean.has_reduced_state = model.get_reduced_value_count(solver_index) > 0;
    for (int sample_index = 0; sample_index < sample_count; ++sample_index) {
      const int slice_index =
          first_index + (problem.slice_count() - first_index + 1 - slice_count) *
                            (2 * sample_index + 1) / (2 * sample_count);
      const Result<SolverEstimate> sample =
          estimate_solve(model, problem, solver_index, slice_index, slice_count);
      RETURN_IF_ERROR(sample);
      mean.relative_cost += sample->relative_cost / sample_count;
      if (sample->defect) mean.defect = mean.defect.value_or(0) + *sample->defect / sample_count;
    }
  }
  return means;
}

}  // namespace parareal
