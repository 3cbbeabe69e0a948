// Repeats the checks that depend on the job's land for inputs that were converted with other land.
#pragma once

#include <cmath>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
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
  nlohmann::json zero_pattern{};  // From ZeroPattern::format_description, or null.
  // Calls its argument with each record until that returns false. It is null for currents, which
  // are stored adjusted, and with a hash of their coast.
  std::function<Result<void>(const std::function<bool(std::span<const double>)>&)> visit_records{};
};

// `converted_basin` and `basin` are the grid, bathymetry and initial temperature of the input's
// conversion and of the job. The axes that both have are equal. Fails unless the input's file would
// give the job the same values without a further key.
Result<void> check_stored_input(const StoredInput& input, const InputArrays& converted_basin,
                                const InputArrays& basin);

// What the conversions of a bathymetry and of the input that gives the layers state.
struct DryWaterLimits {
  std::optional<double> max_dry_fraction;
  bool allows_missing = false;
  bool omits_last_level = false;
  double max_depth_m = INFINITY;
};

// Repeats check_dry_fraction for a `basin` whose bathymetry and levels were converted separately.
Result<void> check_stored_volume(const InputArrays& basin, const DryWaterLimits& limits);

// Whether the model has the same wet cells with both.
Result<bool> has_same_water(const InputArrays& basin, const InputArrays& other_basin);

// The edges of the layers of `basin`, which has the array "depth".
std::vector<double> compute_layer_edges(const InputArrays& basin);

}  // namespace parareal::netcdf
