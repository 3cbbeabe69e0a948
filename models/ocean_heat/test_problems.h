// Problems and states that the model's tests share.
#pragma once

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>
#include <vector>

#include "ocean_heat/fine/error_bounds.h"
#include "ocean_heat/fine/integrator.h"
#include "ocean_heat/problem/problem.h"

namespace parareal::ocean_heat {

using State = std::vector<double>;

inline State draw_values(int64_t count, Interval range, uint64_t seed) {
  std::mt19937_64 engine(seed);
  std::uniform_real_distribution<double> distribution(range.minimum, range.maximum);
  State values(count);
  for (double& value : values) value = distribution(engine);
  return values;
}

// Independent values in wet cells, so that half of the faces convect.
inline State draw_state(const Grid& grid, Interval range, uint64_t seed) {
  const State values = draw_values(grid.get_cell_count(), range, seed);
  State state(values.size());
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    const int64_t index = grid.get_state_index(x_index, y_index, level);
    state[index] = values[index];
  });
  return state;
}

// Uneven axes on the sphere, rough bathymetry, missing values and divergent currents. The dated
// variant has open edges, a heat flux, and records of every input that are 5 to 40 steps apart.
inline Problem make_rough_problem(bool is_dated = false) {
  const State longitudes = {-30, -29.8, -29.7, -29.4, -29.3, -29, -28.8, -28.7, -28.5, -28.4, -28};
  const State latitudes = {60, 60.1, 60.3, 60.35, 60.5, 60.7, 60.8};
  const State depths = {0, 20, 50, 120, 300};
  const auto column_count = std::ssize(longitudes) * std::ssize(latitudes);
  const int64_t cell_count = column_count * std::ssize(depths);
  const State bathymetry = draw_values(column_count, {-60, 500}, 1);
  State temperatures = draw_values(cell_count, {-2, 25}, 2);
  State eastward = draw_values(cell_count, {-1, 1}, 3);
  const State northward = draw_values(cell_count, {-1, 1}, 4);
  State targets = draw_values(3 * column_count, {-10, 30}, 5);
  temperatures[100] = eastward[20] = targets[30] = std::nan("");
  Inputs inputs{.longitudes = longitudes,
                .latitudes = latitudes,
                .depths = depths,
                .bathymetry = bathymetry,
                .initial_temperature = temperatures,
                .eastward_velocity = eastward,
                .northward_velocity = northward,
                .surface_temperature = targets,
                .initial_state = {}};
  if (!is_dated) return *make_problem({.weather = true}, inputs);

  State times;
  for (const int step_index : {0, 20, 60, 30000, 30020, 30045, 30085, 39000, 39005, 39012}) {
    times.push_back(1 + step_index * Parameters().dt_s / kYearDurationS);
  }
  const auto record_count = std::ssize(times);
  const auto edge_cell_count =
      2 * (std::ssize(longitudes) + std::ssize(latitudes)) * std::ssize(depths);
  const State eastward_records = draw_values(record_count * cell_count, {-1, 1}, 6);
  const State northward_records = draw_values(record_count * cell_count, {-1, 1}, 7);
  const State target_records = draw_values(record_count * column_count, {-10, 30}, 8);
  const State flux_records = draw_values(record_count * column_count, {-20, 20}, 9);
  const State edge_records = draw_values(record_count * edge_cell_count, {-2, 25}, 10);
  inputs.eastward_velocity = eastward_records;
  inputs.northward_velocity = northward_records;
  inputs.surface_temperature = target_records;
  inputs.surface_heat_flux = flux_records;
  inputs.boundary_temperature = edge_records;
  inputs.velocity_times = inputs.surface_temperature_times = times;
  inputs.surface_heat_flux_times = inputs.boundary_temperature_times = times;
  return *make_problem({.weather = true}, inputs);
}

// A fixture whose tests run on every kind of grid. The parameter {0, 0, 0} is the rough problem,
// and {0, 0, 1} its dated variant.
class AllGridsTest : public testing::TestWithParam<std::array<int64_t, 3>> {
 protected:
  State make_initial_state() const {
    State state(grid_.get_cell_count());
    problem_.write_initial_state(state);
    return state;
  }

  const Problem problem_ = GetParam()[0] == 0
                               ? make_rough_problem(/*is_dated=*/GetParam()[2] == 1)
                               : *make_problem({.grid = GetParam(), .weather = true, .seed = 3});
  const Grid& grid_ = problem_.basin.grid;
  Integrator integrator_{problem_.basin};
};

// The last grid has rows of several tiles.
inline const auto kTestGrids =
    testing::ValuesIn(std::vector<std::array<int64_t, 3>>{{0, 0, 0},
                                                          {0, 0, 1},
                                                          {16, 16, 8},
                                                          {27, 13, 5},
                                                          {1, 1, 1},
                                                          {1, 19, 4},
                                                          {19, 1, 4},
                                                          {9, 10, 1},
                                                          {131, 3, 280}});

inline State solve_fine(Integrator& integrator, State state, int64_t first_step_index,
                        int64_t step_count) {
  Gang gang(integrator.get_basin().grid);
  integrator.advance_fine(gang, state, first_step_index, step_count);
  return state;
}

inline State solve_imex(Integrator& integrator, State state, int64_t first_step_index,
                        int64_t step_count) {
  Gang gang(integrator.get_basin().grid);
  integrator.advance_imex(gang, state, first_step_index, step_count);
  return state;
}

// For comparisons that distinguish -0.0 from +0.0.
inline std::vector<uint64_t> get_bits(const State& state) {
  std::vector<uint64_t> bits;
  for (const double value : state) bits.push_back(std::bit_cast<uint64_t>(value));
  return bits;
}

}  // namespace parareal::ocean_heat
