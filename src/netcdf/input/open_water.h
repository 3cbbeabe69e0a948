// Distinguishes the land of an initial temperature from holes in its data.
#pragma once

#include <span>

#include "common/result.h"
#include "netcdf/input/ocean_field.h"

namespace parareal::netcdf {

// Fails if `values` are missing where no difference between the coasts of two
// data sets explains it.
Result<void> check_open_water(const OceanField& field, const TargetGrid& grid,
                              const RegriddedField& bathymetry, std::span<const double> values);

}  // namespace parareal::netcdf
