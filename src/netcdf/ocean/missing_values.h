// Distinguishes an input whose coast differs from the job's from one that lacks data.
#pragma once

#include <span>

#include "common/result.h"
#include "netcdf/ocean/record_selection.h"
#include "netcdf/ocean/water_mask.h"

namespace parareal::netcdf {

// In both, `values` holds one record in the layout of `mask` for each of `records`.
Result<void> check_empty_records(const OceanField& field, std::span<const SelectedRecord> records,
                                 std::span<const double> values);
InputResult<void> check_missing_values(const OceanField& field, const TargetGrid& grid,
                                       const WaterMask& mask,
                                       std::span<const SelectedRecord> records,
                                       std::span<const double> values);

}  // namespace parareal::netcdf
