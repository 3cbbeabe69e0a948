// Reads the values of one input of ocean-heat, in the model's units and on its grid.
#pragma once

#include <span>

#include "common/result.h"
#include "netcdf/ocean_field.h"
#include "netcdf/regrid.h"

namespace parareal::netcdf {

// `bathymetry` is the job's, or null. `depths_m` are the grid's levels.
Result<RegriddedField> convert_field_values(const OceanField& field, const GridWeights& weights,
                                            const RegriddedField* bathymetry,
                                            std::span<const double> depths_m, Warnings& warnings);

}  // namespace parareal::netcdf
