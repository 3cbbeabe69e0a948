#include "ocean_heat/basin/stencil.h"

#include <algorithm>
#include <numeric>

#include "ocean_heat/support/portable_math.h"

namespace parareal::ocean_heat {
namespace {

constexpr double kSurfaceMixingDepthM = 20;

// 1 / distance across a face; 0 at the two walls.
double compute_inverse_spacing(const Axis& axis, int face_index) {
  const bool is_wall = face_index == 0 || face_index == static_cast<int>(axis.centres_m.size());
  return is_wall ? 0.0 : 1 / axis.get_spacing(face_index);
}

// Advection factors are face length / cell area.
RowCoefficients compute_row_coefficients(const Grid& grid, double diffusivity_m2_s, int y_index) {
  const double scale = grid.row_scales[y_index];
  const double south = grid.face_scales[y_index] / (scale * grid.y.get_width(y_index));
  const double north = grid.face_scales[y_index + 1] / (scale * grid.y.get_width(y_index));
  return {
      .x_diffusion = diffusivity_m2_s / (scale * scale),
      .x_advection = 1 / scale,
      .south_diffusion = diffusivity_m2_s * south * compute_inverse_spacing(grid.y, y_index),
      .south_advection = south,
      .north_diffusion = diffusivity_m2_s * north * compute_inverse_spacing(grid.y, y_index + 1),
      .north_advection = north};
}

LevelCoefficients compute_level_coefficients(const Axis& z, const Mixing& mixing, int level) {
  const double diffusivity_m2_s =
      mixing.background_diffusivity_m2_s +
      mixing.surface_diffusivity_m2_s *
          compute_exponential(-z.faces_m[level + 1] / kSurfaceMixingDepthM);
  const double inverse_spacing = compute_inverse_spacing(z, level + 1);
  return {.conductance_m_s = diffusivity_m2_s * inverse_spacing,
          .convective_conductance_m_s =
              (diffusivity_m2_s + mixing.convective_diffusivity_m2_s) * inverse_spacing,
          .inverse_thickness = 1 / z.get_width(level)};
}

}  // namespace

Stencil::Stencil(const Grid& grid, const Mixing& mixing)
    : layout(grid),
      level_indexes(grid.nz + 1),
      west_diffusion(layout.row_stride),
      east_diffusion(layout.row_stride),
      x_advection(layout.row_stride),
      restoring_rate(mixing.piston_velocity_m_s / grid.z.get_width(0)),
      level_counts(make_column_field(
          grid, [&](int x_index, int y_index) { return grid.get_level_count(x_index, y_index); })),
      block_level_counts(layout.get_column_count() / kBlockWidth),
      block_open_level_counts(block_level_counts.size()) {
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    rows.push_back(compute_row_coefficients(grid, mixing.horizontal_diffusivity_m2_s, y_index));
  }
  std::iota(level_indexes.begin(), level_indexes.end(), 0.0);
  for (int level = 0; level < grid.nz; ++level) {
    levels.push_back(compute_level_coefficients(grid.z, mixing, level));
  }
  for (int x_index = 0; x_index < grid.nx; ++x_index) {
    x_advection[x_index] = 1 / grid.x.get_width(x_index);
    west_diffusion[x_index] = x_advection[x_index] * compute_inverse_spacing(grid.x, x_index);
    east_diffusion[x_index] = x_advection[x_index] * compute_inverse_spacing(grid.x, x_index + 1);
  }
  for (int64_t column = layout.row_stride; column < layout.get_column_count() - layout.row_stride;
       column += kBlockWidth) {
    const double* counts = &level_counts[column];
    double minimum = std::min(counts[-1], counts[kBlockWidth]);
    double maximum = 0;
    for (int lane = 0; lane < kBlockWidth; ++lane) {
      minimum =
          std::min(std::min(minimum, counts[lane]),
                   std::min(counts[lane - layout.row_stride], counts[lane + layout.row_stride]));
      maximum = std::max(maximum, counts[lane]);
    }
    block_level_counts[column / kBlockWidth] = static_cast<int>(maximum);
    block_open_level_counts[column / kBlockWidth] = static_cast<int>(minimum);
  }
}

}  // namespace parareal::ocean_heat
