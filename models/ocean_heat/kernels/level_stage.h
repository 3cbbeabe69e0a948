// The kernels of the multirate solver's deep levels. multirate_steps.h has their formulas.
#pragma once

#include "ocean_heat/kernels/level_row.h"
#include "ocean_heat/kernels/multirate_step.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// kHasAbove is whether the stage has the fields of `above`, and kHasWeight whether its weight is not
// 1. A branch on either would slow the loop.
template <bool kHasAbove, bool kHasWeight>
int64_t compute_stage_row(const LevelView& view, const LevelStage& arguments, RowSpan span) {
  const LevelStage stage = arguments;  // No store can alias the copy, so it stays in registers.
  const Stencil& stencil = *view.stencil;
  const RowCoefficients coefficients =
      scale_row_coefficients(stencil.rows[span.y_index], stage.duration_s, stage.current_scale);
  const LevelRow<FieldKind::kSingleLevel> row(view, stage.input, coefficients, span.y_index);
  const XFactors x_factors(stencil);
  int64_t interior_count = 0;
  Vector update_counts{};
  row.visit_groups(
      span.x_begin, span.x_end, view.level, [&]<LevelKind kKind>(int64_t x_index, LaneRange lanes) {
        const int64_t index = row.get_cell_index(x_index);
        const Vector centre = load_vector(stage.input + index);
#ifdef PF
      {const int64_t i = index + PF * 208;
      __builtin_prefetch(stage.input + i + 208, 0, 2);
      __builtin_prefetch(stage.output + i, 0, 2);
      __builtin_prefetch(stage.earlier_increments + i, 0, 2);
      __builtin_prefetch(stage.later_increments + i, 0, 2);
      __builtin_prefetch(view.eastward + i, 0, 2);
      __builtin_prefetch(view.northward + i + 208, 0, 2);}
#endif
        Vector vertical = stage.earlier_weight * load_vector(stage.earlier_increments + index) +
                          stage.later_weight * load_vector(stage.later_increments + index);
        if constexpr (kHasAbove)
          vertical += stage.above.weight * compute_adjacent_difference(stage.above, index, centre);
        const Vector horizontal = row.compute_horizontal_increment<kKind>(
            x_index, x_factors.load_coefficients(coefficients, x_index), centre);
        const Vector previous = load_vector(stage.previous + index);
        const Vector change = stage.euler_weight * ((centre + (horizontal + vertical)) - previous);
        if constexpr (kHasWeight) {
          const Vector start = load_vector(stage.start + index);
          lanes.store_lanes(stage.output + index,
                            start + stage.weight * ((previous - start) + change));
        } else {
          lanes.store_lanes(stage.output + index, previous + change);
        }
        if constexpr (kKind == LevelKind::kInterior) {
          interior_count += kLaneCount;
        } else {
          update_counts +=
              lanes.select_lanes(row.mask_dry<kKind>(x_index, broadcast_value(1)), Vector{});
        }
      });
  return interior_count + static_cast<int64_t>(sum_lanes(update_counts));
}

[[gnu::flatten]] static int64_t run_level_stage(const LevelView& view, const LevelStage& stage,
                                                RowSpan span) {
  if (stage.above.later != nullptr) {
    return stage.weight == 1 ? compute_stage_row<true, false>(view, stage, span)
                             : compute_stage_row<true, true>(view, stage, span);
  }
  return stage.weight == 1 ? compute_stage_row<false, false>(view, stage, span)
                           : compute_stage_row<false, true>(view, stage, span);
}

[[gnu::flatten]] static bool compute_vertical_increments(const LevelView& view,
                                                         const VerticalExchange& arguments,
                                                         const Region& region) {
  const VerticalExchange exchange = arguments;
  const double* level_counts = view.stencil->level_counts.data();
  const Vector level = broadcast_value(view.level);
  Vector max_inversions{};
  for (int y_index = region.y_begin; y_index < region.y_end; ++y_index) {
    const int64_t first_index = view.stencil->layout.get_column_index(0, y_index);
    for (int x_index = region.x_begin & -kLaneCount; x_index < region.x_end;
         x_index += kLaneCount) {
      const int64_t index = first_index + x_index;
      const Vector counts = LaneRange(region.x_begin - x_index, region.x_end - x_index)
                                .select_lanes(load_vector(level_counts + index), Vector{});
      const Vector centre = load_vector(exchange.centre + index);
      const Vector above = counts > level ? load_vector(exchange.above + index) - centre : Vector{};
      const Vector below =
          counts > level + 1 ? load_vector(exchange.below + index) - centre : Vector{};
      store_vector(exchange.increments + index,
                   exchange.above_weight * above + exchange.below_weight * below);
      max_inversions = select_max(below, max_inversions);
    }
  }
  return has_positive_lane(max_inversions - kMinInversionK);
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
