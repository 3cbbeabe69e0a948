// The model's grid, from the job's region and the axes of its first input.
#pragma once

#include <span>
#include <vector>

#include "common/result.h"
#include "netcdf/input/ocean_field.h"

namespace parareal::netcdf {

Result<TargetGrid> make_target_grid(const OceanField& reference, const Region& region);

// Returns the faces of the first `level_count` levels of `reference`, starting at the surface, or
// nothing if the file does not give them. A continuation has no new grid, and keeps its layers.
Result<std::vector<double>> select_depth_bounds(const OceanField& reference, const Region& region,
                                                size_t level_count, bool is_new_grid);

}  // namespace parareal::netcdf
