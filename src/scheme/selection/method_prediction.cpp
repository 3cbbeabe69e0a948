#include "scheme/selection/method_prediction.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "scheme/selection/segment_layout.h"
#include "scheme/selection/single_sweep_parameters.h"

namespace parareal {
namespace {

// journal/scheme-choice.md has the measurements behind these constants.
// A correction divides the jumps by about 2 to this power.
constexpr double kBitsPerCorrection = 6;
constexpr double kBitsPerReducedCorrection = 4.5;
// Without a middle solver, each defect well above the mean makes the whole window solve again.
constexpr double kPeakDefectFactor = 8;
constexpr double kDefaultCorrectionCount = 1;
constexpr double kUsedBudgetShare = 0.85;
constexpr double kRelaxationsPerCycle = 12;
// The segments that solve G in one sweep of the secant method (journal/secant-method.md).
constexpr double kSecantSolveCount = 7;

// Within 0.09 of log2(ratio), and at least 0. The bits of std::log2 depend on the CPU.
double count_bits(double ratio) {
  int exponent = 0;
  const double mantissa = std::frexp(std::clamp(ratio, 1.0, 0x1p60), &exponent);
  return exponent + 2 * mantissa - 2;
}

// The corrections that follow a sweep with this solver until its jumps fit the budget.
double count_corrections(double segment_tolerance, const SolverEstimate& solver,
                         double default_count) {
  if (!solver.defect) return default_count;
  return count_bits(*solver.defect / segment_tolerance) /
         (solver.has_reduced_state ? kBitsPerReducedCorrection : kBitsPerCorrection);
}

// The run alternates between the two levels around a segment's part of the tolerance.
double predict_sweep_cost(double segment_tolerance, const pb::SingleSweepParameters& parameters) {
  const std::vector<SweepLevel> levels(parameters.levels().begin(), parameters.levels().end());

  const std::optional<int> index = choose_level(levels, segment_tolerance);
  // If no level is accurate enough, every slice is solved again, in sequence.
  if (!index) return 1 + levels.front().relative_cost();
  const SweepLevel& level = levels[*index];
  const std::optional<int> cheaper_index = find_cheaper_level(levels, *index, segment_tolerance);
  if (!cheaper_index || level.relative_cost() > parameters.max_relative_cost())
    return level.relative_cost();
  const SweepLevel& cheaper = levels[*cheaper_index];
  const double cheaper_share =
      std::max(0.0, kUsedBudgetShare * segment_tolerance - level.defect()) /
      (cheaper.defect() - level.defect());
  return level.relative_cost() - cheaper_share * (level.relative_cost() - cheaper.relative_cost());
}

MethodPrediction predict_single_sweep(const pb::Problem& problem,
                                      const pb::SchemeParameters& scheme) {
  const double slice_count = problem.slice_count();
  const double segment_count = count_scheme_segments(problem, scheme);
  const double cost =
      predict_sweep_cost(problem.tolerance() / segment_count, scheme.single_sweep());
  const double sequential_share = scheme.single_sweep().opening_index() / slice_count;
  const double chain_ratio = sequential_share + (1 - sequential_share) * cost;
  return {1 + (1 - sequential_share) * cost, chain_ratio, chain_ratio + 1 / segment_count};
}

MethodPrediction predict_windowed(const pb::Problem& problem, const pb::SchemeParameters& scheme,
                                  std::span<const SolverEstimate> estimates) {
  const double segment_count = count_scheme_segments(problem, scheme);
  const double segment_tolerance = problem.tolerance() / segment_count;
  SolverEstimate chain = estimates[scheme.coarse_solver_index()];
  const bool has_segments = segment_count < problem.slice_count();
  chain.has_reduced_state &= !has_segments;
  if (chain.defect && !chain.has_reduced_state &&
      (has_segments || !scheme.has_first_visit_solver_index())) {
    *chain.defect *= kPeakDefectFactor;
  }
  const double correction_count =
      count_corrections(segment_tolerance, chain, kDefaultCorrectionCount);
  double sweep_count = 1 + correction_count;
  // A segment damps most of what the first correction leaves, which saves up to one sweep.
  if (has_segments) sweep_count -= std::clamp((correction_count - 1) / 2, 0.0, 1.0);
  double parallel_cost = sweep_count;
  if (scheme.has_first_visit_solver_index()) {
    const SolverEstimate& middle = estimates[scheme.first_visit_solver_index()];
    const double middle_count = std::max(1.0, std::round(correction_count));
    const double fine_count = 1 + count_corrections(segment_tolerance, middle, 0);
    sweep_count = middle_count + fine_count;
    parallel_cost = middle_count * middle.relative_cost + fine_count;
  }
  // A window narrower than the run stalls the chain until its parallel solves have finished.
  const double window_ratio =
      scheme.max_window() < segment_count ? parallel_cost / scheme.max_window() : 0;
  return {parallel_cost + sweep_count * chain.relative_cost, chain.relative_cost,
          std::max(chain.relative_cost, window_ratio) + 1 / segment_count +
              (parallel_cost - 1) * get_max_segment_slice_count(scheme) / problem.slice_count()};
}

MethodPrediction predict_secant(const pb::Problem& problem, const pb::SchemeParameters& scheme,
                                const SolverEstimate& solver) {
  const double segment_count = count_scheme_segments(problem, scheme);
  const double sweep_count =
      1 + count_corrections(problem.tolerance() / segment_count, solver, kDefaultCorrectionCount);
  const double chain_ratio =
      solver.relative_cost * std::min(kSecantSolveCount / segment_count, 1.0);
  // The first sweep has G(U) from the guess, and a later one solves it too.
  return {sweep_count + solver.relative_cost + (2 * sweep_count - 1) * chain_ratio, chain_ratio,
          chain_ratio + sweep_count / segment_count};
}

MethodPrediction predict_reduced_chain(const pb::Problem& problem,
                                       const pb::LatencyParameters& latency,
                                       std::span<const SolverEstimate> estimates) {
  const double chain_ratio = estimates[latency.reduced_solver_index()].relative_cost;
  double parallel_cost =
      1 + kRelaxationsPerCycle * estimates[latency.relaxation_solver_index()].relative_cost;
  if (latency.has_middle_solver_index())
    parallel_cost += estimates[latency.middle_solver_index()].relative_cost;
  return {parallel_cost + 2 * kRelaxationsPerCycle * chain_ratio, chain_ratio,
          chain_ratio + parallel_cost / problem.slice_count()};
}

}  // namespace

MethodPrediction predict_method(const pb::Problem& problem, const pb::SchemeParameters& scheme,
                                std::span<const SolverEstimate> estimates) {
  if (scheme.coarse_solver_index() < 0) return {};
  if (scheme.has_single_sweep()) return predict_single_sweep(problem, scheme);
  if (scheme.has_latency()) return predict_reduced_chain(problem, scheme.latency(), estimates);
  if (scheme.has_secant())
    return predict_secant(problem, scheme, estimates[scheme.coarse_solver_index()]);
  return predict_windowed(problem, scheme, estimates);
}

}  // namespace parareal
