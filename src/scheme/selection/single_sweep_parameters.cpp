#include "scheme/selection/single_sweep_parameters.h"

#include <algorithm>
#include <vector>

#include "scheme/selection/segment_layout.h"

namespace parareal {
namespace {

// A less accurate level must save this much, relative to the fine solver, plus this price for each
// further segment's budget that it uses. Unused budget absorbs later jumps that exceed the
// estimate.
constexpr double kMinSaving = 0.003;
constexpr double kBudgetPrice = 0.06;
// One level may exceed the limit on the mean cost by this factor, because a run alternates it with
// a cheaper one.
constexpr double kCostLimitFactor = 1.15;
// Measured jumps are divided by the predicted defect, so that is at least this share of a segment's
// part of the tolerance.
constexpr double kMinDefectShare = 1e-6;

bool is_worthwhile(const SweepLevel& cheaper, const SweepLevel& level, double max_defect) {
  return level.relative_cost() - cheaper.relative_cost() >=
         kMinSaving + kBudgetPrice * std::max(0.0, cheaper.defect() - level.defect()) / max_defect;
}

}  // namespace

std::vector<SweepLevel> list_levels(const PararealModelInfo& info,
                                    std::span<const SolverEstimate> estimates,
                                    double segment_tolerance) {
  const int first_index =
      info.accuracy_level_count > 0 ? info.coarse_solver_count : info.middle_solver_index;
  std::vector<SweepLevel> levels(std::max(1, info.accuracy_level_count));
  for (int solver_index = first_index; SweepLevel & level : levels) {
    const SolverEstimate& estimate = estimates[solver_index];
    level.set_solver_index(solver_index++);
    level.set_relative_cost(estimate.relative_cost);
    // A middle solver is declared to be within a segment's part of the tolerance.
    level.set_defect(std::max(estimate.defect.value_or(segment_tolerance / 2),
                              kMinDefectShare * segment_tolerance));
  }
  return levels;
}

std::optional<int> choose_level(std::span<const SweepLevel> levels, double max_defect,
                                double max_relative_cost) {
  std::optional<int> level_index;
  for (int index = 0; index < std::ssize(levels); ++index) {
    const SweepLevel& level = levels[index];
    if (level.defect() <= max_defect && level.relative_cost() <= max_relative_cost &&
        (!level_index || is_worthwhile(level, levels[*level_index], max_defect))) {
      level_index = index;
    }
  }
  return level_index;
}

std::optional<int> find_cheaper_level(std::span<const SweepLevel> levels, int level_index,
                                      double max_defect) {
  for (int index = level_index + 1; index < std::ssize(levels); ++index) {
    if (is_worthwhile(levels[index], levels[level_index], max_defect)) return index;
  }
  return std::nullopt;
}

double get_coarse_time_factor(const pb::SchemeParameters& scheme) {
  return scheme.coarse_time_factor() > 0 ? scheme.coarse_time_factor() : 1;
}

double predict_cpu_time_ratio(const pb::SchemeParameters& scheme) {
  return 1 + get_coarse_time_factor(scheme) * (scheme.predicted_parallel_work_ratio() - 1);
}

bool can_afford_miss(const pb::Problem& problem, const pb::SchemeParameters& scheme) {
  const pb::SingleSweepParameters& parameters = scheme.single_sweep();
  const auto level = std::ranges::find(parameters.levels(), scheme.coarse_solver_index(),
                                       &SweepLevel::solver_index);
  return 1 + 2 * get_coarse_time_factor(scheme) * level->relative_cost() <=
         (parameters.max_work_ratio() - 1) * count_scheme_segments(problem, scheme);
}

Result<void> set_single_sweep_parameters(ModelInstance& model, const pb::Problem& problem,
                                         int segment_slice_count, double max_work_ratio,
                                         pb::SchemeParameters& scheme) {
  const Result<std::vector<SolverEstimate>> estimates =
      estimate_solvers(model, problem, segment_slice_count);
  RETURN_IF_ERROR(estimates);
  pb::SingleSweepParameters& parameters = *scheme.mutable_single_sweep();
  const double segment_tolerance =
      problem.tolerance() / set_segments(problem, segment_slice_count, /*opening_index=*/0, scheme);
  const std::vector<SweepLevel> levels =
      list_levels(model.get_info(), *estimates, segment_tolerance);
  const int level_index = choose_level(levels, segment_tolerance).value_or(0);
  scheme.set_coarse_solver_index(levels[level_index].solver_index());

  parameters.mutable_levels()->Assign(levels.begin(), levels.end());
  scheme.set_coarse_time_factor(model.get_info().coarse_time_factor);
  parameters.set_max_work_ratio(max_work_ratio);
  parameters.set_max_relative_cost(kCostLimitFactor * (max_work_ratio - 1) /
                                   get_coarse_time_factor(scheme));
  if (levels[level_index].relative_cost() > parameters.max_relative_cost()) return {};

  // A solver may need short steps while the initial state is out of balance. The last slice shows
  // what a solve of one slice costs beyond its share of a segment's.
  const Result<SolverEstimate> last_estimate = estimate_solve(
      model, problem, scheme.coarse_solver_index(), problem.slice_count() - 1, /*slice_count=*/1);
  RETURN_IF_ERROR(last_estimate);
  const double overhead =
      std::max(0.0, last_estimate->relative_cost - levels[level_index].relative_cost());
  for (int slice_index = 0; slice_index < problem.slice_count(); ++slice_index) {
    parameters.set_opening_index(slice_index);
    const Result<SolverEstimate> estimate = estimate_solve(
        model, problem, scheme.coarse_solver_index(), slice_index, /*slice_count=*/1);
    RETURN_IF_ERROR(estimate);
    if (estimate->relative_cost <= parameters.max_relative_cost() + overhead) break;
  }
  set_segments(problem, segment_slice_count, parameters.opening_index(), scheme);
  return {};
}

}  // namespace parareal
