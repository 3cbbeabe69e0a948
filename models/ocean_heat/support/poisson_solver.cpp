#include "ocean_heat/support/poisson_solver.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <numeric>

namespace parareal::ocean_heat {
namespace {

using Vector = std::vector<double>;

// A value for each cell, and a row of zeros before and after them.
class PaddedVector {
 public:
  explicit PaddedVector(const PoissonProblem& problem)
      : offset_(problem.column_count), values_(problem.sources.size() + 2 * offset_) {}

  double operator[](int64_t cell) const { return values_[offset_ + cell]; }
  double& operator[](int64_t cell) { return values_[offset_ + cell]; }

 private:
  int64_t offset_;
  Vector values_;
};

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

  // output = A input. Returns the dot product of both.
  double multiply_vector(const PaddedVector& input, PaddedVector& output) const {
    double dot_product = 0;
    for (int64_t cell = 0; cell < cell_count_; ++cell) {
      output[cell] = diagonal_[cell] * input[cell] - sum_lower_terms(input, cell) -
                     sum_upper_terms(input, cell);
      dot_product += input[cell] * output[cell];
    }
    return dot_product;
  }

  // output = M^-1 input. Returns the dot product of both.
  double apply_preconditioner(const Vector& input, PaddedVector& output) const {
    visit_wavefronts([&](int64_t cell) {
      output[cell] = inverse_pivots_[cell] * (input[cell] + sum_lower_terms(output, cell));
    });
    visit_wavefronts([&](int64_t index) {
      const int64_t cell = cell_count_ - 1 - index;
      output[cell] += inverse_pivots_[cell] * sum_upper_terms(output, cell);
    });
    return std::inner_product(input.begin(), input.end(), &output[0], 0.0);
  }

 private:
  double get_east(int64_t cell) const { return west_[cell + 1]; }
  double get_north(int64_t cell) const { return south_[cell + stride_]; }

  double sum_lower_terms(const PaddedVector& values, int64_t cell) const {
    return south_[cell] * values[cell - stride_] + west_[cell] * values[cell - 1];
  }
  double sum_upper_terms(const PaddedVector& values, int64_t cell) const {
    return get_north(cell) * values[cell + stride_] + get_east(cell) * values[cell + 1];
  }

  // Visits each cell after its western and southern neighbours. Along a row, each would wait for
  // the last one's result, whereas the cells on a diagonal of a band of rows are independent.
  void visit_wavefronts(const auto& visit) const {
    constexpr int64_t kBandRowCount = 8;
    int64_t band = 0;
    for (; band + kBandRowCount * stride_ <= cell_count_; band += kBandRowCount * stride_) {
      for (int64_t diagonal = 0; diagonal < stride_ + kBandRowCount - 1; ++diagonal) {
        const int64_t end_row = std::min(diagonal + 1, kBandRowCount);
        for (int64_t row = std::max<int64_t>(diagonal + 1 - stride_, 0); row < end_row; ++row) {
          visit(band + row * (stride_ - 1) + diagonal);
        }
      }
    }
    for (int64_t cell = band; cell < cell_count_; ++cell) visit(cell);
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

}  // namespace

// Preconditioned conjugate gradients.
Result<Vector> solve_poisson_problem(const PoissonProblem& problem, double residual_tolerance) {
  const PoissonMatrix matrix(problem);
  const int64_t cell_count = std::ssize(problem.sources);
  const int64_t max_iteration_count = 100 + 10 * cell_count;
  Vector solution(cell_count);
  PaddedVector direction(problem), product(problem);
  Vector residual = problem.sources;
  double previous_norm = 1;
  for (int64_t iteration = 0; iteration < max_iteration_count; ++iteration) {
    const auto is_small = [&](double value) { return std::abs(value) <= residual_tolerance; };
    if (std::ranges::all_of(residual, is_small)) return solution;
    const double norm = matrix.apply_preconditioner(residual, product);
    if (!(norm > 0)) break;
    const double direction_weight = norm / previous_norm;
    previous_norm = norm;
    for (int64_t cell = 0; cell < cell_count; ++cell) {
      direction[cell] = product[cell] + direction_weight * direction[cell];
    }
    const double step_length = norm / matrix.multiply_vector(direction, product);
    for (int64_t cell = 0; cell < cell_count; ++cell) {
      solution[cell] += step_length * direction[cell];
      residual[cell] -= step_length * product[cell];
    }
  }
  return make_error(ErrorCode::kModelFailure,
                    "the Poisson solver did not reach residual_tolerance={} on {} cells",
                    residual_tolerance, cell_count);
}

}  // namespace parareal::ocean_heat
