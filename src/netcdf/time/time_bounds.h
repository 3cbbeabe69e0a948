// Checks of the intervals that a time axis declares.
#pragma once

#include "netcdf/time/record_times.h"

namespace parareal::netcdf {

// Whether a record has bounds of several years, as the means of a climatology do.
bool has_multiyear_bounds(const RecordTimes& times, double spacing_days);

// Reduces the bounds of a climatology to its first year, and removes bounds without a width.
void normalize_bounds(bool is_climatology, double spacing_days, RecordTimes& times);

// Fails unless all records have bounds, which contain their stamps and adjoin, in a climatology
// within the year. cdo bounds a mean by the first and last stamp that it averaged, and only the
// resulting gaps or overlaps show that. The bounds of a single record therefore fail too.
Result<void> check_bounds(const RecordTimes& times, bool is_climatology);

}  // namespace parareal::netcdf
