#include "ocean_heat/fine/error_bounds.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "ocean_heat/test_problems.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::ocean_heat {
namespace {

using ExtendedState = std::vector<long double>;

// A direct finite-volume evaluation of one fine step in extended precision. It shares the basin's
// geometry and forcing with the kernels, but not their coefficients.
class ReferenceStep {
 public:
  ReferenceStep(const Basin& basin, const ExtendedState& state, int64_t step_index)
      : basin_(basin),
        grid_(basin.grid),
        state_(state),
        step_index_(step_index),
        sample_(
            basin.forcing.compute_sample(static_cast<double>(step_index) * basin.step_duration_s)) {
  }

  ExtendedState compute_output() const {
    ExtendedState output = state_;
    grid_.visit_wet_cells([&](int x, int y, int level) {
      const long double horizontal =
          compute_x_inflow(x, y, level, -1) + compute_x_inflow(x, y, level, 1) +
          compute_y_inflow(x, y, level, -1) + compute_y_inflow(x, y, level, 1);
      const long double vertical =
          compute_upward_flux(x, y, level) - compute_upward_flux(x, y, level - 1);
      output[grid_.get_state_index(x, y, level)] +=
          basin_.step_duration_s *
          (horizontal / grid_.get_area_m2(x, y) + vertical / grid_.z.get_width(level));
    });
    write_open_columns(output);
    return output;
  }

 private:
  void write_open_columns(ExtendedState& output) const {
    const OpenBoundary& boundary = basin_.boundary;
    for (int y = 0; y < std::ssize(boundary.rows); ++y) {
      const auto [earlier_index, later_index, weight] = basin_.forcing.find_position(
          boundary.record_times, boundary.records.size(),
          static_cast<double>(step_index_ + 1) * basin_.step_duration_s);
      for (const auto [x, surface_index] : boundary.rows[y]) {
        for (int level = 0; level < grid_.get_level_count(x, y); ++level) {
          output[grid_.get_state_index(x, y, level)] =
              (1.0L - weight) *
                  (*boundary.records.get_record(earlier_index))[surface_index + level] +
              weight * (*boundary.records.get_record(later_index))[surface_index + level];
        }
      }
    }
  }

  long double compute_heat_flux(int x, int y) const {
    if (sample_.earlier_fluxes == nullptr) return sample_.heat_flux_k_m_s;
    const int64_t column = basin_.stencil.layout.get_column_index(x, y);
    return sample_.heat_flux_k_m_s +
           (1.0L - sample_.later_flux_weight) * sample_.earlier_fluxes[column] +
           sample_.later_flux_weight * sample_.later_fluxes[column];
  }

  long double get_value(int x, int y, int level) const {
    return state_[grid_.get_state_index(x, y, level)];
  }

  long double compute_exchange_speed(long double distance_m, long double inflow_m_s) const {
    return basin_.mixing.horizontal_diffusivity_m2_s / distance_m +
           sample_.current_scale * std::max(inflow_m_s, 0.0L);
  }

  long double compute_x_inflow(int x, int y, int level, int side) const {
    if (level >= grid_.get_level_count(x + side, y)) return 0;
    const int face = std::max(x, x + side);
    const double velocity = (*basin_.get_velocities(step_index_))
                                .eastward[basin_.stencil.layout.get_cell_index(face, y, level)];
    return grid_.y.get_width(y) *
           compute_exchange_speed(grid_.x.get_spacing(face) * grid_.row_scales[y],
                                  -side * velocity) *
           (get_value(x + side, y, level) - get_value(x, y, level));
  }

  long double compute_y_inflow(int x, int y, int level, int side) const {
    if (level >= grid_.get_level_count(x, y + side)) return 0;
    const int face = std::max(y, y + side);
    const double velocity = (*basin_.get_velocities(step_index_))
                                .northward[basin_.stencil.layout.get_cell_index(x, face, level)];
    return grid_.x.get_width(x) * grid_.face_scales[face] *
           compute_exchange_speed(grid_.y.get_spacing(face), -side * velocity) *
           (get_value(x, y + side, level) - get_value(x, y, level));
  }

  // Through the face below `level`; level -1 is the atmosphere.
  long double compute_upward_flux(int x, int y, int level) const {
    const Mixing& mixing = basin_.mixing;
    if (level < 0) {
      return mixing.piston_velocity_m_s * (get_value(x, y, 0) - compute_target(x, y)) -
             compute_heat_flux(x, y);
    }
    if (level + 1 >= grid_.get_level_count(x, y)) return 0;
    const long double difference = get_value(x, y, level + 1) - get_value(x, y, level);
    const long double diffusivity =
        mixing.background_diffusivity_m2_s +
        mixing.surface_diffusivity_m2_s * std::exp(-grid_.z.faces_m[level + 1] / 20.0L) +
        (difference > 0 ? mixing.convective_diffusivity_m2_s : 0);
    return diffusivity * difference / grid_.z.get_spacing(level + 1);
  }

  long double compute_target(int x, int y) const {
    const int64_t column = basin_.stencil.layout.get_column_index(x, y);
    return (1.0L - sample_.later_weight) * sample_.earlier_targets[column] +
           sample_.later_weight * sample_.later_targets[column] + sample_.target_offset +
           sample_.cosine_amplitude * basin_.forcing.weather_cosines[column] +
           sample_.sine_amplitude * basin_.forcing.weather_sines[column];
  }

