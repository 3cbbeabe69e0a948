// The water of a job's bathymetry that its model lacks.
#pragma once

#include "netcdf/ocean/water_mask.h"

namespace parareal::netcdf {

// Whether `grid`, which has levels, ends above the last one of `field`. Deeper water is not dry.
Result<bool> omits_last_level(const OceanField& field, const TargetGrid& grid);

// As check_dry_fraction, for the water above `max_depth_m` and without a limit.
double measure_dry_fraction(const TargetGrid& grid, std::span<const double> layer_edges_m,
                            const BasinInputs& basin, double max_depth_m);

// Returns the fraction of the water's volume that has no initial temperature, or that lies below
// the last layer of `reference`, the three-dimensional input that gives the grid. Water that
// `region` excludes does not count. Fails above the key max_dry_fraction.
InputResult<double> check_dry_fraction(const OceanField& reference, const InputOptions& bathymetry,
                                       const Region& region, const TargetGrid& grid,
                                       std::span<const double> layer_edges_m,
                                       const BasinInputs& basin);

}  // namespace parareal::netcdf
