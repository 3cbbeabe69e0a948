#include "ocean_heat/problem/current_adjustment.h"

#include "ocean_heat/test_problems.h"

namespace parareal::ocean_heat {
namespace {

State compute_potential(const Basin& basin) {
  State potential;
  for (int level = 0; level < basin.grid.nz; ++level) {
    const State values =
        *compute_velocity_potential(basin.grid, basin.boundary, basin.velocities, level);
    potential.insert(potential.end(), values.begin(), values.end());
  }
  return potential;
}

// From the coefficients that the kernels use, in 1/s. Open columns are excluded.
double compute_max_divergence(const Basin& basin) {
  const Stencil& stencil = basin.stencil;
  const FaceVelocities& velocities = basin.velocities;
  double maximum = 0;
  basin.grid.visit_wet_cells([&](int x, int y, int level) {
    if (basin.boundary.is_open(x, y)) return;
    const RowCoefficients& row = stencil.rows[y];
    const double west = velocities.eastward[stencil.layout.get_cell_index(x, y, level)];
    const double east = velocities.eastward[stencil.layout.get_cell_index(x + 1, y, level)];
    const double south = velocities.northward[stencil.layout.get_cell_index(x, y, level)];
    const double north = velocities.northward[stencil.layout.get_cell_index(x, y + 1, level)];
    maximum =
        std::max(maximum, std::abs(row.x_advection * stencil.x_advection[x] * (east - west) +
                                   row.north_advection * north - row.south_advection * south));
  });
  return maximum;
}

TEST(CurrentAdjustmentTest, RemovesTheDivergenceOnAnUnevenGridWithLakes) {
  Basin basin = make_rough_problem().basin;
  const double initial_divergence = compute_max_divergence(basin);
  subtract_potential_gradient(basin.grid, compute_potential(basin), basin.velocities);
  EXPECT_LT(compute_max_divergence(basin), 1e-7 * initial_divergence);
  const AdjustmentSize size =
      measure_adjustment(basin.grid, compute_potential(basin), basin.velocities);
  EXPECT_GT(size.rms_velocity_m_s, 0.05);
  EXPECT_LT(size.max_change_m_s, 1e-7);
}

TEST(CurrentAdjustmentTest, RemovesTheDivergenceWithASmallerChangeIfEdgesAreOpen) {
  Basin basin = make_rough_problem(/*is_dated=*/true).basin;
  Basin closed_basin = basin;
  closed_basin.boundary = {};
  const State potential = compute_potential(basin);
  EXPECT_LT(measure_adjustment(basin.grid, potential, basin.velocities).rms_change_m_s,
            measure_adjustment(basin.grid, compute_potential(closed_basin), basin.velocities)
                .rms_change_m_s);
  const double initial_divergence = compute_max_divergence(basin);
  subtract_potential_gradient(basin.grid, potential, basin.velocities);
  EXPECT_LT(compute_max_divergence(basin), 1e-7 * initial_divergence);
}

TEST(CurrentAdjustmentTest, RemovesAFlowThroughTheWallsOfAGlobalGrid) {
  State longitudes(120), latitudes(61);
  for (int index = 0; index < 120; ++index) longitudes[index] = 3 * index - 180;
  for (int index = 0; index < 61; ++index) latitudes[index] = 3 * index - 90;
  const State depths = {5}, ones(longitudes.size() * latitudes.size(), 1);
  Inputs inputs;
  inputs.longitudes = longitudes;
  inputs.latitudes = latitudes;
  inputs.depths = depths;
  inputs.initial_temperature = inputs.eastward_velocity = inputs.northward_velocity = ones;
  Basin basin = make_problem({}, inputs)->basin;
  const double initial_divergence = compute_max_divergence(basin);
  const State potential = compute_potential(basin);
  inputs.velocity_potential = potential;
  EXPECT_LT(compute_max_divergence(make_problem({}, inputs)->basin), 1e-5 * initial_divergence);
}

TEST(CurrentAdjustmentTest, KeepsCurrentsWithoutDivergence) {
  const Basin basin = make_problem({.grid = {20, 15, 3}})->basin;
  EXPECT_EQ(compute_potential(basin), State(basin.grid.get_cell_count()));
}

}  // namespace
}  // namespace parareal::ocean_heat
