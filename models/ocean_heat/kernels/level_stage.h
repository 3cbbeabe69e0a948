// The kernels of the multirate solver's deep levels. multirate_steps.h has their formulas.
#pragma once

#include "ocean_heat/kernels/column_group.h"
#include "ocean_heat/kernels/multirate_step.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// The horizontal terms of ColumnGroup along one row of a single level, where that class's setup
// would cost more than the update.
class LevelRow {
 public:
  LevelRow(const LevelView& view, const LevelStage& stage, int y_index)
      : stride_(view.stencil->layout.row_stride),
        first_index_(view.stencil->layout.get_column_index(0, y_index)),
        level_(broadcast_value(view.level)),
        input_(stage.input + first_index_),
        level_counts_(&view.stencil->level_counts[first_index_]),
        eastward_(view.eastward + first_index_),
        northward_(view.northward + first_index_),
        west_diffusion_(view.stencil->west_diffusion.data()),
        east_diffusion_(view.stencil->east_diffusion.data()),
        x_advection_(view.stencil->x_advection.data()),
        row_(scale_row_coefficients(view.stencil->rows[y_index], stage.duration_s,
                                    stage.current_scale)) {}

  int64_t get_column_index(int64_t x_index) const { return first_index_ + x_index; }

  // Returns `value` in the columns that are wet, and +0.0 in the others. `offset` is an x index,
  // plus the row stride for each row to the north.
  template <LevelKind kKind>
  Vector mask_dry(int64_t offset, Vector value) const {
    if constexpr (kKind == LevelKind::kInterior) return value;
    return load_vector(level_counts_ + offset) > level_ ? value : Vector{};
  }

  // Unspecified in dry cells. The values of dry neighbours have no effect, even if not finite.
  template <LevelKind kKind>
  Vector compute_horizontal_increment(int64_t x_index, Vector centre) const {
    const auto compute_term = [&](int64_t offset, Vector diffusion, Vector advection,
                                  const float* velocities, Vector neighbour) {
      const Vector weight =
          compute_upwind_weight(diffusion, advection, load_vector(velocities + x_index));
      return mask_dry<kKind>(x_index + offset, weight * (neighbour - centre));
    };
    const double* input = input_ + x_index;
    const Vector x_advection = row_.x_advection * load_vector(x_advection_ + x_index);
    const Vector west =
        compute_term(-1, row_.x_diffusion * load_vector(west_diffusion_ + x_index), x_advection,
                     eastward_, shift_in_west(load_vector(input - kLaneCount), centre));
    const Vector east =
        compute_term(1, row_.x_diffusion * load_vector(east_diffusion_ + x_index), -x_advection,
                     eastward_ + 1, shift_in_east(centre, load_vector(input + kLaneCount)));
    const Vector south = compute_term(-stride_, broadcast_value(row_.south_diffusion),
                                      broadcast_value(row_.south_advection), northward_,
                                      load_vector(input - stride_));
    const Vector north = compute_term(stride_, broadcast_value(row_.north_diffusion),
                                      broadcast_value(-row_.north_advection), northward_ + stride_,
                                      load_vector(input + stride_));
    return (west + east) + (south + north);
  }

 private:
  int64_t stride_;
  int64_t first_index_;
  Vector level_;
  const double* input_;
  const double* level_counts_;
  const float* eastward_;
  const float* northward_;
  const double* west_diffusion_;
  const double* east_diffusion_;
  const double* x_advection_;
  RowCoefficients row_;
};

// The column index at x index 0 of the row to prefetch while `y_index` is computed.
inline int64_t get_prefetch_index(const BlockLayout& layout, int y_index) {
  return layout.get_column_index(0, std::min(y_index + 2, layout.row_count - 1));
}

