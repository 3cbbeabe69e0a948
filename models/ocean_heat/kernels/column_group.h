// The physics of kLaneCount adjacent columns, shared by all kernels.
//
// The rounding bound in docs/internals/ocean-heat.md counts the operations here and in
// explicit_step.h.
#pragma once

#include <algorithm>

#include "ocean_heat/kernels/kernels.h"
#include "ocean_heat/kernels/simd.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// The weights of the four horizontal neighbours.
struct NeighbourWeights {
  Vector west, east, south, north;
};

// At an interior level of a group, every cell and the cell below it are wet, and every face is
// open. The masks then change no value, so kInterior omits them. The surface is never interior.
enum class LevelKind { kAny, kInterior };

// The coefficients of a step of `duration_s`.
inline RowCoefficients scale_row_coefficients(const RowCoefficients& row, double duration_s,
                                              double current_scale) {
  const double current_duration_s = duration_s * current_scale;
  return {.x_diffusion = duration_s * row.x_diffusion,
          .x_advection = current_duration_s * row.x_advection,
          .south_diffusion = duration_s * row.south_diffusion,
          .south_advection = current_duration_s * row.south_advection,
          .north_diffusion = duration_s * row.north_diffusion,
          .north_advection = current_duration_s * row.north_advection};
}

// `advection` is negative where a positive velocity flows out.
inline Vector compute_upwind_weight(Vector diffusion, Vector advection, Vector velocity) {
  return select_max(diffusion + advection * velocity, diffusion);
}

// What the groups of one span share.
struct GroupRow {
  GroupRow(const BasinView& basin, const Step& step, RowSpan span)
      : basin(basin),
        step(step),
        span(span),
        coefficients(scale_row_coefficients(basin.stencil.rows[span.y_index], step.duration_s,
                                            step.forcing.current_scale)),
        column_index(basin.stencil.layout.get_column_index(0, span.y_index)),
        forcing_index(basin.parent.stencil.layout.get_column_index(
            basin.x_origin, basin.y_origin + span.y_index)) {}

  const BasinView& basin;
  const Step& step;
  RowSpan span;
  RowCoefficients coefficients;
  // Of x index 0, in the view and in its parent.
  int64_t column_index;
  int64_t forcing_index;
};

class ColumnGroup {
 public:
  // `x_index` is a multiple of kLaneCount. Columns outside the span count as dry and are not
  // written.
  ColumnGroup(const GroupRow& group_row, int x_index)
      : basin_(group_row.basin),
        step_(group_row.step),
        levels_(basin_.stencil.levels.data()),
        level_indexes_(basin_.stencil.level_indexes.data()),
        lanes_(group_row.span.x_begin - x_index, group_row.span.x_end - x_index),
        column_index_(group_row.column_index + x_index),
        forcing_index_(group_row.forcing_index + x_index) {
    const Stencil& stencil = basin_.stencil;
    const BlockLayout& layout = stencil.layout;
    const int64_t cell_index = layout.get_surface_index(column_index_);
    west_offset_ = layout.get_surface_index(column_index_ - kLaneCount) - cell_index;
    east_offset_ = layout.get_surface_index(column_index_ + kLaneCount) - cell_index;
    north_offset_ = layout.row_stride * layout.level_count;
    input_ = step_.input + cell_index;
    output_ = step_.output + cell_index;
    eastward_ = basin_.velocities.eastward.data() + cell_index;
    northward_ = basin_.velocities.northward.data() + cell_index;

    const double* counts = &stencil.level_counts[column_index_];
    level_counts_ = lanes_.select_lanes(load_vector(counts), Vector{});
    const RowCoefficients& row = group_row.coefficients;
    const Vector x_advection = row.x_advection * load_vector(&stencil.x_advection[x_index]);
    west_ = make_face(counts - 1, row.x_diffusion * load_vector(&stencil.west_diffusion[x_index]),
                      x_advection);
    east_ = make_face(counts + 1, row.x_diffusion * load_vector(&stencil.east_diffusion[x_index]),
                      -x_advection);
    south_ = make_face(counts - layout.row_stride, broadcast_value(row.south_diffusion),
                       broadcast_value(row.south_advection));
    north_ = make_face(counts + layout.row_stride, broadcast_value(row.north_diffusion),
                       broadcast_value(-row.north_advection));
  }

