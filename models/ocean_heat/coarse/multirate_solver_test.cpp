#include "ocean_heat/coarse/multirate_solver.h"

#include <gtest/gtest.h>

#include "ocean_heat/coarse/algebra_cost.h"
#include "ocean_heat/test_problems.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::ocean_heat {
namespace {

constexpr int64_t kSliceStepCount = 391;
// After the short steps at the start of a run, in the first autumn.
constexpr int64_t kAutumnStepIndex = 30000;

State solve_multirate(const Integrator& integrator, const MultirateSettings& settings, State state,
                      int64_t first_step_index, int64_t step_count = kSliceStepCount) {
  MultirateSolver(integrator, settings).advance_state(state, first_step_index, step_count);
  return state;
}

class MultirateGridsTest : public AllGridsTest {
 protected:
  const MultirateSettings chain_settings_ = get_chain_settings(problem_.basin);
  const MultirateSettings middle_settings_ = get_middle_settings(problem_.basin, 1e-3);
};

INSTANTIATE_TEST_SUITE_P(Grids, MultirateGridsTest, kTestGrids);

TEST_P(MultirateGridsTest, InstructionSetsGiveEqualBitsAndCosts) {
  const State start = solve_fine(integrator_, make_initial_state(), kAutumnStepIndex, 100);
  for (const MultirateSettings& settings : {chain_settings_, middle_settings_}) {
    State expected = start;
    const int64_t expected_count =
        MultirateSolver(integrator_, settings).advance_state(expected, kAutumnStepIndex, 150);
    for (const Kernels* kernels : list_supported_kernels()) {
      const Integrator integrator(problem_.basin, *kernels);
      State state = start;
      EXPECT_EQ(MultirateSolver(integrator, settings).advance_state(state, kAutumnStepIndex, 150),
                expected_count);
      EXPECT_EQ(get_bits(state), get_bits(expected)) << kernels->instruction_set;
    }
  }
}

TEST_P(MultirateGridsTest, StepsOfOneFineStepReproduceFineSolver) {
  const StepLimits limits = {problem_.basin.step_duration_s, 1, 1};
  const State start = draw_state(grid_, {0, 20}, 1);
  EXPECT_LT(compute_distance(solve_multirate(integrator_, {"", limits, limits, 0}, start, 77, 40),
                             solve_fine(integrator_, start, 77, 40)),
            1e-12);
}

// Counts the cells that the kernels visit, independently of the solver. Noise repeats macro steps.
TEST_P(MultirateGridsTest, CostCoversEveryKernelCallAndItsAlgebra) {
  static int64_t visited_cell_count = 0;
  Kernels kernels = get_fastest_kernels();
  static const auto count_cells = [](const Stencil& stencil, RowSpan span, int first_level,
                                     int level_count) {
    for (int x_index = span.x_begin; x_index < span.x_end; ++x_index) {
      const double count =
          stencil.level_counts[stencil.layout.get_column_index(x_index, span.y_index)];
      visited_cell_count += std::clamp(static_cast<int>(count) - first_level, 0, level_count);
    }
  };
  kernels.run_multistep_step = [](const BasinView& basin, const Step& step,
                                  const MultistepStep& multistep, RowSpan span,
                                  const void* address) {
    count_cells(basin.stencil, span, 0, kMaxLevelCount);
    return get_fastest_kernels().run_multistep_step(basin, step, multistep, span, address);
  };
  kernels.run_level_stage = [](const LevelView& view, const LevelStage& stage, RowSpan span) {
    count_cells(*view.stencil, span, view.level, 1);
    return get_fastest_kernels().run_level_stage(view, stage, span);
  };
  const Integrator integrator(problem_.basin, kernels);
  for (const MultirateSettings& settings : {chain_settings_, middle_settings_}) {
    for (State state : {make_initial_state(), draw_state(grid_, {10, 11}, 3)}) {
      visited_cell_count = 0;
      const int64_t cost =
          MultirateSolver(integrator, settings).advance_state(state, kAutumnStepIndex, 150);
      EXPECT_GE(cost, visited_cell_count + compute_algebra_cost(3, visited_cell_count));
    }
  }
}

// Noise excites every mode, and convection at every depth. An unstable mode would outgrow it.
TEST_P(MultirateGridsTest, IsStableOnNoise) {
  constexpr int64_t kStepCount = 2000;
  const State start = draw_state(grid_, {10, 11}, 2);
  const State expected = solve_fine(integrator_, start, kAutumnStepIndex, kStepCount);
  for (const MultirateSettings& settings : {chain_settings_, middle_settings_}) {
    const State state = solve_multirate(integrator_, settings, start, kAutumnStepIndex, kStepCount);
    EXPECT_LT(compute_distance(state, expected), 0.05);
  }
}

struct Physics {
  double diffusivity_m2_s;
  double current_m_s;
  bool has_weather;
};

class MultirateAccuracyTest : public testing::TestWithParam<Physics> {
 protected:
  MultirateAccuracyTest() {
    problem_.write_initial_state(start_);
    start_ = solve_fine(integrator_, start_, 0, kAutumnStepIndex);
  }

