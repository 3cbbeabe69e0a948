// Every coarse solver that a job offers must respond to its dated inputs as the fine solver does.
#include <gtest/gtest.h>

#include <algorithm>

#include "ocean_heat/coarse/coarse_solver.h"
#include "ocean_heat/test_problems.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::ocean_heat {
namespace {

// A stably stratified basin at rest, whose lower levels are deep levels of the multirate solver.
class DatedInputTest : public testing::Test {
 protected:
  static constexpr int64_t kFirstStepIndex = 30000;
  static constexpr int64_t kStepCount = 2000;
  static constexpr size_t kColumnCount = 36;
  static constexpr size_t kEdgePointCount = 24;

  static State repeat_values(const State& values, size_t count) {
    State result;
    for (const double value : values) result.insert(result.end(), count, value);
    return result;
  }

  static double convert_to_year(int64_t step_index) {
    return 1 + static_cast<double>(step_index) * Parameters().dt_s / kYearDurationS;
  }

  // Compares each solver's error with the effect of the inputs that `inputs_` has gained.
  void check_solvers(const Inputs& reference_inputs) const {
    const Problem reference = *make_problem({}, reference_inputs);
    const Problem problem = *make_problem({}, inputs_);
    Integrator reference_integrator(reference.basin);
    Integrator integrator(problem.basin);
    const State expected = solve_fine(integrator, start_, kFirstStepIndex, kStepCount);
    const double effect_k = compute_distance(
        expected, solve_fine(reference_integrator, start_, kFirstStepIndex, kStepCount));
    ASSERT_GT(effect_k, 0.1);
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
      EXPECT_LT(compute_distance(state, expected), (is_second_order ? 0.002 : 0.1) * effect_k)
          << description.name;
    }
  }

  const State degrees_ = {0, 0.1, 0.2, 0.3, 0.4, 0.5};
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
  check_solvers(reference_inputs);
}

TEST_F(DatedInputTest, SolversApplyTheOpenBoundaryAndEachRecordOfTheCurrents) {
  const State edges = repeat_values({25, 20, 15, 10, 5, 27, 22, 17, 12, 7}, kEdgePointCount);
  const State velocities = repeat_values({0.03, -0.02}, start_.size());
  inputs_.boundary_temperature = edges;
  inputs_.boundary_temperature_times = times_;
  inputs_.eastward_velocity = std::span(velocities).first(start_.size());
  const Inputs reference_inputs = inputs_;
  inputs_.eastward_velocity = velocities;
  inputs_.velocity_times = times_;
  check_solvers(reference_inputs);
}

}  // namespace
}  // namespace parareal::ocean_heat
