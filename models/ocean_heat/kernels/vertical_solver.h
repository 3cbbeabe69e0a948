// The implicit vertical terms of the IMEX and multirate kernels.
#pragma once

#include <algorithm>
#include <utility>

#include "ocean_heat/kernels/column_group.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// Where a level lies in its column, if that is known at compile time.
enum class LevelPosition { kAny, kSurface, kMiddle, kLast };

template <LevelPosition kPosition>
bool is_surface(int level) {
  return kPosition == LevelPosition::kAny ? level == 0 : kPosition == LevelPosition::kSurface;
}

// Whether the group has several levels, on all of which it is wet and its faces are open.
inline bool is_open_group(const Stencil& stencil, const ColumnGroup& group) {
  const int level_count = stencil.layout.level_count;
  return level_count > 1 && group.get_lanes().is_full() &&
         stencil.block_open_level_counts[static_cast<uint64_t>(group.get_column_index()) /
                                         kBlockWidth] == level_count;
}

// As ColumnGroup::visit_levels_downward, with visit.operator()<kind, position>(level). An open
// group needs no mask on its last level either, because the conductances below that are 0.
template <typename Visitor>
void visit_column_levels(const Stencil& stencil, const ColumnGroup& group, const Visitor& visit) {
  if (is_open_group(stencil, group)) [[likely]] {
    const int last_level = stencil.layout.level_count - 1;
    visit.template operator()<LevelKind::kInterior, LevelPosition::kSurface>(0);
    for (int level = 1; level < last_level; ++level)
      visit.template operator()<LevelKind::kInterior, LevelPosition::kMiddle>(level);
    visit.template operator()<LevelKind::kInterior, LevelPosition::kLast>(last_level);
    return;
  }
  group.visit_levels_downward(0, [&]<LevelKind kKind>(int level) {
    visit.template operator()<kKind, kKind == LevelKind::kAny ? LevelPosition::kAny
                                                              : LevelPosition::kMiddle>(level);
  });
}

// Solves T - duration / thickness * (lower flux(T) - upper flux(T)) = right side in each column.
// The flux is piecewise linear, so a Newton iteration fixes each face's conductance from the last
// iterate and solves a tridiagonal system by the Thomas algorithm.
class VerticalSolver {
 public:
  struct Row {
    Vector right_side;
    Vector conductance;  // Of the face below.
    Vector factor;       // After elimination, T[level] = value + factor * T[level + 1].
    Vector value;        // After substitution, T[level + 1] - T[level].
    Vector upper;        // The coefficient of T[level - 1], negated.
    Vector inverse_pivot;
  };
  // The rows of the latest group that used them. Their factorization depends only on the
  // conductances from the surface down, which adjacent groups mostly share.
  struct Rows {
    Row* rows;
    int factorized_count = 0;
  };

  // `weights` has duration / thickness for each level.
  VerticalSolver(const Stencil& stencil, const ColumnGroup& group, const double* weights,
                 Rows& rows)
      : stencil_(stencil),
        group_(group),
        weights_(weights),
        rows_(rows.rows),
        factorized_count_(rows.factorized_count) {}

  // The first elimination, with the group's input as the first iterate. The right side is
  // compute_right_side.operator()<kind, position>(level, input, the input's lower flux). It runs
  // inside the recurrence, whose latency hides its cost.
  template <typename Function>
  void start_solve(const Function& compute_right_side) {
    Elimination elimination;
    Vector centre = group_.load_input(0);
    int reusable_count = std::exchange(factorized_count_, group_.get_end_level());
    visit_column_levels(stencil_, group_, [&]<LevelKind kKind, LevelPosition kPosition>(int level) {
      const Vector below = group_.load_input(level + 1);
      const Vector conductance = select_conductance<kKind>(level, below - centre);
      Row& row = rows_[level];
      row.right_side = compute_right_side.template operator()<kKind, kPosition>(
          level, centre, conductance * (below - centre));
      centre = below;
      if (level < reusable_count && are_lanes_equal(conductance, row.conductance)) [[likely]]
        return elimination.reuse_row(row);
      reusable_count = 0;
      elimination.eliminate_row(weights_, level, conductance, row);
    });
  }

  // Writes the solution to the group's output. Returns the cell updates of each column.
  Vector finish_solve() {
    Vector update_counts = group_.get_level_counts();
    for (int iteration_count = 1;; ++iteration_count) {
      const Vector excess = substitute_upward() - kFluxToleranceKMS;
      if (!has_positive_lane(excess) || iteration_count == kMaxIterationCount) return update_counts;
      update_counts += excess > 0 ? group_.get_level_counts() : Vector{};
      Elimination elimination;
      group_.visit_levels_downward(0, [&]<LevelKind kKind>(int level) {
        Row& row = rows_[level];
        // Converged columns keep their conductances, so the lane count cannot affect the result.
        elimination.eliminate_row(
            weights_, level,
            excess > 0 ? select_conductance<kKind>(level, row.value) : row.conductance, row);
      });
    }
  }