  const Basin& basin_;
  const Grid& grid_;
  const ExtendedState& state_;
  int64_t step_index_;
  ForcingSample sample_;
};

using ErrorBoundsTest = AllGridsTest;
INSTANTIATE_TEST_SUITE_P(Grids, ErrorBoundsTest, kTestGrids);

TEST_P(ErrorBoundsTest, FineSolveIsWithinTheRoundingBoundOfExtendedPrecision) {
  const ErrorBounds bounds =
      *derive_error_bounds(problem_, integrator_.get_exchange_rates(), 200000, 1e-3);
  State state = draw_state(grid_, bounds.start_range, 1);
  ExtendedState expected(state.begin(), state.end());
  for (int step_count = 1; step_count <= 10; ++step_count) {
    expected = ReferenceStep(problem_.basin, expected, 39000 + step_count).compute_output();
    state = solve_fine(integrator_, state, 39000 + step_count, 1);
    for (size_t index = 0; index < state.size(); ++index) {
      ASSERT_LE(std::abs(state[index] - expected[index]), step_count * bounds.step_rounding_bound);
    }
  }
  EXPECT_LT(2 * 200000 * bounds.step_rounding_bound, 3e-8);
}

TEST(ValueRangeTest, ContainsTheSerialTrajectory) {
  // Fast restoring follows the target, and without restoring the heat flux accumulates.
  for (const double restoring_time_days : {0.05, 11.574, 1e12}) {
    const Problem problem = *make_problem({.grid = {6, 5, 1},
                                           .depth_m = 2,
                                           .restoring_time_days = restoring_time_days,
                                           .weather = true});
    Integrator integrator(problem.basin);
    const Interval range =
        derive_error_bounds(problem, integrator.get_exchange_rates(), 55000, 0)->start_range;
    State state(problem.basin.grid.get_cell_count());
    problem.write_initial_state(state);
    for (int64_t step_index = 0; step_index < 55000; step_index += 11) {
      state = solve_fine(integrator, state, step_index, 11);
      ASSERT_TRUE(is_within_range(state, {range.minimum, range.maximum})) << step_index;
    }
  }
}

TEST(ValueRangeTest, CoversTheToleranceAndAContinuedState) {
  const Problem problem = *make_problem({.grid = {2, 1, 1}});
  const ExchangeRates rates = Integrator(problem.basin).get_exchange_rates();
  const Interval range = derive_error_bounds(problem, rates, 10, 50, State{-300, 400})->start_range;
  EXPECT_LT(range.minimum, -350);
  EXPECT_GT(range.maximum, 450);
}

template <typename Store, typename Change>
void change_last_record(Store& records, const Change& change) {
  size_t remaining_count = records.size();
  records = records.transform_records([&](auto record) {
    if (--remaining_count == 0) change(record);
    return record;
  });
}

TEST(ValueRangeTest, CoversTheLastRecordOfTheBoundaryAndOfTheHeatFlux) {
  Problem problem = make_rough_problem(/*is_dated=*/true);
  const ExchangeRates rates = Integrator(problem.basin).get_exchange_rates();
  change_last_record(problem.basin.boundary.records, [](auto& record) { record.back() = 90; });
  EXPECT_GT(derive_error_bounds(problem, rates, 10, 0)->start_range.maximum, 90);

  change_last_record(problem.basin.forcing.flux_records,
                     [](auto& record) { std::ranges::fill(record, -1e4 / kHeatCapacityJM3K); });
  problem.basin.boundary = {};
  Integrator integrator(problem.basin);
  const State state =
      solve_fine(integrator, State(problem.basin.grid.get_cell_count()), 40000, 20000);
  const Interval range = derive_error_bounds(problem, rates, 60000, 0)->start_range;
  EXPECT_LT(std::ranges::min(state), -50);
  EXPECT_TRUE(is_within_range(state, {range.minimum, range.maximum}));
}

TEST(MonotonicityTest, CoversEveryRecordOfTheCurrents) {
  Problem problem = make_rough_problem(/*is_dated=*/true);
  change_last_record(problem.basin.later_velocities, [](FaceVelocities& record) {
    for (float& velocity : record.eastward) velocity *= 50;
  });
  EXPECT_FALSE(
      derive_error_bounds(problem, Integrator(problem.basin).get_exchange_rates(), 60000, 1e-3));
}

TEST(MonotonicityTest, RefusesStepsBeyondTheLimitAndNamesIt) {
  const auto derive_bounds = [](double dt_s) {
    const Problem problem = *make_problem({.grid = {64, 64, 16}, .dt_s = dt_s});
    return derive_error_bounds(problem, Integrator(problem.basin).get_exchange_rates(), 100, 1e-3);
  };
  EXPECT_TRUE(derive_bounds(1326));
  const Result<ErrorBounds> refusal = derive_bounds(1327);
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::AllOf(testing::HasSubstr("model.dt_s=1327"),
                                                      testing::HasSubstr("dt_s <= 1325")));
}

}  // namespace
}  // namespace parareal::ocean_heat
