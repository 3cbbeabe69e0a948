// A step that is explicit in the horizontal and optionally implicit in the vertical.
#pragma once

#include <algorithm>

#include "ocean_heat/kernels/level_row.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// The Thomas algorithm's row for one level of one group.
struct TridiagonalRow {
  Vector right_side;
  Vector conductance;  // Of the face below.
  Vector factor;       // After elimination, T[level] = value + factor * T[level + 1].
  Vector value;        // After substitution, T[level + 1] - T[level].
};

// The recurrence of the downward elimination, with the values of the latest level.
class Elimination {
 public:
  // `weight` is the duration divided by the level's thickness.
  void eliminate_row(Vector weight, Vector right_side, Vector conductance, TridiagonalRow& row) {
    const Vector upper = weight * conductance_;
    const Vector lower = weight * conductance;
    const Vector inverse_pivot = 1 / ((1 + upper + lower) - upper * lower_ * inverse_pivot_);
    const Vector value = (right_side + upper * value_) * inverse_pivot;
    row = {right_side, conductance, lower * inverse_pivot, value};
    conductance_ = conductance;
    lower_ = lower;
    inverse_pivot_ = inverse_pivot;
    value_ = value;
  }

  static Elimination make_initial() {
    Elimination elimination;
    elimination.conductance_ = elimination.lower_ = Vector{};
    elimination.inverse_pivot_ = elimination.value_ = Vector{};
    return elimination;
  }

 private:
  Vector conductance_, lower_, inverse_pivot_, value_;
};

// Of the face below a level.
class Conductances {
 public:
  explicit Conductances(const LevelCoefficients& coefficients)
      : stable_(broadcast_value(coefficients.conductance_m_s)),
        convective_(broadcast_value(coefficients.convective_conductance_m_s)) {}

  Vector select_conductance(Vector difference) const {
    return difference > 0 ? convective_ : stable_;
  }

 private:
  Vector stable_, convective_;
};

// Writes the solution of the eliminated `rows` to the group's output. Returns each column's largest
// error in a linearized flux.
inline Vector substitute_upward(const ColumnGroup& group, TridiagonalRow* rows) {
  Vector below{}, residual{};
  group.visit_levels_upward([&]<LevelKind kKind>(int level) {
    TridiagonalRow& row = rows[level * kImplicitBatchGroupCount];
    const Vector centre = row.value + row.factor * below;
    const Vector difference = row.value = below - centre;
    residual = select_max(residual, group.compute_vertical_flux<kKind>(level, difference) -
                                        row.conductance * difference);
    group.store_output<kKind>(level, centre);
    below = centre;
  });
  return residual;
}

// Continues from the first elimination until each column has converged. Returns the cell updates of
// each column.
inline Vector finish_newton_iteration(const ColumnGroup& group, double duration_s,
                                      TridiagonalRow* rows) {
  constexpr int kMaxIterationCount = 20;
  constexpr double kFluxToleranceKMS = 1e-15;
  Vector update_counts = group.get_level_counts();
  for (int iteration_count = 1;; ++iteration_count) {
    const Vector excess = substitute_upward(group, rows) - kFluxToleranceKMS;
    if (!has_positive_lane(excess) || iteration_count == kMaxIterationCount) return update_counts;
    update_counts += excess > 0 ? group.get_level_counts() : Vector{};
    Elimination elimination = Elimination::make_initial();
    group.visit_levels_downward(0, [&]<LevelKind kKind>(int level) {
      const LevelCoefficients& coefficients = group.get_level_coefficients(level);
      TridiagonalRow& row = rows[level * kImplicitBatchGroupCount];
      // Converged columns keep their conductances, so the lane count cannot affect the result.
      const Vector conductance =
          excess > 0 ? group.mask_dry<kKind>(level + 1, Conductances(coefficients).select_conductance(row.value))
                     : row.conductance;
      elimination.eliminate_row(broadcast_value(duration_s * coefficients.inverse_thickness), row.right_side,
                                conductance, row);
    });
  }
}

// One level of one group of a step's input.
struct CellGroup {
  int64_t x_index;
  int64_t cell_index;
  LaneRange lanes;
  Vector centre;
  Vector horizontal_increment;
  Vector net_flux;  // Through the lower face, minus that through the upper one.
};

// What a group carries from one level to the next.
struct GroupState {
  XCoefficients x_coefficients;
  Vector upper_flux;
  Elimination elimination;
};

// Consecutive groups of a row, the first of which contains `x_begin`.
struct GroupBatch {
  const GroupRow& row;
  int x_begin;
  int x_end;
  GroupState* states;
  TridiagonalRow* rows;  // [level][group]
};

