// Repeats the checks that depend on the job's land for inputs that were converted with other land.
#pragma once

#include <functional>
#include <span>

#include "netcdf/ocean/water_mask.h"

namespace parareal::netcdf {

// A converted input, with the keys of its conversion on which those checks depend.
struct StoredInput {
  OceanFieldType type;
  // Has the edges, the wall flags and allows_missing. Only the presence of missing_values and of
  // land_value counts.
  InputOptions options;
  bool is_dated = false;
  bool has_missing_values = true;
  // Calls its argument with each record until that returns false. It is null for currents, which
  // are stored adjusted, and with a hash of their coast.
  std::function<Result<void>(const std::function<bool(std::span<const double>)>&)> visit_records{};
};

// `converted_basin` and `basin` are the grid, bathymetry and initial temperature of the input's
// conversion and of the job. The axes that both have are equal. Fails unless the input's file would
// give the job the same values without a further key.
Result<void> check_stored_input(const StoredInput& input, const InputArrays& converted_basin,
                                const InputArrays& basin);

// For a `basin` with a bathymetry and levels that were converted separately, so that no
// max_dry_fraction applied to them. Fails if the model lacks any water above `max_depth_m`.
Result<void> check_stored_volume(const InputArrays& basin, double max_depth_m);

// Whether the model has the same wet cells with both.
Result<bool> has_same_water(const InputArrays& basin, const InputArrays& other_basin);

// The edges of the layers of `basin`, which has the array "depth".
std::vector<double> compute_layer_edges(const InputArrays& basin);

}  // namespace parareal::netcdf
