// The entries of the input report for ocean-heat.
#pragma once

#include "netcdf/input/input_report.h"
#include "netcdf/ocean/record_selection.h"

namespace parareal::netcdf {

nlohmann::json describe_grid(const TargetGrid& grid);
nlohmann::json describe_ocean_input(const OceanField& field, const InputPlan& plan,
                                    const ValueSummary& summary);

}  // namespace parareal::netcdf
