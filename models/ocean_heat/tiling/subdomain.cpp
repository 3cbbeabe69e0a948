#include "ocean_heat/tiling/subdomain.h"

#include <algorithm>
#include <vector>

namespace parareal::ocean_heat {
namespace {

// The westmost column that is ever computed starts a block, so that its vector is full.
Region choose_window(const Grid& grid, const Region& tile, int halo_depth) {
  Region window = expand_region(tile, halo_depth, get_whole_region(grid));
  window.x_begin = std::max(0, window.x_begin - (kBlockWidth - 1));
  return window;
}

std::vector<double> extract_values(const std::vector<double>& values, int begin, int end) {
  return {values.begin() + begin, values.begin() + end};
}

Axis extract_axis(const Axis& axis, int begin, int end) {
  return {extract_values(axis.centres_m, begin, end), extract_values(axis.faces_m, begin, end + 1)};
}

std::optional<FaceVelocities> extract_velocities(const Basin& parent, const FaceVelocities& source,
                                                 const Region& window, const Grid& grid) {
  if (grid.get_cell_count() == parent.grid.get_cell_count()) return std::nullopt;
  const BlockLayout layout(grid);
  FaceVelocities velocities(grid);
  for (const auto component : {&FaceVelocities::eastward, &FaceVelocities::northward}) {
    copy_window(
        parent.stencil.layout, (source.*component).data(), window, 0, grid.nz,
        [&](int64_t column_index, int level) {
          return &(
              velocities.*
              component)[layout.get_surface_index(column_index) + int64_t{level} * kBlockWidth];
        });
  }
  return velocities;
}

}  // namespace

Grid extract_grid(const Grid& parent, const Region& window, int level_count) {
  Grid grid{.nx = window.get_width(),
            .ny = window.get_height(),
            .nz = level_count,
            .x = extract_axis(parent.x, window.x_begin, window.x_end),
            .y = extract_axis(parent.y, window.y_begin, window.y_end),
            .z = extract_axis(parent.z, 0, level_count),
            .row_scales = extract_values(parent.row_scales, window.y_begin, window.y_end),
            .face_scales = extract_values(parent.face_scales, window.y_begin, window.y_end + 1),
            .level_counts = {}};
  for (int y_index = window.y_begin; y_index < window.y_end; ++y_index) {
    for (int x_index = window.x_begin; x_index < window.x_end; ++x_index) {
      grid.level_counts.push_back(std::min(parent.get_level_count(x_index, y_index), level_count));
    }
  }
  return grid;
}

Subdomain::Subdomain(const Basin& parent, const Region& tile, int halo_depth, int level_count,
                     int64_t step_index)
    : parent_(parent),
      parent_velocities_(parent.get_velocities(step_index)),
      parent_tile_(tile),
      halo_depth_(halo_depth),
      window_(choose_window(parent.grid, tile, halo_depth)),
      grid_(extract_grid(parent.grid, window_, level_count)),
      stencil_(grid_, parent.mixing),
      velocities_(extract_velocities(parent, *parent_velocities_, window_, grid_)) {}

BasinView Subdomain::get_view() const {
  return {parent_, stencil_, velocities_ ? *velocities_ : *parent_velocities_, window_.x_begin,
          window_.y_begin};
}

Region Subdomain::convert_from_parent(const Region& region) const {
  return {region.x_begin - window_.x_begin, region.x_end - window_.x_begin,
          region.y_begin - window_.y_begin, region.y_end - window_.y_begin};
}

void Subdomain::load_field(std::span<const double> tile_state, double* field) const {
  copy_state_to_blocks(grid_, get_tile(), tile_state, field);
}

void Subdomain::store_field(const double* field, std::span<double> tile_state) const {
  copy_blocks_to_state(grid_, get_tile(), field, tile_state);
}

}  // namespace parareal::ocean_heat