  // Every column is dry from this level down.
  int get_end_level() const {
    return basin_.stencil.block_level_counts[column_index_ / kBlockWidth];
  }
  // Calls visit.operator()<kind>(level) for each level from `first_level` <= 1 down to the end.
  template <typename Visitor>
  void visit_levels_downward(int first_level, const Visitor& visit) const {
    const int interior_end_level = get_interior_end_level();
    const int end_level = get_end_level();
    if (first_level == 0) visit.template operator()<LevelKind::kAny>(0);
    int level = 1;
    for (; level < interior_end_level; ++level)
      visit.template operator()<LevelKind::kInterior>(level);
    for (; level < end_level; ++level) visit.template operator()<LevelKind::kAny>(level);
  }
  template <typename Visitor>
  void visit_levels_upward(const Visitor& visit) const {
    const int interior_end_level = std::max(get_interior_end_level(), 1);
    int level = get_end_level() - 1;
    for (; level >= interior_end_level; --level) visit.template operator()<LevelKind::kAny>(level);
    for (; level > 0; --level) visit.template operator()<LevelKind::kInterior>(level);
    visit.template operator()<LevelKind::kAny>(0);
  }
  const LaneRange& get_lanes() const { return lanes_; }
  int64_t get_column_index() const { return column_index_; }
  Vector get_level_counts() const { return level_counts_; }
  const LevelCoefficients& get_level_coefficients(int level) const { return levels_[level]; }

  // Returns `value` in the columns that are wet at `level`, and +0.0 in the others.
  template <LevelKind kKind = LevelKind::kAny>
  Vector mask_dry(int level, Vector value) const {
    return mask_from_level<kKind>(level_counts_, level, value);
  }

  // `level` may be nz, which returns unspecified values.
  Vector load_input(int level) const { return load_vector(input_ + level * kBlockWidth); }
  template <LevelKind kKind = LevelKind::kAny>
  void store_lanes(double* values, Vector vector) const {
    if constexpr (kKind == LevelKind::kInterior) {
      store_vector(values, vector);
    } else {
      lanes_.store_lanes(values, vector);
    }
  }
  // Dry cells stay +0.0 even next to a non-finite value, so the buffers are safe to reuse.
  template <LevelKind kKind = LevelKind::kAny>
  void store_output(int level, Vector value) const {
    store_lanes<kKind>(output_ + level * kBlockWidth, mask_dry<kKind>(level, value));
  }

  // Each is nonnegative, and 0 for a closed face.
  template <LevelKind kKind = LevelKind::kAny>
  NeighbourWeights compute_weights(int level) const {
    const float* eastward = eastward_ + level * kBlockWidth;
    const float* northward = northward_ + level * kBlockWidth;
    const Vector west_velocity = load_vector(eastward);
    const Vector east_velocity = shift_in_east(west_velocity, load_vector(eastward + east_offset_));
    return {compute_weight<kKind>(west_, level, west_velocity),
            compute_weight<kKind>(east_, level, east_velocity),
            compute_weight<kKind>(south_, level, load_vector(northward)),
            compute_weight<kKind>(north_, level, load_vector(northward + north_offset_))};
  }

  // The sum of weight * (neighbour - centre), where `centre` is load_input(level).
  template <LevelKind kKind = LevelKind::kAny>
  Vector compute_horizontal_increment(int level, Vector centre) const {
    const NeighbourWeights weights = compute_weights<kKind>(level);
    const double* input = input_ + level * kBlockWidth;
    const Vector west = shift_in_west(load_vector(input + west_offset_), centre);
    const Vector east = shift_in_east(centre, load_vector(input + east_offset_));
    const Vector south = load_vector(input - north_offset_);
    const Vector north = load_vector(input + north_offset_);
    return (weights.west * (west - centre) + weights.east * (east - centre)) +
           (weights.south * (south - centre) + weights.north * (north - centre));
  }

