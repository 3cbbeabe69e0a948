// Recognizes files that store 0 on land without declaring it as a missing value.
#pragma once

#include "common/result.h"
#include "netcdf/regrid.h"
#include "netcdf/units.h"
#include "netcdf/water_mask.h"

namespace parareal::netcdf {

// Takes records on the model's grid, converted with their zeros as values and as missing values.
// Returns them without the zeros that stand for land, which would enter coastal means, and with
// those in the water. Fails if a zero could be either. `has_missing_values` shows that the file has
// another way to mark land.
Result<RegriddedField> remove_zeros_on_land(RegriddedField with_zeros, RegriddedField without_zeros,
                                            const WaterMask& mask, Quantity quantity,
                                            bool has_missing_values);

}  // namespace parareal::netcdf
