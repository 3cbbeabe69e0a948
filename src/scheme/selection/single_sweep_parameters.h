// Policy: the settings of the single-sweep method.
#pragma once

#include <limits>
#include <optional>
#include <span>

#include "scheme/selection/solver_estimates.h"

namespace parareal {

using SweepLevel = pb::SingleSweepParameters::Level;

// The model's accuracy levels or, if it has none, its middle solver or else its first.
std::vector<SweepLevel> list_levels(const PararealModelInfo& info,
                                    std::span<const SolverEstimate> estimates,
                                    double segment_tolerance);

// The cheapest of the `levels` within both limits. A saving must be worth the budget that it uses.
std::optional<int> choose_level(std::span<const SweepLevel> levels, double max_defect,
                                double max_relative_cost = std::numeric_limits<double>::infinity());

// The most accurate of the later levels whose saving over `level_index` is worth its
// further share of a slice's budget, which is `max_defect`.
std::optional<int> find_cheaper_level(std::span<const SweepLevel> levels, int level_index,
                                      double max_defect);

double get_coarse_time_factor(const pb::SchemeParameters& scheme);

// predicted_parallel_work_ratio in CPU time, if all work beyond the serial solve's is coarse.
double predict_cpu_time_ratio(const pb::SchemeParameters& scheme);

// Whether a single sweep's smallest window, of two segments, is within max_work_ratio if the second
// one is solved again.
bool can_afford_miss(const pb::Problem& problem, const pb::SchemeParameters& scheme);

// Sets the segments, single_sweep, coarse_solver_index and coarse_time_factor of `scheme`.
Result<void> set_single_sweep_parameters(ModelInstance& model, const pb::Problem& problem,
                                         int segment_slice_count, double max_work_ratio,
                                         pb::SchemeParameters& scheme);

}  // namespace parareal
