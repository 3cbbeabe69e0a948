// Finds an undeclared fill value by comparing an input with the job's coast.
#pragma once

#include <optional>

#include "netcdf/ocean/water_mask.h"

namespace parareal::netcdf {

// Returns the value that the top level of each of `records` has on most of the job's land, and
// nowhere in its interior water. It must occur in several rows and columns, since a field that
// varies along one axis is constant on a straight wall.
std::optional<double> find_land_constant(const OceanFieldType& type, const TargetGrid& grid,
                                         const WaterMask& water, std::span<const double> records);

}  // namespace parareal::netcdf
