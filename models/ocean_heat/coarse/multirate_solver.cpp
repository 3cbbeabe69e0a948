#include "ocean_heat/coarse/multirate_solver.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <vector>

#include "ocean_heat/coarse/algebra_cost.h"
#include "ocean_heat/coarse/deep_level.h"
#include "ocean_heat/coarse/mixed_layer.h"

namespace parareal::ocean_heat {
namespace {

// Both levels at a face with a faster diffusive exchange belong to the mixed layer.
constexpr double kMaxDeepExchangeRatePerS = 1 / (70 * kDayDurationS);
// Shorter macro steps save too little, so every level then joins the mixed layer.
constexpr double kMinMacroStepCount = 6;
// A partition scans for inversions, copies the currents, finds three maxima of the coefficients,
// which do not depend on the state, and loads, copies and stores the state.
constexpr int kPartitionPassCount = 8;

int count_strongly_mixed_levels(const Basin& basin) {
  for (int level = basin.grid.nz - 2; level >= 0; --level) {
    const LevelCoefficients& coefficients = basin.stencil.levels[level];
    if (coefficients.conductance_m_s * coefficients.inverse_thickness > kMaxDeepExchangeRatePerS) {
      return level + 2;
    }
  }
  return 1;
}

int count_mixed_levels(const Basin& basin, std::span<const double> state) {
  const Grid& grid = basin.grid;
  const int min_count = count_strongly_mixed_levels(basin);
  const int64_t column_count = grid.get_column_count();
  for (int level = grid.nz - 1; basin.mixing.has_convection() && level >= min_count; --level) {
    const double* lower = &state[grid.get_state_index(0, 0, level)];
    const double* upper = lower - column_count;
    for (int64_t column = 0; column < column_count; ++column) {
      if (level < grid.level_counts[column] && lower[column] - upper[column] > kMinInversionK) {
        return level + 1;
      }
    }
  }
  return min_count;
}

// The state while the number of mixed levels stays the same.
class LevelPartition {
 public:
  LevelPartition(const Integrator& integrator, const MultirateSettings& settings,
                 int mixed_level_count, std::span<const double> state, StepInterval steps)
      : basin_(integrator.get_basin()),
        mixed_level_count_(mixed_level_count),
        mixed_layer_(basin_, integrator.get_kernels(), settings, mixed_level_count, state, steps),
        buffers_(basin_) {
    for (int level = mixed_level_count; level < basin_.grid.nz; ++level) {
      deep_levels_.emplace_back(basin_, integrator.get_kernels(), level,
                                settings.deep_levels.max_courant_number, state, steps.first_index);
    }
    for (size_t index = 0; index < deep_levels_.size(); ++index) {
      deep_levels_[index].estimate_trend(get_level_above(index), get_deep_level(index + 1));
    }
  }

  // Returns nothing on success, and otherwise the number of mixed levels that `steps` needs.
  std::optional<int> run_macro_step(StepInterval steps) {
    if (mixed_layer_.advance_layer(steps, get_deep_level(0))) return mixed_level_count_ + 1;
    for (size_t index = 0; index < deep_levels_.size(); ++index) {
      const bool has_inversion = deep_levels_[index].advance_level(
          steps, get_level_above(index), get_deep_level(index + 1), buffers_);
      if (has_inversion && basin_.mixing.has_convection()) {
        return mixed_level_count_ + static_cast<int>(index) + 2;
      }
    }
    return std::nullopt;
  }

  // `step_index` is the start of the latest macro step or, if that succeeded, its end.
  void store_state(int64_t step_index, std::span<double> state) const {
    mixed_layer_.store_state(step_index, state);
    for (const DeepLevel& level : deep_levels_) level.store_state(step_index, state);
  }

  int64_t count_updates() const {
    int64_t update_count = mixed_layer_.get_update_count() +
                           compute_algebra_cost(kPartitionPassCount, basin_.grid.count_wet_cells());
    for (const DeepLevel& level : deep_levels_) update_count += level.get_update_count();
    return update_count;
  }

