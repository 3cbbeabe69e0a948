#include "ocean_heat/support/poisson_matrix.h"

#include <algorithm>
#include <cstdint>

namespace parareal::ocean_heat {
namespace {

using Vector = std::vector<double>;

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
    diagonal_.reserve(cell_count_);
    for (int64_t cell = 0; cell < cell_count_; ++cell) {
      diagonal_.push_back(west_[cell] + south_[cell] + get_east(cell) + get_north(cell) +
                          boundary_[cell]);
    }
    remove_null_space();
    compute_pivots();
  }

  PoissonDiagonals release_diagonals() {
    return {std::move(diagonal_), std::move(inverse_pivots_)};
  }

 private:
  double get_east(int64_t cell) const { return west_[cell + 1]; }
  double get_north(int64_t cell) const { return south_[cell + stride_]; }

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

PoissonDiagonals factorize_poisson_matrix(const PoissonProblem& problem) {
  return PoissonMatrix(problem).release_diagonals();
}

}  // namespace parareal::ocean_heat
