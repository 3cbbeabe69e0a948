// The finite-volume grid: geometry and wet mask.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace parareal::ocean_heat {

// Cell i lies between faces i and i + 1.
struct Axis {
  std::vector<double> centres_m;
  std::vector<double> faces_m;

  double get_width(int index) const { return faces_m[index + 1] - faces_m[index]; }
  // The distance between the two centres that an interior face separates.
  double get_spacing(int face_index) const {
    return centres_m[face_index] - centres_m[face_index - 1];
  }
};

Axis make_axis_from_faces(std::vector<double> faces_m);

struct Grid {
  int nx = 0;
  int ny = 0;
  int nz = 0;
  Axis x;  // Eastward; on a sphere, measured along the equator.
  Axis y;  // Northward.
  Axis z;  // Depth.
  // True distance per unit of x: 1 on a plane, cos(latitude) on a sphere.
  std::vector<double> row_scales;   // [ny], averaged over the row.
  std::vector<double> face_scales;  // [ny + 1], at the faces of y.
  std::vector<int> level_counts;    // [ny][nx]: the wet levels, from the surface down.

  // 0 outside the grid.
  int get_level_count(int x_index, int y_index) const {
    const bool is_inside = x_index >= 0 && x_index < nx && y_index >= 0 && y_index < ny;
    return is_inside ? level_counts[y_index * nx + x_index] : 0;
  }
  double get_area_m2(int x_index, int y_index) const {
    return x.get_width(x_index) * row_scales[y_index] * y.get_width(y_index);
  }
  int64_t get_column_count() const { return int64_t{nx} * ny; }
  int64_t get_cell_count() const { return get_column_count() * nz; }
  // The index in a state as the service sees it: x fastest, then y, then z.
  int64_t get_state_index(int x_index, int y_index, int level) const {
    return (int64_t{level} * ny + y_index) * nx + x_index;
  }
  int64_t count_wet_cells() const;

  // Calls visit(x_index, y_index, level) for each wet cell, in state order.
  template <typename Visitor>
  void visit_wet_cells(const Visitor& visit) const {
    for (int level = 0; level < nz; ++level) {
      for (int y_index = 0; y_index < ny; ++y_index) {
        for (int x_index = 0; x_index < nx; ++x_index) {
          if (level < level_counts[y_index * nx + x_index]) visit(x_index, y_index, level);
        }
      }
    }
  }
};

// A planar grid of square cells, wet everywhere.
Grid make_planar_grid(int nx, int ny, double cell_size_m, Axis depth_axis);

// Makes the cells dry whose centres are not above `floor_depths_m`[ny][nx]. NaN is land.
void apply_bathymetry(std::span<const double> floor_depths_m, Grid& grid);

}  // namespace parareal::ocean_heat
