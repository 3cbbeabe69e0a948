// Closed-form solutions and the heat budget.
#include <gtest/gtest.h>

#include <numbers>

#include "ocean_heat/problem/generated_fields.h"
#include "ocean_heat/test_problems.h"
#include "scheme/problem/state_algebra.h"

namespace parareal::ocean_heat {
namespace {

constexpr double kCellSizeM = 1000;
constexpr double kThicknessM = 10;
constexpr double kStepDurationS = 100;
constexpr double kTarget = 20;

// A flat box at rest, with a constant restoring target.
Basin make_box(int nx, int ny, int nz, const Mixing& mixing) {
  const Grid grid = make_planar_grid(nx, ny, kCellSizeM, generate_depth_axis(nz, nz * kThicknessM));
  const Forcing forcing =
      make_forcing(grid, SurfaceRecords(make_column_field(grid, [](int, int) { return kTarget; })));
  return {grid, mixing, FaceVelocities(grid), forcing, kStepDurationS};
}

template <typename Function>
State make_state(const Grid& grid, const Function& get_value) {
  State state(grid.get_cell_count());
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    state[grid.get_state_index(x_index, y_index, level)] = get_value(x_index, y_index, level);
  });
  return state;
}

// The slowest eigenvector of the second difference between insulating walls, and its eigenvalue.
double evaluate_mode(int index, int count) {
  return std::cos(std::numbers::pi * (index + 0.5) / count);
}
double compute_eigenvalue(int count) { return 2 - 2 * std::cos(std::numbers::pi / count); }

double compute_heat_content(const Grid& grid, const State& state) {
  long double sum = 0;
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    sum += grid.get_area_m2(x_index, y_index) * grid.z.get_width(level) *
           state[grid.get_state_index(x_index, y_index, level)];
  });
  return static_cast<double>(sum);
}

TEST(PhysicsTest, CosineModeDecaysAtItsEigenvalue) {
  const Basin basin =
      make_box(11, 7, 5, {.horizontal_diffusivity_m2_s = 100, .background_diffusivity_m2_s = 0.01});
  const auto make_mode = [&](double amplitude) {
    return make_state(basin.grid, [&](int x_index, int y_index, int level) {
      return amplitude * evaluate_mode(x_index, 11) * evaluate_mode(y_index, 7) *
             evaluate_mode(level, 5);
    });
  };
  // Both diffusion numbers are 0.01.
  const double horizontal = 0.01 * (compute_eigenvalue(11) + compute_eigenvalue(7));
  const double vertical = 0.01 * compute_eigenvalue(5);
  Integrator integrator(basin);
  EXPECT_LT(compute_distance(solve_fine(integrator, make_mode(1), 0, 240),
                             make_mode(std::pow(1 - horizontal - vertical, 240))),
            1e-14);
  // The horizontal coefficient sum of 0.04 gives 10 IMEX steps of 24 fine steps.
  EXPECT_LT(compute_distance(solve_imex(integrator, make_mode(1), 0, 240),
                             make_mode(std::pow((1 - 24 * horizontal) / (1 + 24 * vertical), 10))),
            1e-14);
}

TEST(PhysicsTest, SurfaceRelaxesGeometricallyToItsTarget) {
  const Basin basin = make_box(3, 2, 1, {.piston_velocity_m_s = 1e-3});
  Integrator integrator(basin);
  const State expected(6, kTarget - 15 * std::pow(0.99, 100));
  EXPECT_LT(compute_distance(solve_fine(integrator, State(6, 5), 0, 100), expected), 1e-13);
}

