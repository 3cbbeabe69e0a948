#include "ocean_heat/support/poisson_solver.h"

#include <gtest/gtest.h>

#include <random>

#include "common/digest.h"

namespace parareal::ocean_heat {
namespace {

// A quarter of the faces is closed, and the western edge is open for an odd `seed`.
PoissonProblem make_problem(int column_count, int row_count, unsigned seed) {
  std::mt19937 generator(seed);
  const auto draw_fraction = [&] { return static_cast<double>(generator()) / 0x1p32; };
  const std::vector<double> zeros(static_cast<size_t>(column_count) * row_count);
  PoissonProblem problem{column_count, zeros, zeros, zeros, zeros};
  const auto add_face = [&](int cell, int neighbour, std::vector<double>& conductances) {
    if (draw_fraction() < 0.25) return;
    conductances[cell] = 1 + draw_fraction();
    const double transport = draw_fraction() - 0.5;
    problem.sources[cell] += transport;
    problem.sources[neighbour] -= transport;
  };
  for (int cell = 0; cell < std::ssize(zeros); ++cell) {
    if (cell % column_count == 0) problem.boundary_conductances[cell] = seed % 2;
    if (cell % column_count > 0) add_face(cell, cell - 1, problem.west_conductances);
    if (cell >= column_count) add_face(cell, cell - column_count, problem.south_conductances);
  }
  return problem;
}

// The digest is that of the scalar solver of format 4, whose bits stored runs have.
TEST(PoissonSolverTest, EveryInstructionSetGivesTheBitsOfTheScalarSolver) {
  for (const int lane_count : {2, 4, 8}) {
    DigestBuilder builder;
    unsigned seed = 0;
    for (const int column_count : {1, 2, 15, 16, 17, 45}) {
      for (const int row_count : {1, 3, 16, 17, 50}) {
        const Result<std::vector<double>> solution =
            solve_poisson_problem(make_problem(column_count, row_count, ++seed), 1e-10, lane_count);
        ASSERT_TRUE(solution);
        builder.append(std::as_bytes(std::span(*solution)));
      }
    }
    EXPECT_EQ(format_hex(builder.finish()),
              "55cd4b266e54620a8da26d81f89f3e31678ee082bc48e42264986c1d7b10a43a");
  }
}

}  // namespace
}  // namespace parareal::ocean_heat
