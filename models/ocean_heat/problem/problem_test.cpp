#include "ocean_heat/problem/problem.h"

#include <gmock/gmock.h>

#include <numbers>

#include "ocean_heat/test_problems.h"

namespace parareal::ocean_heat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

const double kMissing = std::nan("");

Inputs make_axes(const State& longitudes, const State& latitudes) {
  Inputs inputs;
  inputs.longitudes = longitudes;
  inputs.latitudes = latitudes;
  return inputs;
}

// The figures come from an independent implementation of the reference basin.
TEST(GeneratedProblemTest, ReferenceBasinHasItsPublishedFigures) {
  const Problem small = *make_problem({.grid = {64, 64, 16}});
  EXPECT_EQ(small.basin.grid.count_wet_cells(), 60163);
  const ExchangeRates rates = Integrator(small.basin).get_exchange_rates();
  EXPECT_NEAR(600 * rates.horizontal, 0.086, 5e-4);
  EXPECT_NEAR(600 * rates.linear, 0.117, 5e-4);
  EXPECT_NEAR(600 * rates.total, 0.452, 5e-4);

  const Problem large = *make_problem({});
  EXPECT_EQ(large.basin.grid.count_wet_cells(), 1813776);
  EXPECT_NEAR(600 * Integrator(large.basin).get_exchange_rates().total, 0.669, 5e-4);
}

TEST(GeneratedProblemTest, CurrentsHaveNoDivergenceAndReachThePeakSpeed) {
  const Problem problem = *make_problem({.grid = {45, 30, 6}, .peak_current_m_s = 0.7, .seed = 9});
  const Basin& basin = problem.basin;
  double peak_m_s = 0;
  basin.grid.visit_wet_cells([&](int x, int y, int level) {
    const BlockLayout& layout = basin.stencil.layout;
    const double west = basin.velocities.eastward[layout.get_cell_index(x, y, level)];
    const double east = basin.velocities.eastward[layout.get_cell_index(x + 1, y, level)];
    const double south = basin.velocities.northward[layout.get_cell_index(x, y, level)];
    const double north = basin.velocities.northward[layout.get_cell_index(x, y + 1, level)];
    ASSERT_EQ(east - west + north - south, 0);
    peak_m_s = std::max({peak_m_s, std::abs(west), std::abs(south)});
  });
  EXPECT_NEAR(peak_m_s, 0.7, 1e-5);
}

TEST(GeneratedProblemTest, SeedVariesTheBasinAndTheInitialState) {
  const Problem first = *make_problem({.grid = {32, 32, 8}, .seed = 1});
  const Problem second = *make_problem({.grid = {32, 32, 8}, .seed = 2});
  EXPECT_NE(first.basin.grid.level_counts, second.basin.grid.level_counts);
  EXPECT_NE(first.get_initial_temperature(16, 16, 0), second.get_initial_temperature(16, 16, 0));
}

TEST(GeneratedProblemTest, LevelsFillTheDepth) {
  for (const int level_count : {1, 2, 50, 300, 1024}) {
    const Axis axis = generate_depth_axis(level_count, 3000);
    EXPECT_NEAR(axis.faces_m.back(), 3000, 1e-8) << level_count;
  }
  EXPECT_EQ(generate_depth_axis(50, 3000).get_width(0), 10);
}

TEST(GeneratedProblemTest, RefusesOversizedGrids) {
  EXPECT_THAT(make_problem({.grid = {1000, 1000, 135}}).error().message,
              HasSubstr("model.grid=[1000, 1000, 135] is too large"));
  EXPECT_THAT(make_problem({.grid = {1, 65536, 256}}).error().message, HasSubstr("with its halo"));
}

TEST(InputProblemTest, CellAreasSumToTheSphere) {
  const State longitudes = {-135, -45, 45, 135};
  const State latitudes = {-90, -50, 10, 45, 90};
  const Grid grid = make_problem({}, make_axes(longitudes, latitudes))->basin.grid;
  double area_m2 = 0;
  for (int index = 0; index < grid.get_column_count(); ++index) {
    area_m2 += grid.get_area_m2(index % grid.nx, index / grid.nx);
  }
  EXPECT_NEAR(area_m2 / (4 * std::numbers::pi * 6371e3 * 6371e3), 1, 1e-14);
}

TEST(InputProblemTest, ColumnsEndAtTheFloorOrAtTheFirstMissingTemperature) {
  const State longitudes = {0, 1, 2, 3, 4}, latitudes = {10}, depths = {0, 20, 60};
  const State bathymetry = {0, kMissing, 30, 100, 100};
  State temperatures(15, 7);
  temperatures[9] = kMissing;
  Inputs inputs = make_axes(longitudes, latitudes);
  inputs.depths = depths;
  inputs.bathymetry = bathymetry;
  inputs.initial_temperature = temperatures;
  const Problem problem = *make_problem({}, inputs);
  EXPECT_THAT(problem.basin.grid.z.faces_m, ElementsAre(0, 10, 40, 80));
  State state(15, kMissing);
  problem.write_initial_state(state);
  EXPECT_THAT(state, ElementsAre(0, 0, 7, 7, 7, 0, 0, 7, 7, 0, 0, 0, 0, 7, 0));
}

TEST(InputProblemTest, TargetsArePeriodicInTimeAndFilledFromNeighbours) {
  const State longitudes = {0, 1, 2}, latitudes = {10}, bathymetry(3, 500);
  const State targets = {kMissing, 10, 12, kMissing, kMissing, 20};
  Inputs inputs = make_axes(longitudes, latitudes);
  inputs.bathymetry = bathymetry;
  inputs.surface_temperature = targets;
  const Basin basin = make_problem({}, inputs)->basin;
  const int64_t column = basin.stencil.layout.get_column_index(0, 0);
  for (const auto& [years, expected] :
       {std::pair(0.0, 15.0), {0.25, 10}, {0.375, 12.5}, {0.75, 20}, {3.875, 17.5}}) {
    const ForcingSample sample = basin.forcing.compute_sample(years * 365 * kDayDurationS);
    EXPECT_EQ(std::lerp(sample.earlier_targets[column], sample.later_targets[column],
                        sample.later_weight) +
                  sample.target_offset,
              expected);
  }
}

TEST(InputProblemTest, RefusesARegionWithoutWater) {
  const State longitudes = {0, 1}, latitudes = {10}, bathymetry = {-5, kMissing};
  Inputs inputs = make_axes(longitudes, latitudes);
  inputs.bathymetry = bathymetry;
  EXPECT_THAT(make_problem({}, inputs).error().message, HasSubstr("no wet cell"));
}

}  // namespace
}  // namespace parareal::ocean_heat