// Whether the stage has the fields of `above`, and a weight other than 1, are template arguments,
// because branches on them would take the loop's registers.
template <LevelKind kKind, bool kHasAbove, bool kHasWeight>
Vector compute_stage_output(const LevelRow& row, const LevelStage& stage, int64_t x_index) {
  const int64_t index = row.get_column_index(x_index);
  const Vector centre = load_vector(stage.input + index);
  Vector vertical = stage.earlier_weight * load_vector(stage.earlier_increments + index) +
                    stage.later_weight * load_vector(stage.later_increments + index);
  if constexpr (kHasAbove)
    vertical += stage.above.weight * compute_adjacent_difference(stage.above, index, centre);
  const Vector euler =
      centre + (row.compute_horizontal_increment<kKind>(x_index, centre) + vertical);
  const Vector previous = load_vector(stage.previous + index);
  const Vector change = stage.euler_weight * (euler - previous);
  if constexpr (!kHasWeight) return previous + change;
  const Vector start = load_vector(stage.start + index);
  return start + stage.weight * ((previous - start) + change);
}

template <bool kHasAbove, bool kHasWeight>
int64_t compute_stage_row(const LevelView view, const LevelStage& arguments, RowSpan span) {
  const LevelStage stage = arguments;  // No store can alias the copy, so it stays in registers.
  const LevelRow row(view, stage, span.y_index);
  const int level = view.level;
  const int64_t first_block = row.get_column_index(0) / kBlockWidth;
  const int* open_level_counts = &view.stencil->block_open_level_counts[first_block];
  const int* level_counts = &view.stencil->block_level_counts[first_block];
  int64_t interior_count = 0;
  Vector update_counts{};
  double* output = stage.output + row.get_column_index(0);
  // A macro step's first stage finds none of the level's fields in the cache.
  const BlockLayout layout = view.stencil->layout;
  const int64_t prefetch_index = get_prefetch_index(layout, span.y_index);
  const auto prefetch_fields = [&](int64_t x_index) {
    const int64_t index = prefetch_index + x_index;
    prefetch_line(stage.input + index + layout.row_stride);
    prefetch_line(stage.output + index);
    prefetch_line(stage.earlier_increments + index);
    prefetch_line(stage.later_increments + index);
    prefetch_line(view.eastward + index);
    prefetch_line(view.northward + index + layout.row_stride);
  };
  const auto get_block = [](int64_t x_index) {
    return static_cast<uint64_t>(x_index) / kBlockWidth;
  };
  for (int x_index = span.x_begin & -kLaneCount; x_index < span.x_end;) {
    if (x_index >= span.x_begin) [[likely]] {
      int64_t index = x_index;
      for (; index <= span.x_end - kLaneCount && level < open_level_counts[get_block(index)];
           index += kLaneCount) [[likely]] {
        prefetch_fields(index);
        store_vector(
            output + index,
            compute_stage_output<LevelKind::kInterior, kHasAbove, kHasWeight>(row, stage, index));
      }
      interior_count += index - x_index;
      x_index = static_cast<int>(index);
    }
    if (x_index < span.x_end && level < level_counts[get_block(x_index)]) {
      const LaneRange lanes(span.x_begin - x_index, span.x_end - x_index);
      lanes.store_lanes(
          output + x_index,
          compute_stage_output<LevelKind::kAny, kHasAbove, kHasWeight>(row, stage, x_index));
      update_counts +=
          lanes.select_lanes(row.mask_dry<LevelKind::kAny>(x_index, broadcast_value(1)), Vector{});
    }
    x_index += kLaneCount;
  }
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
    const int64_t prefetch_index = get_prefetch_index(view.stencil->layout, y_index);
    for (int x_index = region.x_begin & -kLaneCount; x_index < region.x_end;
         x_index += kLaneCount) {
      const int64_t index = first_index + x_index;
      prefetch_line(exchange.above + prefetch_index + x_index);
      prefetch_line(exchange.centre + prefetch_index + x_index);
      prefetch_line(exchange.increments + prefetch_index + x_index);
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
