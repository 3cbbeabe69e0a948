#include "ocean_heat/basin/grid.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace parareal::ocean_heat {
namespace {

Axis make_uniform_axis(int cell_count, double cell_size_m) {
  std::vector<double> faces_m(cell_count + 1);
  for (int index = 0; index <= cell_count; ++index) faces_m[index] = index * cell_size_m;
  return make_axis_from_faces(std::move(faces_m));
}

}  // namespace

Axis make_axis_from_faces(std::vector<double> faces_m) {
  std::vector<double> centres_m(faces_m.size() - 1);
  for (size_t index = 0; index < centres_m.size(); ++index) {
    centres_m[index] = (faces_m[index] + faces_m[index + 1]) / 2;
  }
  return {std::move(centres_m), std::move(faces_m)};
}

int64_t Grid::count_wet_cells() const {
  return std::accumulate(level_counts.begin(), level_counts.end(), int64_t{0});
}

Grid make_planar_grid(int nx, int ny, double cell_size_m, Axis depth_axis) {
  const int nz = static_cast<int>(depth_axis.centres_m.size());
  return {.nx = nx,
          .ny = ny,
          .nz = nz,
          .x = make_uniform_axis(nx, cell_size_m),
          .y = make_uniform_axis(ny, cell_size_m),
          .z = std::move(depth_axis),
          .row_scales = std::vector<double>(ny, 1.0),
          .face_scales = std::vector<double>(ny + 1, 1.0),
          .level_counts = std::vector<int>(int64_t{nx} * ny, nz)};
}

void apply_bathymetry(std::span<const double> floor_depths_m, Grid& grid) {
  const std::vector<double>& depths_m = grid.z.centres_m;
  for (size_t column = 0; column < floor_depths_m.size(); ++column) {
    const auto first_dry = std::ranges::partition_point(
        depths_m, [&](double depth_m) { return depth_m < floor_depths_m[column]; });
    grid.level_counts[column] =
        std::min(grid.level_counts[column], static_cast<int>(first_dry - depths_m.begin()));
  }
}

}  // namespace parareal::ocean_heat
