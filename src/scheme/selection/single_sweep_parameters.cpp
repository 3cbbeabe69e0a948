#include "scheme/selection/single_sweep_parameters.h"

#include <algorithm>
#include <vector>

namespace parareal {
namespace {

// A less accurate level must save this much, relative to the fine solver, plus this price for each
// further slice's budget that it uses. Unused budget absorbs later jumps that exceed the estimate.
constexpr double kMinSaving = 0.003;
constexpr double kBudgetPrice = 0.06;
// One level may exceed the limit on the mean cost by this factor, because a run alternates it with
// a cheaper one.
constexpr double kCostLimitFactor = 1.15;
// Measured jumps are divided by the predicted defect, so that is at least this share of a slice's
// part of the tolerance.
constexpr double kMinDefectShare = 1e-6;

std::vector<SweepLevel> list_levels(const PararealModelInfo& info,
                                    std::span<const SolverEstimate> estimates,
                                    double slice_tolerance) {
  const int first_index =
      info.accuracy_level_count > 0 ? info.coarse_solver_count : info.middle_solver_index;
  std::vector<SweepLevel> levels(std::max(1, info.accuracy_level_count));
  for (int solver_index = first_index; SweepLevel & level : levels) {
    const SolverEstimate& estimate = estimates[solver_index];
    level.set_solver_index(solver_index++);
    level.set_relative_cost(estimate.relative_cost);
    // A middle solver is declared to be within a slice's part of the tolerance.
    level.set_defect(
        std::max(estimate.defect.value_or(slice_tolerance / 2), kMinDefectShare * slice_tolerance));
  }
  return levels;
}

bool is_worthwhile(const SweepLevel& cheaper, const SweepLevel& level, double max_defect) {
  return level.relative_cost() - cheaper.relative_cost() >=
         kMinSaving + kBudgetPrice * std::max(0.0, cheaper.defect() - level.defect()) / max_defect;
}

}  // namespace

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

Result<void> set_single_sweep_parameters(ModelInstance& model, const pb::Problem& problem,
                                         std::span<const SolverEstimate> estimates,
                                         double max_work_ratio, pb::SchemeParameters& scheme) {
  const double slice_tolerance = problem.tolerance() / problem.slice_count();
  const std::vector<SweepLevel> levels = list_levels(model.get_info(), estimates, slice_tolerance);
  const int level_index = choose_level(levels, slice_tolerance).value_or(0);
  scheme.set_coarse_solver_index(levels[level_index].solver_index());
  pb::SingleSweepParameters& parameters = *scheme.mutable_single_sweep();
  parameters.mutable_levels()->Assign(levels.begin(), levels.end());
  parameters.set_max_relative_cost(kCostLimitFactor * (max_work_ratio - 1));
  if (levels[level_index].relative_cost() > parameters.max_relative_cost()) return {};

  // A solver may need short steps while the initial state is out of balance.
  for (int slice_index = 0; slice_index < problem.slice_count(); ++slice_index) {
    parameters.set_opening_index(slice_index);
    const Result<SolverEstimate> estimate =
        estimate_slice(model, problem, scheme.coarse_solver_index(), slice_index);
    RETURN_IF_ERROR(estimate);
    if (estimate->relative_cost <= parameters.max_relative_cost()) break;
  }
  return {};
}

}  // namespace parareal