// Computes one level's right side, and eliminates it or, without kIsImplicit, stores it. It is a
// function of its own so that its loop has all registers.
template <bool kIsImplicit, typename RightSide, typename... Arguments>
[[gnu::flatten, gnu::noinline]] static void advance_batch_level(const GroupBatch& batch, int level,
                                                                double duration_s,
                                                                Arguments&... arguments) {
  const Stencil& stencil = batch.row.basin.stencil;
  const FaceVelocities& velocities = batch.row.basin.velocities;
  const LevelRow<FieldKind::kAllLevels> row(
      {&stencil, level, velocities.eastward.data(), velocities.northward.data()},
      batch.row.step.input, batch.row.coefficients, batch.row.span.y_index);
  const RightSide compute_right_side(batch.row, level, arguments...);
  const Conductances conductances(stencil.levels[level]);
  const Vector weight = broadcast_value(duration_s * stencil.levels[level].inverse_thickness);
  const int64_t first_index = batch.x_begin & -kLaneCount;
  double* output = batch.row.step.output;
  GroupState* states = batch.states;
  TridiagonalRow* rows = batch.rows + level * kImplicitBatchGroupCount;
  // The last level's conductances are 0, so its lower face needs no mask.
  row.visit_groups(
      batch.x_begin, batch.x_end, std::min(level + 1, stencil.layout.level_count - 1),
      [&]<LevelKind kKind>(int64_t x_index, LaneRange lanes) {
        const uint64_t group_index = static_cast<uint64_t>(x_index - first_index) / kLaneCount;
        GroupState& state = states[group_index];
        const Vector centre = row.load_input(x_index);
        const Vector difference = row.load_input(x_index, /*depth=*/1) - centre;
        const Vector conductance = lanes.select_lanes(
            row.mask_dry<kKind>(x_index, conductances.select_conductance(difference), /*depth=*/1),
            Vector{});
        const Vector lower_flux = conductance * difference;
        const Vector right_side = compute_right_side(
            {x_index, row.get_cell_index(x_index), lanes, centre,
             row.compute_horizontal_increment<kKind>(x_index, state.x_coefficients, centre),
             lower_flux - state.upper_flux});
        state.upper_flux = lower_flux;
        if constexpr (kIsImplicit) {
          state.elimination.eliminate_row(weight, right_side, conductance, rows[group_index]);
        } else {
          lanes.store_lanes(output + row.get_cell_index(x_index),
                            row.mask_dry<kKind>(x_index, right_side));
        }
      });
}

// Solves T - duration / thickness * (lower flux(T) - upper flux(T)) = right side in each column of
// the row's span, and returns the cell updates. Without kIsImplicit, the duration is 0. The right
// side is RightSide<is surface, is last level>(row, level, arguments...)(CellGroup).
//
// The flux is piecewise linear, so a Newton iteration fixes each face's conductance from the last
// iterate, at first the input, and solves a tridiagonal system. The first elimination advances
// several groups by one level at a time, which hides the latency of its division.
template <bool kIsImplicit, template <bool, bool> typename RightSide, typename... Arguments>
int64_t solve_columns(const GroupRow& row, double duration_s, double* scratch,
                      Arguments&... arguments) {
  static_assert(kImplicitBatchGroupCount * sizeof(TridiagonalRow) <=
                kImplicitScratchColumnCount * sizeof(double));
  constexpr int kBatchWidth = kImplicitBatchGroupCount * kLaneCount;
  const Stencil& stencil = row.basin.stencil;
  const int last_level = stencil.layout.level_count - 1;
  Vector update_counts{};  // Integers, so the order of summation does not matter.
  GroupState states[kImplicitBatchGroupCount];
  for (int first_index = row.span.x_begin & -kLaneCount; first_index < row.span.x_end;
       first_index += kBatchWidth) {
    const GroupBatch batch{row, std::max(first_index, row.span.x_begin),
                           std::min(first_index + kBatchWidth, row.span.x_end), states,
                           reinterpret_cast<TridiagonalRow*>(scratch)};
    const int group_count = (batch.x_end - first_index + kLaneCount - 1) / kLaneCount;
    for (int index = 0; index < group_count; ++index) {
      states[index] = {
          XFactors(stencil).load_coefficients(row.coefficients, first_index + index * kLaneCount),
          Vector{}, Elimination::make_initial()};
    }
    const auto advance_level = [&]<bool kIsSurface, bool kIsLast>(int level) {
      advance_batch_level<kIsImplicit, RightSide<kIsSurface, kIsLast>>(batch, level, duration_s,
                                                                       arguments...);
    };
    if (last_level == 0) {
      advance_level.template operator()<true, true>(0);
    } else {
      advance_level.template operator()<true, false>(0);
      for (int level = 1; level < last_level; ++level)
        advance_level.template operator()<false, false>(level);
      advance_level.template operator()<false, true>(last_level);
    }
    for (int index = 0; index < group_count; ++index) {
      const ColumnGroup group(row, first_index + index * kLaneCount);
      if (group.get_end_level() == 0) continue;
      update_counts += kIsImplicit ? finish_newton_iteration(group, duration_s, batch.rows + index)
                                   : group.get_level_counts();
    }
  }
  return static_cast<int64_t>(sum_lanes(update_counts));
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
