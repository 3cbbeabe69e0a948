// Preconditioned conjugate gradients, in a layout in which the triangular solves are vectorized.
//
// A cell of such a solve depends on its western and southern neighbours, so the cells on a diagonal
// are independent. A *front* holds one diagonal of a band of kBandRowCount rows: lane r of front t
// is the cell of row band * kBandRowCount + r with t = band * width + column + r. Sums over cells
// keep the order [row][column], on which the bits of stored runs' currents depend.
#include "ocean_heat/support/poisson_solver.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <span>
#include <utility>

#include "ocean_heat/support/field_arena.h"
#include "ocean_heat/support/poisson_matrix.h"

// No vector crosses a call: every function that has one is inlined into one with its instruction
// set.
#pragma GCC diagnostic ignored "-Wpsabi"

namespace parareal::ocean_heat {
namespace {

constexpr int64_t kBandRowCount = 16;

using FrontArray = std::span<double>;  // 0 wherever the grid has no cell.

struct FrontLayout {
  explicit FrontLayout(const PoissonProblem& problem)
      : column_count(problem.column_count),
        row_count(std::ssize(problem.sources) / column_count),
        width(std::max(column_count, kBandRowCount)),
        band_offset((width - kBandRowCount + 1) * kBandRowCount),
        end_index(get_row_index(row_count - 1) / kBandRowCount * kBandRowCount +
                  column_count * kBandRowCount) {}

  int64_t get_begin_index() const { return band_offset; }
  // Of the row's first cell. Each further column adds kBandRowCount.
  int64_t get_row_index(int64_t row) const {
    const int64_t lane = row % kBandRowCount;
    return get_begin_index() + (row / kBandRowCount * width + lane) * kBandRowCount + lane;
  }

  // Calls visit(index in [row][column], index in a FrontArray) in the order of the former.
  [[gnu::always_inline]] void visit_cells(const auto& visit) const {
    for (int64_t row = 0; row < row_count; ++row) {
      const int64_t row_index = get_row_index(row);
#pragma GCC unroll 4
      for (int64_t column = 0; column < column_count; ++column)
        visit(row * column_count + column, row_index + column * kBandRowCount);
    }
  }

  size_t count_values() const { return end_index + band_offset; }

  FrontArray make_array(FieldArena& arena, std::span<const double> values = {}) const {
    const FrontArray array(arena.allocate_values<double>(count_values()), count_values());
    std::ranges::fill(array, 0.0);
    if (!values.empty())
      visit_cells([&](int64_t cell, int64_t index) { array[index] = values[cell]; });
    return array;
  }

  double compute_dot_product(FrontArray first, FrontArray second) const {
    double sum = 0;
    visit_cells([&](int64_t, int64_t index) { sum += first[index] * second[index]; });
    return sum;
  }

  int64_t column_count;
  int64_t row_count;
  int64_t width;
  // From the front of a cell in a band's last row to that of its northern neighbour.
  int64_t band_offset;
  int64_t end_index;
};

struct Iteration {
  Iteration(const PoissonProblem& problem, const PoissonDiagonals& matrix)
      : layout(problem),
        west(layout.make_array(arena, problem.west_conductances)),
        south(layout.make_array(arena, problem.south_conductances)),
        diagonal(layout.make_array(arena, matrix.diagonal)),
        inverse_pivots(layout.make_array(arena, matrix.inverse_pivots)),
        residual(layout.make_array(arena, problem.sources)) {}

  static constexpr size_t kArrayCount = 8;

  const FrontLayout layout;
  FieldArena arena{kArrayCount * layout.count_values() * sizeof(double)};
  FrontArray west, south, diagonal, inverse_pivots, residual;
  FrontArray solution = layout.make_array(arena);
  FrontArray direction = layout.make_array(arena);
  FrontArray product = layout.make_array(arena);  // A direction, or M^-1 residual.
};

template <typename Vector, int... kLanes>
class Passes {
 public:
  explicit Passes(Iteration& state)
      : begin_(state.layout.get_begin_index() / kLaneCount),
        end_(state.layout.end_index / kLaneCount),
        band_offset_(state.layout.band_offset / kLaneCount),
        west_(get_vectors(state.west)),
        south_(get_vectors(state.south)),
        diagonal_(get_vectors(state.diagonal)),
        inverse_pivots_(get_vectors(state.inverse_pivots)),
        residual_(get_vectors(state.residual)),
        solution_(get_vectors(state.solution)),
        direction_(get_vectors(state.direction)),
        product_(get_vectors(state.product)) {}

  // residual -= step_length * product, and then product = (P + L)^-1 residual.
  [[gnu::always_inline]] void solve_lower_triangle(double step_length) const {
    for (int64_t front = begin_; front < end_; front += kVectorCount) {
#pragma GCC unroll 8
      for (int64_t part = 0; part < kVectorCount; ++part) {
        const int64_t index = front + part;
        const Vector residual = residual_[index] -= step_length * product_[index];
        product_[index] =
            inverse_pivots_[index] * (residual + sum_lower_terms(product_, index, part));
      }
    }
  }

  // product = (P + L^T)^-1 P product.
  [[gnu::always_inline]] void solve_upper_triangle() const {
    for (int64_t front = end_ - kVectorCount; front >= begin_; front -= kVectorCount) {
#pragma GCC unroll 8
      for (int64_t part = 0; part < kVectorCount; ++part) {
        const int64_t index = front + part;
        product_[index] += inverse_pivots_[index] * sum_upper_terms(product_, index, part);
      }
    }
  }

