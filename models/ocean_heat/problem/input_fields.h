// Converts input arrays on a latitude-longitude grid to the model's fields.
#pragma once

#include <span>
#include <vector>

#include "common/result.h"
#include "ocean_heat/basin/basin.h"
#include "ocean_heat/problem/inputs.h"

namespace parareal::ocean_heat {

// Without `bounds_m`, faces lie midway between the centres, and the first is the surface.
Axis make_depth_axis(std::span<const double> depths_m, std::span<const double> bounds_m = {});

// A grid on the sphere that is wet everywhere. An axis of one value spans `default_cell_size_m`.
Grid make_spherical_grid(const Inputs& inputs, double default_cell_size_m, Axis depth_axis);

// The faces of a horizontal axis of such a grid.
std::vector<double> convert_faces_to_degrees(const Axis& axis);

// Ends each column above its first missing value of `temperatures`[nz][ny][nx].
void apply_temperature_mask(std::span<const double> temperatures, Grid& grid);

// Averages the cell-centre velocities to the open faces. Missing values count as 0.
FaceVelocities interpolate_currents(const Grid& grid, const CurrentRecord& record);

// Converts records [ny][nx] to the block layout, and divides them by `divisor`. A missing value is
// replaced by the nearest one in its record.
Result<SurfaceRecords> make_surface_records(const Grid& grid, const InputRecords& input,
                                            double divisor = 1);

}  // namespace parareal::ocean_heat
