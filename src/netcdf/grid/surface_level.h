// Whether the only level of a variable lies at the sea surface.
#pragma once

#include "common/result.h"
#include "netcdf/file/dataset.h"

namespace parareal::netcdf {

// Fails if `coordinate` is vertical and has one value, which lies away from the surface.
Result<void> check_surface_level(const Variable& coordinate);

}  // namespace parareal::netcdf
