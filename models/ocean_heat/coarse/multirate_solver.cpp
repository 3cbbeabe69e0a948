#include "ocean_heat/coarse/multirate_solver.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <vector>

#include "ocean_heat/coarse/algebra_cost.h"
#include "ocean_heat/coarse/deep_levels.h"
#include "ocean_heat/coarse/level_rates.h"
#include "ocean_heat/coarse/mixed_layer.h"

namespace parareal::ocean_heat {
namespace {

// Both levels at a face with a faster diffusive exchange belong to the mixed layer.
constexpr double kMaxDeepExchangeRatePerS = 1 / (70 * kDayDurationS);
// Shorter macro steps save too little, so every level then joins the mixed layer.
constexpr double kMinMacroStepCount = 6;
// The macro step times a deep face's exchange rate. The extrapolated vertical increments are stable
// up to 1/4 without currents; modes that currents turn by half a period per step need the margin.
constexpr double kMaxDeepExchangeNumber = 1.0 / 16;
// A partition scans for inversions, copies the currents, clears its fields, and loads and stores
// the state.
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

// In fine steps. It may be infinite.
double compute_stable_macro_step_count(const Basin& basin, int mixed_level_count) {
  double max_rate = 0;
  for (int face = mixed_level_count + 1; face < basin.grid.nz; ++face) {
    max_rate = std::max(
        {max_rate, get_face_rate(basin, face, face - 1), get_face_rate(basin, face, face)});
  }
  return kMaxDeepExchangeNumber / max_rate;
}

// Whether `level` is warmer than the level above it anywhere in the tile.
bool has_inversion(const MultirateSolve& solve, int level) {
  const Grid& grid = solve.basin.grid;
  const Region& tile = solve.gang.get_tile();
  const double* lower = &solve.tile_state[level * tile.get_column_count()];
  for (int y_index = tile.y_begin; y_index < tile.y_end; ++y_index, lower += tile.get_width()) {
    const double* upper = lower - tile.get_column_count();
    const int* level_counts = &grid.level_counts[y_index * grid.nx + tile.x_begin];
    for (int index = 0; index < tile.get_width(); ++index) {
      if (lower[index] - upper[index] > kMinInversionK && level < level_counts[index]) return true;
    }
  }
  return false;
}

// Collective.
int count_mixed_levels(MultirateSolve& solve) {
  const int min_count = count_strongly_mixed_levels(solve.basin);
  int count = solve.basin.grid.nz;
  if (count == min_count || !solve.basin.mixing.has_convection()) return min_count;
  while (count > min_count && !has_inversion(solve, count - 1)) --count;
  return static_cast<int>(solve.gang.reduce_integer(PARAREAL_REDUCE_MAX, count));
}

int64_t count_wet_cells(const Grid& grid, const Region& tile) {
  return extract_grid(grid, tile, grid.nz).count_wet_cells();
}

// Collective. Advances the tile's state from `step_index` until the solve ends or a macro step
// needs a deeper mixed layer, and updates both arguments.
void run_partition(MultirateSolve& solve, int64_t& step_index, int& mixed_level_count) {
  const Basin& basin = solve.basin;
  LevelPartition partition(solve, mixed_level_count);
  solve.gang.report_work(solve.cost.add_algebra(count_wet_cells(basin.grid, solve.gang.get_tile()),
                                                kPartitionPassCount));
  MixedLayer mixed_layer(partition, step_index);
  if (mixed_level_count == basin.grid.nz) {
    // The face below the last level is closed, so any trajectory stands for the level under it.
    mixed_layer.advance_layer({step_index, solve.end_index - step_index},
                              mixed_layer.get_trajectory());
    step_index = solve.end_index;
    mixed_layer.store_state(step_index);
    return;
  }
  DeepLevels deep_levels(partition, step_index, mixed_layer.get_trajectory());
  const double stable_count = compute_stable_macro_step_count(basin, mixed_level_count);
  while (step_index < solve.end_index && !solve.gang.is_abandoned()) {
    const double max_count = std::min(
        stable_count, solve.settings.deep_levels.compute_max_step_count(basin, step_index));
    const StepInterval steps{step_index, divide_evenly(solve.end_index - step_index, max_count)};
    const bool is_deepening = mixed_layer.advance_layer(steps, deep_levels.get_trajectory());
    const int inverted_level = deep_levels.advance_levels(steps, mixed_layer.get_trajectory());
    if (basin.mixing.has_convection()) {
      mixed_level_count = static_cast<int>(solve.gang.reduce_integer(
          PARAREAL_REDUCE_MAX,
          std::max(mixed_level_count + (is_deepening ? 1 : 0), inverted_level + 1)));
      if (mixed_level_count != partition.mixed_level_count) break;
    }
    step_index = steps.get_end_index();
  }
  mixed_layer.store_state(step_index);
  deep_levels.store_state(step_index);
}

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

int64_t MultirateSolver::advance_tile(Gang& gang, std::span<double> tile_state,
                                      int64_t first_step_index, int64_t step_count) {
  const Basin& basin = integrator_.get_basin();
  if (level_rates_.empty()) level_rates_ = compute_level_rates(basin, integrator_.get_kernels());
  MultirateSolve solve{.basin = basin,
                       .kernels = integrator_.get_kernels(),
                       .settings = settings_,
                       .level_rates = level_rates_,
                       .gang = gang,
                       .tile_state = tile_state,
                       .end_index = first_step_index + step_count,
                       .cost = {}};
  const bool has_deep_levels = settings_.deep_levels.compute_max_step_count(
                                   basin, first_step_index + step_count / 2) >= kMinMacroStepCount;
  int mixed_level_count = has_deep_levels ? count_mixed_levels(solve) : basin.grid.nz;
  for (int64_t index = first_step_index; index < solve.end_index && !gang.is_abandoned();) {
    run_partition(solve, index, mixed_level_count);
  }
  std::array counts = {solve.cost.update_count, solve.cost.algebra_cell_count};
  gang.reduce_integers(PARAREAL_REDUCE_SUM, counts);
  return counts[0] + compute_algebra_cost(1, counts[1]);
}

}  // namespace parareal::ocean_heat
