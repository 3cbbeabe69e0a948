#include "ocean_heat/coarse/red_black_solver.h"

#include <gtest/gtest.h>

#include <numeric>

#include "ocean_heat/test_problems.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::ocean_heat {
namespace {

State restrict_state(CoarseSolver& solver, const State& state) {
  if (solver.get_description().reduced_value_count == 0) return state;
  State reduced_state(solver.get_description().reduced_value_count);
  solver.restrict_state(state, reduced_state);
  return reduced_state;
}

class RedBlackGridTest : public AllGridsTest {};
INSTANTIATE_TEST_SUITE_P(AllGrids, RedBlackGridTest, kTestGrids);

TEST_P(RedBlackGridTest, StaysBoundedAndKeepsDryCellsZero) {
  RedBlackSolver solver(problem_.basin);
  const State mask = restrict_state(solver, draw_state(grid_, {1, 2}, 1));
  State state = restrict_state(solver, make_initial_state());
  solver.advance_state(state, 0, 4000);
  EXPECT_TRUE(is_within_range(state, {-40, 60}));
  for (size_t index = 0; index < state.size(); ++index) {
    if (mask[index] != 0) continue;
    EXPECT_EQ(state[index], 0) << "index=" << index;
  }
}

// The chain transports differences, so the response to a perturbation decides the convergence.
TEST(RedBlackSolverTest, EachCostlierVariantTransportsPerturbationsBetter) {
  constexpr int64_t kStepCount = 2000;
  const Problem problem = *make_problem({.grid = {64, 64, 8}, .convection = false});
  const Grid& grid = problem.basin.grid;
  Integrator integrator(problem.basin);
  State base(grid.get_cell_count());
  State perturbed(base.size());
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    perturbed[grid.get_state_index(x_index, y_index, level)] =
        std::sin(x_index / 6.0) * std::cos(y_index / 6.0);
  });
  const State fine_base = solve_fine(integrator, base, 0, kStepCount);
  const State fine_perturbed = solve_fine(integrator, perturbed, 0, kStepCount);
  const auto measure = [&](CoarseSolver&& solver) {
    State coarse_base = restrict_state(solver, base);
    State coarse_perturbed = restrict_state(solver, perturbed);
    solver.advance_state(coarse_base, 0, kStepCount);
    const int64_t update_count = solver.advance_state(coarse_perturbed, 0, kStepCount);
    State estimate = restrict_state(solver, fine_base);
    add_difference(estimate, coarse_perturbed, coarse_base);
    const State expected = restrict_state(solver, fine_perturbed);
    const double error_sum =
        std::transform_reduce(estimate.begin(), estimate.end(), expected.begin(), 0.0, std::plus(),
                              [](double left, double right) { return std::abs(left - right); });
    return std::pair(static_cast<double>(update_count) /
                         static_cast<double>(kStepCount * grid.count_wet_cells()),
                     error_sum / static_cast<double>(expected.size()));
  };
  const auto [cheapest_cost, cheapest_error] = measure(RedBlackSolver(problem.basin));
  const auto [merged_cost, merged_error] =
      measure(RedBlackSolver(problem.basin, RedBlackSolver::choose_short_settings({0.1, 0, 0.1})));
  const auto [full_cost, full_error] =
      measure(RedBlackSolver(problem.basin, RedBlackSolver::choose_short_settings({})));
  EXPECT_LT(cheapest_cost, 0.002);
  EXPECT_LT(merged_cost, 0.05);
  EXPECT_LT(full_cost, 0.1);
  EXPECT_LT(cheapest_error, 0.028);  // See journal/bugs/test-2-loosened-tests.md.
  EXPECT_LT(merged_error, cheapest_error);
  EXPECT_LT(full_error, merged_error / 10);
}

TEST(RedBlackSolverTest, LongConvectiveStepsMergeCellsOnlyUnderStrongerDiffusion) {
  const auto merges_cells = [](double diffusion_rate, double convection_step_s) {
    HorizontalRates rates{};
    rates.diffusion = diffusion_rate;
    return RedBlackSolver::choose_short_settings(rates, convection_step_s).merges_cells;
  };
  EXPECT_TRUE(merges_cells(0.1, 600));
  EXPECT_FALSE(merges_cells(0.1, 50000));
  EXPECT_TRUE(merges_cells(0.4, 50000));
}

// The largest error after 391 steps of half a day, from a state that has settled.
double measure_long_step_error_k(bool has_weather) {
  constexpr int64_t kStepCount = 391;
  Problem problem = *make_problem({.grid = {16, 16, 3},
                                   .dx_m = 1e5,
                                   .dt_s = 43200,
                                   .convection = false,
                                   .weather = has_weather});
  problem.basin.forcing.has_seasonal_heating = problem.basin.forcing.has_seasonal_currents = false;
  Integrator integrator(problem.basin);
  State state(problem.basin.grid.get_cell_count());
  problem.write_initial_state(state);
  state = solve_fine(integrator, state, 0, 20 * kStepCount);
  const State expected = solve_fine(integrator, state, 20 * kStepCount, kStepCount);
  RedBlackSolver(problem.basin, RedBlackSolver::choose_short_settings({}))
      .advance_state(state, 20 * kStepCount, kStepCount);
  return compute_distance(state, expected);
}

// The fine steps never see the daily heat flux, which is worth 5 K at the surface.
TEST(RedBlackSolverTest, LongStepDoesNotAliasDailyForcing) {
  EXPECT_LT(measure_long_step_error_k(/*has_weather=*/true), 0.3);
}

TEST(RedBlackSolverTest, LongStepKeepsSteadyState) {
  EXPECT_LT(measure_long_step_error_k(/*has_weather=*/false), 2e-3);
}

}  // namespace
}  // namespace parareal::ocean_heat
