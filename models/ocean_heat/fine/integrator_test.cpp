#include "ocean_heat/fine/integrator.h"

#include <gtest/gtest.h>

#include "ocean_heat/test_problems.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::ocean_heat {
namespace {

using IntegratorTest = AllGridsTest;
INSTANTIATE_TEST_SUITE_P(Grids, IntegratorTest, kTestGrids);

TEST_P(IntegratorTest, SplitSolveEqualsUnsplitSolveBitwise) {
  const State start = draw_state(grid_, {0, 25}, 1);
  const State expected = solve_fine(integrator_, start, 1000, 37);
  for (const int64_t part_step_count : {1, 3, 8, 20}) {
    State state = start;
    for (int64_t offset = 0; offset < 37; offset += part_step_count) {
      state = solve_fine(integrator_, state, 1000 + offset, std::min(part_step_count, 37 - offset));
    }
    EXPECT_EQ(get_bits(state), get_bits(expected)) << part_step_count;
  }
}

TEST_P(IntegratorTest, EveryInstructionSetGivesTheSameBits) {
  const auto solve_both = [&](const Kernels& kernels) {
    Integrator integrator(problem_.basin, kernels);
    State state = draw_state(grid_, {0, 25}, 2);
    Gang gang(grid_);
    integrator.advance_fine(gang, state, 5, 20);
    const int64_t update_count = integrator.advance_imex(gang, state, 25, 200);
    const ExchangeRates rates = integrator.get_exchange_rates();
    return std::tuple(get_bits(state), update_count, rates.horizontal, rates.linear, rates.total);
  };
  const auto expected = solve_both(get_fastest_kernels());
  for (const Kernels* kernels : list_supported_kernels()) {
    EXPECT_EQ(solve_both(*kernels), expected) << kernels->instruction_set;
  }
}

TEST_P(IntegratorTest, BothSolversAreMonotoneAndNonExpansive) {
  const State lower = draw_state(grid_, {0, 25}, 3);
  State upper = draw_state(grid_, {0, 0.5}, 4);
  for (size_t index = 0; index < upper.size(); ++index) upper[index] += lower[index];
  for (const auto solve : {solve_fine, solve_imex}) {
    for (const int64_t step_count : {1, 50}) {
      const State lower_output = solve(integrator_, lower, 39000, step_count);
      const State upper_output = solve(integrator_, upper, 39000, step_count);
      for (size_t index = 0; index < lower.size(); ++index) {
        ASSERT_GE(upper_output[index], lower_output[index] - 1e-11);
      }
      EXPECT_LE(compute_distance(upper_output, lower_output),
                compute_distance(upper, lower) + 1e-11);
    }
  }
}

TEST_P(IntegratorTest, LandValuesAndEarlierNonFiniteSolvesHaveNoEffect) {
  const State start = make_initial_state();
  const State expected = solve_fine(integrator_, start, 0, 9);
  const State non_finite(start.size(), std::nan(""));
  solve_fine(integrator_, non_finite, 0, 9);
  solve_imex(integrator_, non_finite, 0, 90);
  State start_with_land = non_finite;
  grid_.visit_wet_cells([&](int x_index, int y_index, int level) {
    const int64_t index = grid_.get_state_index(x_index, y_index, level);
    start_with_land[index] = start[index];
  });
  EXPECT_EQ(get_bits(solve_fine(integrator_, start_with_land, 0, 9)), get_bits(expected));
}

TEST(ImexTest, ApproximatesTheReferenceCaseAtItsNominalCost) {
  const Problem problem = *make_problem({.grid = {64, 64, 16}});
  Integrator integrator(problem.basin);
  State state(problem.basin.grid.get_cell_count());
  problem.write_initial_state(state);
  state = solve_fine(integrator, state, 0, 5000);
  const State expected = solve_fine(integrator, state, 5000, 391);
  Gang gang(problem.basin.grid);
  EXPECT_EQ(integrator.advance_imex(gang, state, 5000, 391),
            34 * problem.basin.grid.count_wet_cells());
  EXPECT_LT(compute_distance(state, expected), 3e-3);
}

TEST(ImexTest, NeverTakesMoreStepsThanFineSolver) {
  const Problem problem =
      *make_problem({.grid = {8, 8, 1}, .horizontal_diffusivity_m2_s = 1e9, .convection = false});
  Integrator integrator(problem.basin);
  Gang gang(problem.basin.grid);
  State state(problem.basin.grid.get_cell_count());
  EXPECT_EQ(integrator.advance_imex(gang, state, 0, 5), 5 * problem.basin.grid.count_wet_cells());
}

TEST(ImexTest, ChargesEveryNewtonIteration) {
  const Problem problem = *make_problem({.grid = {16, 16, 8}});
  Integrator integrator(problem.basin);
  Gang gang(problem.basin.grid);
  State state = draw_state(problem.basin.grid, {0, 25}, 5);
  EXPECT_GT(integrator.advance_imex(gang, state, 0, 8), problem.basin.grid.count_wet_cells());
}

}  // namespace
}  // namespace parareal::ocean_heat
