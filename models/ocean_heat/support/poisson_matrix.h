// The matrix A of a PoissonProblem, and its modified incomplete Cholesky factorization
// M = (P + L) P^-1 (P + L^T), where L is the strictly lower part of A and P holds the pivots.
#pragma once

#include "ocean_heat/support/poisson_solver.h"

namespace parareal::ocean_heat {

// Both are [row][column]. The other entries of A are the negated conductances.
struct PoissonDiagonals {
  std::vector<double> diagonal;
  std::vector<double> inverse_pivots;
};

PoissonDiagonals factorize_poisson_matrix(const PoissonProblem& problem);

}  // namespace parareal::ocean_heat