  double compute_defect(const MultirateSettings& settings, const State& start) {
    return compute_distance(solve_multirate(integrator_, settings, start, kAutumnStepIndex),
                            solve_fine(integrator_, start, kAutumnStepIndex, kSliceStepCount));
  }

  double compute_relative_cost(const MultirateSettings& settings) {
    State state = start_;
    const int64_t update_count = MultirateSolver(integrator_, settings)
                                     .advance_state(state, kAutumnStepIndex, kSliceStepCount);
    return static_cast<double>(update_count) /
           static_cast<double>(kSliceStepCount * problem_.basin.grid.count_wet_cells());
  }

  const Problem problem_ =
      *make_problem({.grid = {24, 24, 16},
                     .peak_current_m_s = GetParam().current_m_s,
                     .horizontal_diffusivity_m2_s = GetParam().diffusivity_m2_s,
                     .weather = GetParam().has_weather});
  Integrator integrator_{problem_.basin};
  State start_ = State(problem_.basin.grid.get_cell_count());
  const MultirateSettings chain_settings_ = get_chain_settings(problem_.basin);
  const MultirateSettings middle_settings_ = get_middle_settings(problem_.basin, 1e-3);
};

INSTANTIATE_TEST_SUITE_P(Cases, MultirateAccuracyTest,
                         testing::Values(Physics{50, 0.5, false}, Physics{50, 0.5, true},
                                         Physics{1000, 0.1, false}, Physics{1000, 0.1, true}));

TEST_P(MultirateAccuracyTest, ChainSolverIsCheaperAndMoreAccurateThanImex) {
  const double imex_defect =
      compute_distance(solve_imex(integrator_, start_, kAutumnStepIndex, kSliceStepCount),
                       solve_fine(integrator_, start_, kAutumnStepIndex, kSliceStepCount));
  EXPECT_LT(compute_defect(chain_settings_, start_), imex_defect / 5);
  EXPECT_LT(compute_relative_cost(chain_settings_), 0.11);
}

TEST_P(MultirateAccuracyTest, MiddleSolverIsWithinShareOfTolerance) {
  EXPECT_LT(compute_defect(middle_settings_, start_), 1e-3 / 512);
  EXPECT_LT(compute_relative_cost(middle_settings_), GetParam().has_weather ? 0.45 : 0.2);
}

// Every level is only just stable, so cooling erodes several of them within the slice.
TEST_P(MultirateAccuracyTest, MixedLayerFollowsDeepeningConvection) {
  const Grid& grid = problem_.basin.grid;
  State start(start_.size());
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    start[grid.get_state_index(x_index, y_index, level)] = 25 - 1e-3 * level;
  });
  EXPECT_LT(compute_defect(middle_settings_, start), 1e-4);
}

}  // namespace
}  // namespace parareal::ocean_heat