  // Restoring and heat flux, where `surface` is load_input(0).
  Vector compute_surface_increment(Vector surface) const {
    const ForcingSample& sample = step_.forcing;
    const Forcing& forcing = basin_.parent.forcing;
    const Vector earlier = load_vector(sample.earlier_targets + forcing_index_);
    const Vector later = load_vector(sample.later_targets + forcing_index_);
    const Vector weather =
        sample.cosine_amplitude * load_vector(&forcing.weather_cosines[forcing_index_]) +
        sample.sine_amplitude * load_vector(&forcing.weather_sines[forcing_index_]);
    const Vector target =
        (earlier + sample.later_weight * (later - earlier)) + (sample.target_offset + weather);
    const double weight = step_.duration_s * basin_.stencil.restoring_rate;
    const double flux_weight = step_.duration_s * levels_[0].inverse_thickness;
    Vector heating = broadcast_value(flux_weight * sample.heat_flux_k_m_s);
    if (sample.earlier_fluxes != nullptr) [[unlikely]] {
      const Vector earlier_flux = load_vector(sample.earlier_fluxes + forcing_index_);
      const Vector later_flux = load_vector(sample.later_fluxes + forcing_index_);
      heating +=
          flux_weight * (earlier_flux + sample.later_flux_weight * (later_flux - earlier_flux));
    }
    return mask_dry(0, weight * (target - surface) + heating);
  }

  // The upward flux through the face below `level`; `difference` is lower minus upper temperature.
  template <LevelKind kKind = LevelKind::kAny>
  Vector compute_vertical_flux(int level, Vector difference) const {
    const LevelCoefficients& coefficients = levels_[level];
    return mask_dry<kKind>(level + 1,
                           select_max(coefficients.conductance_m_s * difference,
                                      coefficients.convective_conductance_m_s * difference));
  }

 private:
  struct Face {
    Vector open_level_counts;
    Vector diffusion;
    Vector advection;
  };

  int get_interior_end_level() const {
    if (!lanes_.is_full()) return 0;
    return basin_.stencil.block_open_level_counts[column_index_ / kBlockWidth] - 1;
  }

  template <LevelKind kKind>
  Vector mask_from_level(Vector level_counts, int level, Vector value) const {
    if constexpr (kKind == LevelKind::kInterior) return value;
    return level_counts > broadcast_value(level_indexes_[level]) ? value : Vector{};
  }

  template <LevelKind kKind>
  Vector compute_weight(const Face& face, int level, Vector velocity) const {
    const Vector weight = compute_upwind_weight(face.diffusion, face.advection, velocity);
    return mask_from_level<kKind>(face.open_level_counts, level, weight);
  }

  Face make_face(const double* neighbour_level_counts, Vector diffusion, Vector advection) const {
    return {select_min(level_counts_, load_vector(neighbour_level_counts)), diffusion, advection};
  }

  const BasinView& basin_;
  const Step& step_;
  const LevelCoefficients* levels_;
  const double* level_indexes_;
  LaneRange lanes_;
  int64_t column_index_;
  int64_t forcing_index_;
  int64_t west_offset_, east_offset_, north_offset_;  // To the adjacent groups' cells.
  const double* input_;
  double* output_;
  const float* eastward_;
  const float* northward_;
  Vector level_counts_;
  Face west_, east_, south_, north_;
};

// Calls visit(group) for the groups that cover `span`, except in blocks that are entirely dry.
template <typename Visitor>
void visit_row_groups(const BasinView& basin, const Step& step, RowSpan span,
                      const Visitor& visit) {
  const GroupRow row(basin, step, span);
  for (int x_index = span.x_begin & -kLaneCount; x_index < span.x_end; x_index += kLaneCount) {
    const ColumnGroup group(row, x_index);
    if (group.get_end_level() > 0) visit(group);
  }
}

// `view` is the whole basin.
template <typename Visitor>
void visit_groups(const BasinView& view, const Step& step, const Visitor& visit) {
  for (int y_index = 0; y_index < view.parent.grid.ny; ++y_index) {
    visit_row_groups(view, step, {y_index, 0, view.parent.grid.nx}, visit);
  }
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