 private:
  LevelTrajectory get_level_above(size_t index) const {
    return index == 0 ? mixed_layer_.get_trajectory() : deep_levels_[index - 1].get_trajectory();
  }

  // The face below the last level is closed, so any trajectory stands for the level under it.
  LevelTrajectory get_deep_level(size_t index) const {
    return index < deep_levels_.size() ? deep_levels_[index].get_trajectory()
                                       : mixed_layer_.get_trajectory();
  }

  const Basin& basin_;
  int mixed_level_count_;
  MixedLayer mixed_layer_;
  std::vector<DeepLevel> deep_levels_;
  DeepLevel::Buffers buffers_;
};

// The approximate cost of one fine step's time at `step_index`, in fine steps.
double estimate_relative_cost(const Integrator& integrator, const MultirateSettings& settings,
                              int64_t step_index) {
  const Basin& basin = integrator.get_basin();
  const double rate = basin.step_duration_s * integrator.get_exchange_rates().horizontal;
  const double restoring_rate = basin.step_duration_s * basin.stencil.restoring_rate;
  const double max_count = std::min(1 / (1.3 * (rate + restoring_rate)),
                                    settings.mixed_layer.compute_max_step_count(basin, step_index));
  const double mixed_cost = 1 / std::max(1.0, std::floor(max_count));
  const double macro_count = settings.deep_levels.compute_max_step_count(basin, step_index);
  if (macro_count < kMinMacroStepCount) return mixed_cost;
  // Winter convection deepens the mixed layer by about a fifth, and the deep levels take two stages
  // plus about a third of the surface's monotonicity limit.
  const double mixed_fraction =
      std::min(1.0, 1.2 * count_strongly_mixed_levels(basin) / basin.grid.nz);
  return std::lerp(rate / 3 + 2 / macro_count, mixed_cost, mixed_fraction);
}

}  // namespace

PararealCoarseSolver MultirateSolver::get_description() const {
  // The steps are short after the initial state, so a short run costs relatively more.
  constexpr int kSampleCount = 16;
  double cost_sum = 0;
  for (int index = 0; index < kSampleCount; ++index) {
    const int64_t step_index = run_step_count_ * (2 * index + 1) / (2 * kSampleCount);
    cost_sum += estimate_relative_cost(integrator_, settings_, step_index);
  }
  return {
      .name = settings_.name, .relative_cost = cost_sum / kSampleCount, .reduced_value_count = 0};
}

int64_t MultirateSolver::advance_state(std::span<double> state, int64_t first_step_index,
                                       int64_t step_count) {
  const Basin& basin = integrator_.get_basin();
  const int64_t end_index = first_step_index + step_count;
  const bool has_deep_levels = settings_.deep_levels.compute_max_step_count(
                                   basin, first_step_index + step_count / 2) >= kMinMacroStepCount;
  std::optional<int> mixed_level_count =
      has_deep_levels ? count_mixed_levels(basin, state) : basin.grid.nz;
  int64_t update_count = 0;
  for (int64_t index = first_step_index; index < end_index;) {
    LevelPartition partition(integrator_, settings_, *mixed_level_count, state,
                             {index, end_index - index});
    const bool is_undivided = *mixed_level_count == basin.grid.nz;
    do {
      const double max_count = is_undivided
                                   ? static_cast<double>(step_count)
                                   : settings_.deep_levels.compute_max_step_count(basin, index);
      const int64_t count = divide_evenly(end_index - index, max_count);
      mixed_level_count = partition.run_macro_step({index, count});
      if (!mixed_level_count) index += count;
    } while (!mixed_level_count && index < end_index);
    partition.store_state(index, state);
    update_count += partition.count_updates();
  }
  return update_count;
}

}  // namespace parareal::ocean_heat
