#include "ocean_heat/coarse/red_black_solver.h"

#include <gtest/gtest.h>

#include <numeric>

#include "ocean_heat/coarse/coarsened_solver.h"
#include "ocean_heat/test_problems.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::ocean_heat {
namespace {

State restrict_state(CoarseSolver& solver, const State& state) {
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
TEST(RedBlackSolverTest, IsCheaperThanCoarsenedSolverAndTransportsPerturbationsBetter) {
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
    return std::pair(update_count, error_sum);
  };
  const auto [update_count, error_sum] = measure(RedBlackSolver(problem.basin));
  const auto [coarsened_update_count, coarsened_error_sum] = measure(CoarsenedSolver(integrator));
  EXPECT_LT(update_count, coarsened_update_count / 5);
  EXPECT_LT(error_sum, coarsened_error_sum);
}

}  // namespace
}  // namespace parareal::ocean_heat
