// The horizontal terms of ColumnGroup along one row of a single level. The coarse solvers' columns
// are short or their levels independent, so that class's setup would cost as much as their updates.
#pragma once

#include "ocean_heat/kernels/column_group.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// The coefficients of a group's west and east faces, which all levels share.
struct XCoefficients {
  Vector west_diffusion;
  Vector east_diffusion;
  Vector advection;
};

// A copy of the stencil's pointers, which no store can alias.
class XFactors {
 public:
  explicit XFactors(const Stencil& stencil)
      : west_diffusion_(stencil.west_diffusion.data()),
        east_diffusion_(stencil.east_diffusion.data()),
        advection_(stencil.x_advection.data()) {}

  XCoefficients load_coefficients(const RowCoefficients& row, int64_t x_index) const {
    return {row.x_diffusion * load_vector(west_diffusion_ + x_index),
            row.x_diffusion * load_vector(east_diffusion_ + x_index),
            row.x_advection * load_vector(advection_ + x_index)};
  }

 private:
  const double* west_diffusion_;
  const double* east_diffusion_;
  const double* advection_;
};

// Whether fields hold only the row's level, or all levels of the stencil.
enum class FieldKind { kSingleLevel, kAllLevels };

// Every `x_index` is a multiple of kLaneCount.
template <FieldKind kFields>
class LevelRow {
 public:
  LevelRow(const LevelView& view, const double* input, const RowCoefficients& coefficients,
           int y_index)
      : stencil_(*view.stencil),
        level_(view.level),
        level_count_(kFields == FieldKind::kSingleLevel ? 1 : stencil_.layout.level_count),
        stride_(stencil_.layout.row_stride),
        first_column_index_(stencil_.layout.get_column_index(0, y_index)),
        first_cell_index_(first_column_index_ * level_count_ +
                          (kFields == FieldKind::kSingleLevel ? 0 : level_ * kBlockWidth)),
        input_(input + first_cell_index_),
        eastward_(view.eastward + first_cell_index_),
        northward_(view.northward + first_cell_index_),
        level_counts_(&stencil_.level_counts[first_column_index_]),
        south_diffusion_(broadcast_value(coefficients.south_diffusion)),
        south_advection_(broadcast_value(coefficients.south_advection)),
        north_diffusion_(broadcast_value(coefficients.north_diffusion)),
        north_advection_(broadcast_value(-coefficients.north_advection)) {}

  // `depth` levels below this one, which may be level nz with unspecified values.
  Vector load_input(int64_t x_index, int depth = 0) const {
    return load_vector(input_ + get_offset(x_index) + depth * kBlockWidth);
  }
  int64_t get_column_index(int64_t x_index) const { return first_column_index_ + x_index; }
  int64_t get_cell_index(int64_t x_index) const { return first_cell_index_ + get_offset(x_index); }

  // Calls visit.operator()<kind>(x_index, lanes) for the groups of [x_begin, x_end) whose block has
  // a wet cell on this level. In an interior one, all faces are open down to `interior_level`.
  template <typename Visitor>
  void visit_groups(int x_begin, int x_end, int interior_level, const Visitor& visit) const {
    const int* open_counts = &stencil_.block_open_level_counts[first_column_index_ / kBlockWidth];
    const int* wet_counts = &stencil_.block_level_counts[first_column_index_ / kBlockWidth];
    const int64_t full_end = x_end - (kLaneCount - 1);
    for (int64_t x_index = x_begin & -kLaneCount; x_index < x_end; x_index += kLaneCount) {
      const auto get_block = [&] { return static_cast<uint64_t>(x_index) / kBlockWidth; };
      if (x_index >= x_begin) [[likely]] {
        for (; x_index < full_end && interior_level < open_counts[get_block()];
             x_index += kLaneCount) [[likely]] {
          visit.template operator()<LevelKind::kInterior>(x_index, LaneRange(0, kLaneCount));
        }
      }
      if (x_index < x_end && level_ < wet_counts[get_block()]) {
        const auto first_index = static_cast<int>(x_index);
        visit.template operator()<LevelKind::kAny>(
            x_index, LaneRange(x_begin - first_index, x_end - first_index));
      }
    }
  }

  // Returns `value` in the columns that are wet `depth` levels below this one, and +0.0 in the
  // others. `offset` is an x index, plus the row stride for each row to the north.
  template <LevelKind kKind>
  Vector mask_dry(int64_t offset, Vector value, int depth = 0) const {
    if constexpr (kKind == LevelKind::kInterior) return value;
    return load_vector(level_counts_ + offset) > broadcast_value(level_ + depth) ? value : Vector{};
  }

  // Unspecified in dry cells. The values of dry neighbours have no effect, even if not finite.
  template <LevelKind kKind>
  Vector compute_horizontal_increment(int64_t x_index, const XCoefficients& x_coefficients,
                                      Vector centre) const {
    const int64_t index = get_offset(x_index);
    const int64_t east_index = get_offset(x_index + kLaneCount);
    const int64_t north_offset = stride_ * level_count_;
    const Vector west_velocity = load_vector(eastward_ + index);
    const Vector east_velocity =
        kFields == FieldKind::kSingleLevel
            ? load_vector(eastward_ + index + 1)
            : shift_in_east(west_velocity, load_vector(eastward_ + east_index));
    const auto compute_term = [&](int64_t offset, Vector weight, Vector neighbour) {
      return mask_dry<kKind>(x_index + offset, weight * (neighbour - centre));
    };
    const auto& [west_diffusion, east_diffusion, x_advection] = x_coefficients;
    const Vector west = compute_term(
        -1, compute_upwind_weight(west_diffusion, x_advection, west_velocity),
        shift_in_west(load_vector(input_ + get_offset(x_index - kLaneCount)), centre));
    const Vector east =
        compute_term(1, select_max(east_diffusion - x_advection * east_velocity, east_diffusion),
                     shift_in_east(centre, load_vector(input_ + east_index)));
    const Vector south =
        compute_term(-stride_,
                     compute_upwind_weight(south_diffusion_,
                                           south_advection_,
                                           load_vector(northward_ + index)),
                     load_vector(input_ + index - north_offset));
    const Vector north =
        compute_term(stride_,
                     compute_upwind_weight(north_diffusion_,
                                           north_advection_,
                                           load_vector(northward_ + index + north_offset)),
                     load_vector(input_ + index + north_offset));
    return (west + east) + (south + north);
  }

 private:
  int64_t get_offset(int64_t x_index) const {
    if constexpr (kFields == FieldKind::kSingleLevel) return x_index;
    const int64_t lane = x_index & (kBlockWidth - kLaneCount);
    return (x_index - lane) * level_count_ + lane;
  }

  const Stencil& stencil_;
  int level_;
  int64_t level_count_;  // Of the fields.
  int64_t stride_;
  int64_t first_column_index_;
  int64_t first_cell_index_;
  const double* input_;
  const float* eastward_;
  const float* northward_;
  const double* level_counts_;
  Vector south_diffusion_, south_advection_, north_diffusion_, north_advection_;
};

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
