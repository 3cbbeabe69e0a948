// Recognizes files that store 0 on land or for absent data, without declaring it as a missing
// value.
#pragma once

#include "common/result.h"
#include "netcdf/file/units.h"
#include "netcdf/grid/regrid.h"
#include "netcdf/input/record_selection.h"
#include "netcdf/input/water_mask.h"

namespace parareal::netcdf {

// Takes records on the model's grid, converted with their zeros as values and as missing values.
// Returns them without the zeros that stand for land, which would enter coastal means, and with
// those in the water. Fails if a zero could be either. `has_missing_values` shows that the file has
// another way to mark land. The file stores `zero` for 0.
Result<RegriddedField> remove_zeros_on_land(RegriddedField with_zeros, RegriddedField without_zeros,
                                            const WaterMask& mask, Quantity quantity,
                                            bool has_missing_values, double zero,
                                            bool uses_earlier_rules);

// Fails if a level of a temperature input has zeros that the records or the level next to it
// contradict. `values` holds all `records`, with errors up to `precision`.
Result<void> check_zero_levels(const Shape& shape, const WaterMask& mask,
                               std::span<const SelectedRecord> records,
                               std::span<const double> values, double precision);

}  // namespace parareal::netcdf
