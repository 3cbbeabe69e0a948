// Distinguishes accumulations over one record from totals since an earlier time and from means of
// shorter accumulations, whose files have the same attributes.
#pragma once

#include <span>

#include "common/result.h"
#include "netcdf/input/record_selection.h"

namespace parareal::netcdf {

// `fluxes` holds one record for each of `records`, divided by its period.
Result<void> check_accumulation_period(const OceanField& field, const TargetGrid& grid,
                                       std::span<const SelectedRecord> records,
                                       std::span<const double> fluxes);

}  // namespace parareal::netcdf
