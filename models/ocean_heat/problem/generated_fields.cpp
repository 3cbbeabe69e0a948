#include "ocean_heat/problem/generated_fields.h"

#include <random>
#include <utility>

#include "ocean_heat/support/portable_math.h"

namespace parareal::ocean_heat {
namespace {

constexpr double kSurfaceThicknessM = 10;
constexpr double kEddyWavelengthM = 1e5;
constexpr double kThermoclineDepthM = 400;

std::vector<double> compute_geometric_faces(int level_count, double thickness_m, double ratio) {
  std::vector<double> faces_m = {0.0};
  for (int level = 0; level < level_count; ++level) {
    faces_m.push_back(faces_m.back() + thickness_m);
    thickness_m *= ratio;
  }
  return faces_m;
}

double compute_squared_length(double x, double y) { return x * x + y * y; }

}  // namespace

BasinShape generate_shape(int64_t seed) {
  if (seed == 0) return {};
  // The standard specifies this engine's output, but not that of its distributions.
  std::mt19937_64 engine(seed);
  const auto draw_uniform = [&](double minimum, double maximum) {
    return minimum + (maximum - minimum) * static_cast<double>(engine() >> 11) * 0x1p-53;
  };
  return {.coast_amplitude = draw_uniform(0.03, 0.05),
          .coast_phase = draw_uniform(0, 1),
          .shelf_width = draw_uniform(0.06, 0.1),
          .island_x = draw_uniform(0.55, 0.8),
          .island_y = draw_uniform(0.6, 0.8),
          .island_radius = draw_uniform(0.04, 0.08),
          .seamount_x = draw_uniform(0.35, 0.65),
          .seamount_y = draw_uniform(0.2, 0.4),
          .seamount_height = draw_uniform(0.45, 0.75),
          .eddy_amplitude_k = draw_uniform(0.75, 1.25),
          .eddy_phase_x = draw_uniform(0, 1),
          .eddy_phase_y = draw_uniform(0, 1)};
}

Axis generate_depth_axis(int level_count, double depth_m) {
  if (level_count == 1 || level_count * kSurfaceThicknessM >= depth_m) {
    return make_axis_from_faces(compute_geometric_faces(level_count, depth_m / level_count, 1));
  }
  double low_ratio = 1;
  double high_ratio = depth_m / kSurfaceThicknessM;
  for (int iteration = 0; iteration < 70; ++iteration) {
    const double ratio = (low_ratio + high_ratio) / 2;
    const double total_m = compute_geometric_faces(level_count, kSurfaceThicknessM, ratio).back();
    (total_m > depth_m ? high_ratio : low_ratio) = ratio;
  }
  return make_axis_from_faces(compute_geometric_faces(level_count, kSurfaceThicknessM, low_ratio));
}

std::vector<double> generate_bathymetry(const Grid& grid, const BasinShape& shape, double depth_m) {
  std::vector<double> floor_depths_m;
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    const double y = (y_index + 0.5) / grid.ny;
    const double coast = shape.coast_amplitude * (1 + compute_sine(1.5 * y + shape.coast_phase));
    for (int x_index = 0; x_index < grid.nx; ++x_index) {
      const double x = (x_index + 0.5) / grid.nx;
      const bool is_island = compute_squared_length(x - shape.island_x, y - shape.island_y) <
                             shape.island_radius * shape.island_radius;
      const double shelf =
          (1 + 29 * compute_hyperbolic_tangent((x - coast) / shape.shelf_width)) / 30;
      const double seamount = compute_exponential(
          -compute_squared_length(x - shape.seamount_x, y - shape.seamount_y) / 0.01);
      floor_depths_m.push_back(
          x < coast || is_island ? 0.0 : depth_m * shelf * (1 - shape.seamount_height * seamount));
    }
  }
  return floor_depths_m;
}

GeneratedTemperature::GeneratedTemperature(const Grid& grid, const BasinShape& shape,
                                           std::span<const double> surface_means) {
  for (const double y_m : grid.y.centres_m) {
    const double amplitude_k =
        shape.eddy_amplitude_k * compute_sine(y_m / kEddyWavelengthM + shape.eddy_phase_y);
    for (const double x_m : grid.x.centres_m) {
      const double eddy = amplitude_k * compute_sine(x_m / kEddyWavelengthM + shape.eddy_phase_x);
      surface_anomalies_.push_back(surface_means[surface_anomalies_.size()] - kDeepTemperature +
                                   eddy);
    }
  }
  for (const double depth_m : grid.z.centres_m) {
    level_factors_.push_back(compute_exponential(-depth_m / kThermoclineDepthM));
  }
}

}  // namespace parareal::ocean_heat
