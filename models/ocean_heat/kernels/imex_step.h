// The IMEX kernel: explicit horizontal and surface terms, backward Euler in the vertical.
#pragma once

#include "ocean_heat/kernels/column_group.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// Solves T - duration / thickness * (lower flux(T) - upper flux(T)) = right side in each column.
// The flux is piecewise linear, so a Newton iteration fixes each face's conductance from the last
// iterate and solves a tridiagonal system by the Thomas algorithm.
class VerticalSolver {
 public:
  VerticalSolver(const ColumnGroup& group, double duration_s, double* scratch)
      : group_(group), duration_s_(duration_s), rows_(reinterpret_cast<Row*>(scratch)) {}

  // Writes the solution to the group's output, with the group's input as the first iterate. The
  // right side is compute_right_side.operator()<kind>(level, input, the input's lower flux).
  // Returns the cell updates of each column.
  template <typename Function>
  Vector solve_columns(const Function& compute_right_side) {
    Vector centre = group_.load_input(0);
    eliminate_downward([&]<LevelKind kKind>(int level, Row& row) {
      const Vector below = group_.load_input(level + 1);
      const Vector conductance = select_conductance<kKind>(level, below - centre);
      row.right_side = compute_right_side.template operator()<kKind>(
          level, centre, conductance * (below - centre));
      row.conductance = conductance;
      centre = below;
    });
    Vector update_counts = group_.get_level_counts();
    for (int iteration_count = 1;; ++iteration_count) {
      const Vector excess = substitute_upward() - kFluxToleranceKMS;
      if (!has_positive_lane(excess) || iteration_count == kMaxIterationCount) return update_counts;
      update_counts += excess > 0 ? group_.get_level_counts() : Vector{};
      // Converged columns keep their conductances, so the lane count cannot affect the result.
      eliminate_downward([&]<LevelKind kKind>(int level, Row& row) {
        row.conductance =
            excess > 0 ? select_conductance<kKind>(level, row.value) : row.conductance;
      });
    }
  }

 private:
  static constexpr int kMaxIterationCount = 20;
  static constexpr double kFluxToleranceKMS = 1e-15;

  struct Row {
    Vector right_side;
    Vector conductance;  // Of the face below.
    Vector factor;       // After elimination, T[level] = value + factor * T[level + 1].
    Vector value;        // After substitution, T[level + 1] - T[level].
  };
  static_assert(sizeof(Row) <= kImplicitScratchColumnCount * sizeof(double));

  template <LevelKind kKind>
  Vector select_conductance(int level, Vector difference) const {
    const LevelCoefficients& coefficients = group_.get_level_coefficients(level);
    return group_.mask_dry<kKind>(
        level + 1, difference > 0 ? broadcast_value(coefficients.convective_conductance_m_s)
                                  : broadcast_value(coefficients.conductance_m_s));
  }

  // prepare_row(level, row) runs inside the recurrence, whose latency hides its cost.
  template <typename Function>
  void eliminate_downward(const Function& prepare_row) {
    Vector upper_conductance{}, lower{}, inverse_pivot{}, value{};
    group_.visit_levels_downward(0, [&]<LevelKind kKind>(int level) {
      Row& row = rows_[level];
      prepare_row.template operator()<kKind>(level, row);
      const double weight = duration_s_ * group_.get_level_coefficients(level).inverse_thickness;
      const Vector upper = weight * upper_conductance;
      const Vector coupling = upper * lower;
      lower = weight * row.conductance;
      inverse_pivot = 1 / ((1 + upper + lower) - coupling * inverse_pivot);
      upper_conductance = row.conductance;
      row.factor = lower * inverse_pivot;
      value = row.value = (row.right_side + upper * value) * inverse_pivot;
    });
  }

  // Stores the iterate and returns each column's largest error in a linearized flux.
  Vector substitute_upward() {
    Vector below{}, residual{};
    group_.visit_levels_upward([&]<LevelKind kKind>(int level) {
      Row& row = rows_[level];
      const Vector centre = row.value + row.factor * below;
      const Vector difference = row.value = below - centre;
      residual = select_max(residual, group_.compute_vertical_flux<kKind>(level, difference) -
                                          row.conductance * difference);
      group_.store_output<kKind>(level, centre);
      below = centre;
    });
    return residual;
  }

  const ColumnGroup& group_;
  double duration_s_;
  Row* rows_;
};

[[gnu::flatten]] static int64_t run_imex_step(const BasinView& basin, const Step& step,
                                              RowSpan span, double* scratch) {
  Vector update_counts{};  // Integers, so the order of summation does not matter.
  visit_row_groups(basin, step, span, [&](const ColumnGroup& group) {
    const Vector surface_increment = group.compute_surface_increment(group.load_input(0));
    VerticalSolver solver(group, step.duration_s, scratch);
    update_counts += solver.solve_columns([&]<LevelKind kKind>(int level, Vector centre, Vector) {
      const Vector increment = group.compute_horizontal_increment<kKind>(level, centre);
      return centre + (level == 0 ? increment + surface_increment : increment);
    });
  });
  return static_cast<int64_t>(sum_lanes(update_counts));
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
