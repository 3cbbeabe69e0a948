#include "ocean_heat/support/poisson_solver.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>

namespace parareal::ocean_heat {
namespace {

using Vector = std::vector<double>;

// The matrix A of a problem, and its modified incomplete Cholesky factorization
// M = (P + L) P^-1 (P + L^T), where L is the strictly lower part of A and P holds the pivots.
class PoissonMatrix {
 public:
  explicit PoissonMatrix(const PoissonProblem& problem)
      : west_(problem.west_conductances),
        south_(problem.south_conductances),
        boundary_(problem.boundary_conductances),
        stride_(problem.column_count),
        cell_count_(std::ssize(west_)) {
    west_.resize(cell_count_ + stride_);
    south_.resize(cell_count_ + stride_);
    boundary_.resize(cell_count_);
    for (int64_t cell = 0; cell < cell_count_; ++cell) {
      diagonal_.push_back(west_[cell] + south_[cell] + get_east(cell) + get_north(cell) +
                          boundary_[cell]);
    }
    remove_null_space();
    compute_pivots();
  }

  void multiply_vector(const Vector& input, Vector& output) const {
    for (int64_t cell = 0; cell < cell_count_; ++cell) {
      output[cell] = diagonal_[cell] * input[cell] - sum_lower_terms(input, cell) -
                     sum_upper_terms(input, cell);
    }
  }

  // output = M^-1 input.
  void apply_preconditioner(const Vector& input, Vector& output) const {
    for (int64_t cell = 0; cell < cell_count_; ++cell) {
      output[cell] = inverse_pivots_[cell] * (input[cell] + sum_lower_terms(output, cell));
    }
    for (int64_t cell = cell_count_ - 1; cell >= 0; --cell) {
      output[cell] += inverse_pivots_[cell] * sum_upper_terms(output, cell);
    }
  }

 private:
  double get_east(int64_t cell) const { return west_[cell + 1]; }
  double get_north(int64_t cell) const { return south_[cell + stride_]; }

  // The neighbour behind a closed face may lie outside the array.
  static double compute_term(double conductance, const Vector& values, int64_t neighbour) {
    return conductance > 0 ? conductance * values[neighbour] : 0.0;
  }
  double sum_lower_terms(const Vector& values, int64_t cell) const {
    return compute_term(south_[cell], values, cell - stride_) +
           compute_term(west_[cell], values, cell - 1);
  }
  double sum_upper_terms(const Vector& values, int64_t cell) const {
    return compute_term(get_north(cell), values, cell + stride_) +
           compute_term(get_east(cell), values, cell + 1);
  }

  // A constant can be added to x on each closed set of connected cells. A larger diagonal entry in
  // one of its cells selects the solution that is 0 there, and makes A positive definite.
  void remove_null_space() {
    std::vector<bool> is_visited(cell_count_);
    std::vector<int64_t> stack;
    const auto visit_cell = [&](int64_t cell, double conductance) {
      if (conductance == 0 || is_visited[cell]) return;
      is_visited[cell] = true;
      stack.push_back(cell);
    };
    for (int64_t root = cell_count_ - 1; root >= 0; --root) {
      if (is_visited[root]) continue;
      bool is_closed = true;
      visit_cell(root, 1);
      while (!stack.empty()) {
        const int64_t cell = stack.back();
        stack.pop_back();
        is_closed = is_closed && boundary_[cell] == 0;
        visit_cell(cell - 1, west_[cell]);
        visit_cell(cell + 1, get_east(cell));
        visit_cell(cell - stride_, south_[cell]);
        visit_cell(cell + stride_, get_north(cell));
      }
      if (is_closed) diagonal_[root] = diagonal_[root] > 0 ? 2 * diagonal_[root] : 1;
    }
  }

  void compute_pivots() {
    // The share of the dropped fill-in that moves to the diagonal. At 1, pivots vanish in bays.
    constexpr double kFillShare = 0.99;
    constexpr double kMinRelativePivot = 1e-3;
    inverse_pivots_.resize(cell_count_);
    for (int64_t cell = 0; cell < cell_count_; ++cell) {
      double pivot = diagonal_[cell];
      if (const double west = west_[cell]; west > 0) {
        pivot -= west * (west + kFillShare * get_north(cell - 1)) * inverse_pivots_[cell - 1];
      }
      if (const double south = south_[cell]; south > 0) {
        const int64_t neighbour = cell - stride_;
        pivot -= south * (south + kFillShare * get_east(neighbour)) * inverse_pivots_[neighbour];
      }
      inverse_pivots_[cell] = 1 / std::max(pivot, kMinRelativePivot * diagonal_[cell]);
    }
  }

  // Padded with one row of zeros.
  Vector west_;
  Vector south_;

  Vector boundary_;
  int64_t stride_;
  int64_t cell_count_;
  Vector diagonal_;
  Vector inverse_pivots_;
};

double compute_dot_product(const Vector& first, const Vector& second) {
  return std::inner_product(first.begin(), first.end(), second.begin(), 0.0);
}

}  // namespace

// Preconditioned conjugate gradients.
Result<Vector> solve_poisson_problem(const PoissonProblem& problem, double residual_tolerance) {
  const PoissonMatrix matrix(problem);
  const size_t cell_count = problem.sources.size();
  const size_t max_iteration_count = 100 + 10 * cell_count;
  Vector solution(cell_count), direction(cell_count), product(cell_count);
  Vector residual = problem.sources;
  double previous_norm = 1;
  for (size_t iteration = 0; iteration < max_iteration_count; ++iteration) {
    const auto is_small = [&](double value) { return std::abs(value) <= residual_tolerance; };
    if (std::ranges::all_of(residual, is_small)) return solution;
    matrix.apply_preconditioner(residual, product);
    const double norm = compute_dot_product(residual, product);
    if (!(norm > 0)) break;
    const double direction_weight = norm / previous_norm;
    previous_norm = norm;
    for (size_t cell = 0; cell < cell_count; ++cell) {
      direction[cell] = product[cell] + direction_weight * direction[cell];
    }
    matrix.multiply_vector(direction, product);
    const double step_length = norm / compute_dot_product(direction, product);
    for (size_t cell = 0; cell < cell_count; ++cell) {
      solution[cell] += step_length * direction[cell];
      residual[cell] -= step_length * product[cell];
    }
  }
  return make_error(ErrorCode::kModelFailure,
                    "the Poisson solver did not reach residual_tolerance={} on {} cells",
                    residual_tolerance, cell_count);
}

}  // namespace parareal::ocean_heat
