// Every coarse solver that a job offers must respond to its dated inputs as the fine solver does.
#include <gtest/gtest.h>

#include <cmath>

#include "ocean_heat/coarse/coarse_solver.h"
#include "ocean_heat/test_problems.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::ocean_heat {
namespace {

// A stably stratified basin, whose lower levels are deep levels of the multirate solver.
class DatedInputTest : public testing::Test {
 protected:
  static constexpr int64_t kFirstStepIndex = 30000;
  static constexpr int64_t kStepCount = 2000;
  static constexpr size_t kAxisSize = 24;
  static constexpr size_t kColumnCount = kAxisSize * kAxisSize;
  static constexpr size_t kEdgePointCount = 4 * kAxisSize;

  static State make_axis() {
    State degrees;
    for (size_t index = 0; index < kAxisSize; ++index)
      degrees.push_back(0.1 * static_cast<double>(index));
    return degrees;
  }

  static double compute_mean_distance(const State& first, const State& second) {
    double sum = 0;
    for (size_t index = 0; index < first.size(); ++index)
      sum += std::abs(first[index] - second[index]);
    return sum / static_cast<double>(first.size());
  }

  static State repeat_values(const State& values, size_t count) {
    State result;
    for (const double value : values) result.insert(result.end(), count, value);
    return result;
  }

  static double convert_to_year(int64_t step_index) {
    return 1 + static_cast<double>(step_index) * Parameters().dt_s / kYearDurationS;
  }

  // Compares each solver's error with the effect of the inputs that `inputs_` has gained.
  void check_solvers(const Inputs& reference_inputs, double max_merged_error_ratio) const {
    const Problem reference = *make_problem({}, reference_inputs);
    const Problem problem = *make_problem({}, inputs_);
    Integrator reference_integrator(reference.basin);
    Integrator integrator(problem.basin);
    const State expected = solve_fine(integrator, start_, kFirstStepIndex, kStepCount);
    const double effect_k = compute_mean_distance(
        expected, solve_fine(reference_integrator, start_, kFirstStepIndex, kStepCount));
    ASSERT_GT(effect_k, 0.05);
    for (const CoarseSolverSet set =
             make_coarse_solvers(integrator, 1e-3, kFirstStepIndex + kStepCount);
         const auto& solver : set.solvers) {
      const PararealCoarseSolver description = solver->get_description();
      State state = start_;
      State reduced(description.reduced_value_count > 0 ? description.reduced_value_count
                                                        : std::ssize(state));
      solver->restrict_state(state, reduced);
      solver->advance_state(reduced, kFirstStepIndex, kStepCount);
      solver->prolong_state(reduced, state);
      const bool is_second_order = std::string_view(description.name).starts_with("multirate");
      const double max_ratio = description.reduced_value_count > 0 ? max_merged_error_ratio : 0.1;
      EXPECT_LT(compute_mean_distance(state, expected),
                (is_second_order ? 0.005 : max_ratio) * effect_k)
          << description.name;
    }
  }

  const State degrees_ = make_axis();
  const State depths_ = {10, 40, 200, 500, 900};
  const State start_ = repeat_values({25, 20, 15, 10, 5}, kColumnCount);
  const State targets_ = repeat_values({25}, kColumnCount);
  const State times_ = {convert_to_year(kFirstStepIndex),
                        convert_to_year(kFirstStepIndex + kStepCount)};
  Inputs inputs_{.longitudes = degrees_,
                 .latitudes = degrees_,
                 .depths = depths_,
                 .bathymetry = {},
                 .initial_temperature = start_,
                 .eastward_velocity = {},
                 .northward_velocity = {},
                 .surface_temperature = targets_,
                 .initial_state = {}};
};

TEST_F(DatedInputTest, SolversApplyTheHeatFlux) {
  const Inputs reference_inputs = inputs_;
  const State fluxes = repeat_values({50, 300}, kColumnCount);
  inputs_.surface_heat_flux = fluxes;
  inputs_.surface_heat_flux_times = times_;
  check_solvers(reference_inputs, 0.1);
}

TEST_F(DatedInputTest, SolversApplyTheOpenBoundaryAndEachRecordOfTheCurrents) {
  const State edges = repeat_values({25, 20, 15, 10, 5, 27, 22, 17, 12, 7}, kEdgePointCount);
  const State velocities = repeat_values({0.15, -0.1}, start_.size());
  inputs_.boundary_temperature = edges;
  inputs_.boundary_temperature_times = times_;
  inputs_.eastward_velocity = std::span(velocities).first(start_.size());
  const Inputs reference_inputs = inputs_;
  inputs_.eastward_velocity = velocities;
  inputs_.velocity_times = times_;
  // On the merged grid, the open columns are twice as wide.
  check_solvers(reference_inputs, 0.5);
}

}  // namespace
}  // namespace parareal::ocean_heat
