// Converts the input boundary_temperature to the model's open boundary.
#pragma once

#include "common/result.h"
#include "ocean_heat/basin/grid.h"
#include "ocean_heat/basin/open_boundary.h"
#include "ocean_heat/problem/inputs.h"

namespace parareal::ocean_heat {

// A wet column on an edge is open if any record has its surface value; every record must then have
// it. A missing value below the surface is replaced by the one above it.
Result<OpenBoundary> make_open_boundary(const Grid& grid, const Inputs& inputs);

}  // namespace parareal::ocean_heat
