// Reads the values of one input of ocean-heat, in the model's units and on its grid.
#pragma once

#include <span>

#include "common/result.h"
#include "netcdf/ocean/land_value.h"
#include "netcdf/ocean/record_selection.h"
#include "netcdf/ocean/zero_pattern.h"

namespace parareal::netcdf {

struct ConvertedRecords {
  RegriddedField field;
  double precision = 0;        // Bounds the error of packing a value or of rounding it to float.
  ZeroPattern zero_pattern{};  // Common to all records.
  SeriesLand series_land{};    // Of the undeclared zeros of a flux.
};

// `records` lie in the one file of `field`, and have the same conversion.
InputResult<ConvertedRecords> convert_records(const OceanField& field,
                                              std::span<const SelectedRecord> records,
                                              const TargetGrid& grid, const WaterMask& water);

}  // namespace parareal::netcdf