TEST(PhysicsTest, UpwindAdvectionSpreadsAPulseBinomially) {
  for (const bool is_eastward : {true, false}) {
    Basin basin = is_eastward ? make_box(20, 1, 1, {}) : make_box(1, 20, 1, {});
    for (int index = 1; index < 20; ++index) {
      const BlockLayout& layout = basin.stencil.layout;
      // A Courant number of 1/2: eastward in one case, southward in the other.
      if (is_eastward) basin.velocities.eastward[layout.get_cell_index(index, 0, 0)] = 5;
      if (!is_eastward) basin.velocities.northward[layout.get_cell_index(0, index, 0)] = -5;
    }
    State pulse(20), expected(20);
    pulse[9] = 16;
    std::ranges::copy(State{1, 4, 6, 4, 1}, expected.begin() + (is_eastward ? 9 : 5));
    Integrator integrator(basin);
    EXPECT_LT(compute_distance(solve_fine(integrator, pulse, 0, 4), expected), 1e-14);
  }
}

TEST(PhysicsTest, ConvectionMixesOnlyUnstableColumns) {
  const Basin basin = make_box(2, 1, 2, {.convective_diffusivity_m2_s = 0.05});
  Integrator integrator(basin);
  const State start = {11, 9, 9, 11};
  const double fine = std::pow(1 - 2 * 0.05, 10);
  EXPECT_LT(
      compute_distance(solve_fine(integrator, start, 0, 10), State{11, 10 - fine, 9, 10 + fine}),
      1e-14);
  const double imex = 1 / (1 + 2 * 0.05 * 10);
  EXPECT_LT(
      compute_distance(solve_imex(integrator, start, 0, 10), State{11, 10 - imex, 9, 10 + imex}),
      1e-14);
}

TEST(PhysicsTest, HeatContentChangesByTheSurfaceFlux) {
  const Problem problem = *make_problem({.grid = {24, 20, 8}, .weather = true, .seed = 7});
  const Grid& grid = problem.basin.grid;
  Integrator integrator(problem.basin);
  State state = draw_state(grid, {0, 25}, 1);
  double expected = compute_heat_content(grid, state);
  for (int64_t step_index = 30000; step_index < 30200; ++step_index) {
    // The forcing as docs/internals/ocean-heat.md states it.
    constexpr double kTurn = 2 * std::numbers::pi;
    const double days = static_cast<double>(step_index) * 600 / 86400;
    const double flux_w_m2 = 80 * std::sin(kTurn * days / 365 + 0.5) + 200 * std::sin(kTurn * days);
    grid.visit_wet_cells([&](int x_index, int y_index, int level) {
      if (level > 0) return;
      const double x_m = 5000 * (x_index + 0.5);
      const double y_m = 5000 * (y_index + 0.5);
      double air = 16 - 1e-5 * (y_m - 50000) + 6 * std::sin(kTurn * days / 365);
      for (int mode = 0; const double period_days : {3.1, 5.3, 8.9, 14.7}) {
        air += std::cos(kTurn * days / period_days + mode++ - kTurn * (x_m + y_m / 2) / 1e6);
      }
      const double difference = air - state[grid.get_state_index(x_index, y_index, 0)];
      expected += 600.0 * 5000 * 5000 * (10 / (11.574 * 86400) * difference + flux_w_m2 / 4.1e6);
    });
    state = solve_fine(integrator, state, step_index, 1);
  }
  EXPECT_NEAR(compute_heat_content(grid, state) / expected, 1, 1e-13);
}

TEST(PhysicsTest, DiffusionConservesHeatOnTheSphere) {
  const Basin rough = make_rough_problem().basin;
  Mixing mixing = rough.mixing;
  mixing.piston_velocity_m_s = 0;
  const Basin basin(rough.grid, mixing, FaceVelocities(rough.grid),
                    make_forcing(rough.grid, rough.forcing.target_records), rough.step_duration_s);
  Integrator integrator(basin);
  const State start = draw_state(basin.grid, {0, 25}, 2);
  for (const auto solve : {solve_fine, solve_imex}) {
    EXPECT_NEAR(compute_heat_content(basin.grid, solve(integrator, start, 0, 500)) /
                    compute_heat_content(basin.grid, start),
                1, 1e-13);
  }
}

}  // namespace
}  // namespace parareal::ocean_heat
