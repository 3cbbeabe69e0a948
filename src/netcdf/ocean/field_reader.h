// Assembles one input of ocean-heat from the records of its files.
#pragma once

#include <vector>

#include "common/result.h"
#include "netcdf/input/input_report.h"
#include "netcdf/ocean/record_selection.h"
#include "netcdf/ocean/water_mask.h"

namespace parareal::netcdf {

struct OceanRecords {
  RegriddedField field;       // Only bathymetry has valid fractions.
  std::vector<double> times;  // Of each record, as in make_record_axis.
  ValueSummary summary;
};

// Bathymetry is positive down and missing on land.
InputResult<OceanRecords> read_ocean_field(const OceanField& field, const InputPlan& plan,
                                           const TargetGrid& grid, const BasinInputs& basin);

}  // namespace parareal::netcdf
