#include "ocean_heat/coarse/multirate_solver.h"

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "ocean_heat/coarse/algebra_cost.h"
#include "ocean_heat/coarse/deep_levels.h"
#include "ocean_heat/coarse/mixed_layer.h"
#include "ocean_heat/coarse/multirate_estimate.h"
#include "ocean_heat/coarse/multirate_limits.h"
#include "ocean_heat/kernels/kernels.h"

namespace parareal::ocean_heat {
namespace {

// A partition scans for inversions, copies the currents, clears its fields, and loads and stores
// the state.
constexpr int kPartitionPassCount = 8;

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

// Collective. Advances the tile's state from `step_index` until `end_index` or a macro step that
// needs a deeper mixed layer, and updates `step_index` and `mixed_level_count`.
void run_partition(MultirateSolve& solve, int64_t& step_index, int64_t end_index,
                   int& mixed_level_count) {
  const Basin& basin = solve.basin;
  LevelPartition partition(solve, mixed_level_count, step_index);
  solve.gang.report_work(solve.cost.add_algebra(count_wet_cells(basin.grid, solve.gang.get_tile()),
                                                kPartitionPassCount));
  MixedLayer mixed_layer(partition, step_index);
  if (mixed_level_count == basin.grid.nz) {
    // The face below the last level is closed, so any trajectory stands for the level under it.
    mixed_layer.advance_layer({step_index, end_index - step_index}, mixed_layer.get_trajectory());
    step_index = end_index;
    mixed_layer.store_state(step_index);
    return;
  }
  DeepLevels deep_levels(partition, step_index, mixed_layer.get_trajectory());
  while (step_index < end_index && !solve.gang.is_abandoned()) {
    const double max_count =
        compute_max_macro_step_count(basin, solve.settings, mixed_level_count, step_index);
    const StepInterval steps{step_index, divide_evenly(end_index - step_index, max_count)};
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

// Collective. Advances the tile's state over `steps`, which use one record of the currents.
void run_steady_interval(MultirateSolve& solve, StepInterval steps) {
  const int level_count = solve.basin.grid.nz;
  int mixed_level_count =
      has_deep_levels(solve.basin, solve.settings, steps) ? count_mixed_levels(solve) : level_count;
  // Convection that deepens fast would otherwise repeat a macro step for every level.
  int extra_level_count = 0;
  const int64_t end_index = steps.get_end_index();
  for (int64_t index = steps.first_index; index < end_index && !solve.gang.is_abandoned();) {
    run_partition(solve, index, end_index, mixed_level_count);
    mixed_level_count = std::min(mixed_level_count + extra_level_count, level_count);
    extra_level_count = 2 * extra_level_count + 1;
  }
}

}  // namespace

PararealCoarseSolver MultirateSolver::get_description() const {
  // The steps are short after the initial state, so a short run costs relatively more.
  constexpr int64_t kPartCount = 16;
  const int64_t step_count = (run_step_count_ + kPartCount - 1) / kPartCount;
  double work = 0;
  for (int64_t index = 0; index < kPartCount; ++index) {
    work += estimate_solve(index * step_count, step_count).work;
  }
  return {.name = settings_.name,
          .relative_cost = work / static_cast<double>(kPartCount * step_count),
          .reduced_value_count = 0};
}

SolveEstimate MultirateSolver::estimate_solve(int64_t first_step_index, int64_t step_count) const {
  const Basin& basin = integrator_.get_basin();
  if (level_shares_.empty()) level_shares_ = compute_level_shares(basin.grid);
  return estimate_multirate_solve(basin, integrator_.get_level_rates(), level_shares_, settings_,
                                  {first_step_index, step_count});
}

int64_t MultirateSolver::advance_tile(Gang& gang, std::span<double> tile_state,
                                      int64_t first_step_index, int64_t step_count) {
  const Basin& basin = integrator_.get_basin();
  MultirateSolve solve{.basin = basin,
                       .kernels = integrator_.get_kernels(),
                       .settings = settings_,
                       .level_rates = integrator_.get_level_rates(),
                       .gang = gang,
                       .shift_planner = integrator_.prepare_shift_planner(gang),
                       .tile_state = tile_state,
                       .end_index = first_step_index + step_count,
                       .cost = {}};
  basin.visit_steady_intervals(first_step_index, step_count,
                               [&](int64_t first_index, int64_t count) {
                                 run_steady_interval(solve, {first_index, count});
                               });
  std::array counts = {solve.cost.update_count, solve.cost.algebra_cell_count};
  gang.reduce_integers(PARAREAL_REDUCE_SUM, counts);
  return counts[0] + compute_algebra_cost(1, counts[1]);
}

}  // namespace parareal::ocean_heat