  [[gnu::always_inline]] void advance_direction(double step_length, double direction_weight) const {
    for (int64_t index = begin_; index < end_; ++index) {
      solution_[index] += step_length * direction_[index];
      direction_[index] = product_[index] + direction_weight * direction_[index];
    }
  }

  // product = A direction.
  [[gnu::always_inline]] void multiply_direction() const {
    for (int64_t front = end_ - kVectorCount; front >= begin_; front -= kVectorCount) {
#pragma GCC unroll 8
      for (int64_t part = 0; part < kVectorCount; ++part) {
        const int64_t index = front + part;
        product_[index] = diagonal_[index] * direction_[index] -
                          sum_lower_terms(direction_, index, part) -
                          sum_upper_terms(direction_, index, part);
      }
    }
  }

 private:
  static constexpr int64_t kLaneCount = sizeof...(kLanes);
  static constexpr int64_t kVectorCount = kBandRowCount / kLaneCount;  // The parts of a front.

  static Vector* get_vectors(FrontArray array) { return reinterpret_cast<Vector*>(array.data()); }

  [[gnu::always_inline]] Vector sum_lower_terms(const Vector* values, int64_t index,
                                                int64_t part) const {
    const int64_t west_index = index - kVectorCount;
    const int64_t below_index = (part == 0 ? index + kVectorCount - band_offset_ : west_index) - 1;
    const Vector south_values = __builtin_shufflevector(values[below_index], values[west_index],
                                                        (kLanes + kLaneCount - 1)...);
    return south_[index] * south_values + west_[index] * values[west_index];
  }

  [[gnu::always_inline]] Vector sum_upper_terms(const Vector* values, int64_t index,
                                                int64_t part) const {
    const int64_t east_index = index + kVectorCount;
    const int64_t above_index =
        (part == kVectorCount - 1 ? index - kVectorCount + band_offset_ : east_index) + 1;
    const Vector north_terms =
        __builtin_shufflevector(south_[east_index] * values[east_index],
                                south_[above_index] * values[above_index], (kLanes + 1)...);
    return north_terms + west_[east_index] * values[east_index];
  }

  // In vectors.
  const int64_t begin_, end_, band_offset_;
  Vector *west_, *south_, *diagonal_, *inverse_pivots_;
  Vector *residual_, *solution_, *direction_, *product_;
};

// Returns whether it has converged.
template <typename Vector, int... kLanes>
[[gnu::always_inline]] inline bool run_iterations(Iteration& state, double residual_tolerance) {
  const Passes<Vector, kLanes...> passes(state);
  const FrontLayout& layout = state.layout;
  const int64_t max_iteration_count = 100 + 10 * layout.row_count * layout.column_count;
  const auto is_small = [&](double value) { return std::abs(value) <= residual_tolerance; };
  double previous_norm = 1;
  double step_length = 0;
  for (int64_t iteration = 0; iteration < max_iteration_count; ++iteration) {
    passes.solve_lower_triangle(step_length);
    if (std::ranges::all_of(state.residual.subspan(layout.get_begin_index()), is_small)) {
      passes.advance_direction(step_length, /*direction_weight=*/0);
      return true;
    }
    passes.solve_upper_triangle();
    const double norm = layout.compute_dot_product(state.residual, state.product);
    if (!(norm > 0)) break;
    passes.advance_direction(step_length, norm / std::exchange(previous_norm, norm));
    passes.multiply_direction();
    step_length = norm / layout.compute_dot_product(state.direction, state.product);
  }
  return false;
}

using Vector2 [[gnu::vector_size(16)]] = double;
using Vector4 [[gnu::vector_size(32)]] = double;
using Vector8 [[gnu::vector_size(64)]] = double;

[[gnu::target("avx2")]] bool run_avx2_iterations(Iteration& state, double tolerance) {
  return run_iterations<Vector4, 0, 1, 2, 3>(state, tolerance);
}

[[gnu::target("avx512f")]] bool run_avx512_iterations(Iteration& state, double tolerance) {
  return run_iterations<Vector8, 0, 1, 2, 3, 4, 5, 6, 7>(state, tolerance);
}

bool run_fastest_iterations(Iteration& state, double tolerance, int max_lane_count) {
  if (max_lane_count >= 8 && __builtin_cpu_supports("avx512f"))
    return run_avx512_iterations(state, tolerance);
  if (max_lane_count >= 4 && __builtin_cpu_supports("avx2"))
    return run_avx2_iterations(state, tolerance);
  return run_iterations<Vector2, 0, 1>(state, tolerance);
}

}  // namespace

Result<std::vector<double>> solve_poisson_problem(const PoissonProblem& problem,
                                                  double residual_tolerance, int max_lane_count) {
  Iteration state(problem, factorize_poisson_matrix(problem));
  if (!run_fastest_iterations(state, residual_tolerance, max_lane_count)) {
    return make_error(ErrorCode::kModelFailure,
                      "the Poisson solver did not reach residual_tolerance={} on {} cells",
                      residual_tolerance, problem.sources.size());
  }
  std::vector<double> solution(problem.sources.size());
  state.layout.visit_cells(
      [&](int64_t cell, int64_t index) { solution[cell] = state.solution[index]; });
  return solution;
}

}  // namespace parareal::ocean_heat
