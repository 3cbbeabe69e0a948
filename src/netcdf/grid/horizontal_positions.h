// Whether the one-dimensional axes of a variable give the geographic positions of its points.
#pragma once

#include <vector>

#include "common/result.h"
#include "netcdf/file/dataset.h"
#include "netcdf/grid/regrid.h"

namespace parareal::netcdf {

// Checks the points that `weights` read against the variable's grid_mapping, and against the
// two-dimensional ones of `coordinates`. A tripolar grid is regular except in the Arctic.
Result<void> check_horizontal_positions(const Variable& variable, const Variable& latitude,
                                        const Variable& longitude,
                                        std::vector<Variable> coordinates,
                                        const GridWeights& weights);

}  // namespace parareal::netcdf