 private:
  static constexpr int kMaxIterationCount = 20;
  static constexpr double kFluxToleranceKMS = 1e-15;

  // The downward recurrence, with the values of the latest level.
  struct Elimination {
    void eliminate_row(const double* weights, int level, Vector lower_conductance, Row& row) {
      const Vector upper = row.upper = weights[level] * conductance;
      const Vector coupling = upper * (weights[std::max(level - 1, 0)] * conductance);
      const Vector lower = weights[level] * lower_conductance;
      inverse_pivot = row.inverse_pivot = 1 / ((1 + upper + lower) - coupling * inverse_pivot);
      conductance = row.conductance = lower_conductance;
      row.factor = lower * inverse_pivot;
      value = row.value = (row.right_side + upper * value) * inverse_pivot;
    }

    // Gives the same bits as eliminate_row, if that had factorized `row` with these conductances.
    void reuse_row(Row& row) {
      conductance = row.conductance;
      inverse_pivot = row.inverse_pivot;
      value = row.value = (row.right_side + row.upper * value) * inverse_pivot;
    }

    Vector conductance{}, inverse_pivot{}, value{};
  };

  template <LevelKind kKind>
  Vector select_conductance(int level, Vector difference) const {
    const LevelCoefficients& coefficients = group_.get_level_coefficients(level);
    return group_.mask_dry<kKind>(
        level + 1, difference > 0 ? broadcast_value(coefficients.convective_conductance_m_s)
                                  : broadcast_value(coefficients.conductance_m_s));
  }

  // Stores the iterate and returns each column's largest error in a linearized flux.
  Vector substitute_upward() {
    Vector below{}, residual{};
    const auto substitute = [&]<LevelKind kKind>(int level) {
      Row& row = rows_[level];
      const Vector centre = row.value + row.factor * below;
      const Vector difference = row.value = below - centre;
      residual = select_max(residual, group_.compute_vertical_flux<kKind>(level, difference) -
                                          row.conductance * difference);
      group_.store_output<kKind>(level, centre);
      below = centre;
    };
    if (is_open_group(stencil_, group_)) [[likely]] {
      for (int level = stencil_.layout.level_count - 1; level >= 0; --level)
        substitute.operator()<LevelKind::kInterior>(level);
    } else {
      group_.visit_levels_upward(substitute);
    }
    return residual;
  }

  const Stencil& stencil_;
  const ColumnGroup& group_;
  const double* weights_;
  Row* rows_;
  int& factorized_count_;
};

// Solves the columns of `span`, and returns the cell updates. start_solve(group, solver) calls the
// solver's function of that name. Both passes of a solve are bound by the latency of a recurrence,
// so each group's substitution follows the next group's elimination, which it can overlap.
template <typename Function>
int64_t solve_row_groups(const BasinView& basin, const Step& step, RowSpan span, double duration_s,
                         double* scratch, const Function& start_solve) {
  using Row = VerticalSolver::Row;
  static_assert(2 * sizeof(Row) + sizeof(double) <= kImplicitScratchColumnCount * sizeof(double));
  const Stencil& stencil = basin.stencil;
  const int level_count = stencil.layout.level_count;
  auto* first_row = reinterpret_cast<Row*>(scratch);
  VerticalSolver::Rows rows{first_row};
  VerticalSolver::Rows started_rows{first_row + level_count};
  auto* weights = reinterpret_cast<double*>(started_rows.rows + level_count);
  for (int level = 0; level < level_count; ++level)
    weights[level] = duration_s * stencil.levels[level].inverse_thickness;

  const GroupRow row(basin, step, span);
  Vector update_counts{};  // Integers, so the order of summation does not matter.
  // The rows of two deep columns would not fit in the first-level cache.
  constexpr int kMaxPipelinedLevelCount = 24;
  const bool is_pipelined = level_count <= kMaxPipelinedLevelCount;
  const int lag = is_pipelined ? kLaneCount : 0;
  bool has_started = false;
  for (int x_index = span.x_begin & -kLaneCount; x_index < span.x_end + lag;
       x_index += kLaneCount) {
    const bool had_started = std::exchange(has_started, false);
    if (x_index < span.x_end) {
      const ColumnGroup group(row, x_index);
      has_started = group.get_end_level() > 0;
      VerticalSolver solver(stencil, group, weights, rows);
      if (has_started) start_solve(group, solver);
    }
    if (is_pipelined) std::swap(rows, started_rows);
    if (is_pipelined ? had_started : has_started) {
      const ColumnGroup group(row, x_index - lag);
      update_counts += VerticalSolver(stencil, group, weights, rows).finish_solve();
    }
  }
  return static_cast<int64_t>(sum_lanes(update_counts));
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
