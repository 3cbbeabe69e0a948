#include "netcdf/ocean/dry_volume.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace parareal::netcdf {
namespace {

// Covers the rounding of depths to float.
constexpr double kDepthMargin = 1 + 1e-4;

// Of the water's volume.
struct DryFractions {
  double within_layers = 0;
  double below_layers = 0;
};

double compute_cell_width(std::span<const double> centres, size_t index) {
  const size_t first = index == 0 ? 0 : index - 1;
  const size_t last = std::min(index + 1, centres.size() - 1);
  return (centres[last] - centres[first]) / static_cast<double>(last - first);
}

DryFractions measure_dry_fractions(const TargetGrid& grid, std::span<const double> edges_m,
                                   const BasinInputs& basin, double max_depth_m) {
  const size_t nx = grid[kLongitude].size(), column_count = basin.bathymetry.values.size();
  double total_volume = 0, inner_volume = 0, lower_volume = 0;
  for (size_t column = 0; column < column_count; ++column) {
    const double floor_m = basin.bathymetry.values[column];
    if (!(floor_m > 0)) continue;
    const double area = compute_cell_width(grid[kLongitude], column % nx) *
                        compute_cell_width(grid[kLatitude], column / nx) *
                        std::abs(std::cos(grid[kLatitude][column / nx] * std::numbers::pi / 180));
    const double covered_m = std::min(floor_m, edges_m.back());
    const double depth_m = std::max(covered_m, std::min(floor_m, max_depth_m));
    total_volume += area * depth_m;
    if (depth_m > kDepthMargin * covered_m) lower_volume += area * (depth_m - covered_m);
    if (basin.initial_temperature.empty()) continue;
    // The model's column ends at its first missing value.
    for (size_t level = 0; level < grid[kDepth].size() && grid[kDepth][level] < floor_m; ++level) {
      if (!std::isnan(basin.initial_temperature[level * column_count + column])) continue;
      inner_volume += area * (covered_m - edges_m[level]);
      break;
    }
  }
  if (total_volume == 0) return {};
  return {inner_volume / total_volume, lower_volume / total_volume};
}

KeyChoice make_fraction_choice(const InputOptions& options, double fraction) {
  return options.make_choice("max_dry_fraction",
                             fraction < 0.99 ? format_upper_limit(fraction) : "1",
                             "that water becomes land");
}

}  // namespace

Result<bool> omits_last_level(const OceanField& field, const TargetGrid& grid) {
  const Result<Axis> axis = field.source.read_axis(kDepth);
  RETURN_IF_ERROR(axis);
  return kDepthMargin * grid[kDepth].back() < axis->coordinates.back();
}

double measure_dry_fraction(const TargetGrid& grid, std::span<const double> layer_edges_m,
                            const BasinInputs& basin, double max_depth_m) {
  const DryFractions fractions = measure_dry_fractions(grid, layer_edges_m, basin, max_depth_m);
  return std::min(1.0, fractions.within_layers + fractions.below_layers);
}

InputResult<double> check_dry_fraction(const OceanField& reference, const InputOptions& bathymetry,
                                       const Region& region, const TargetGrid& grid,
                                       std::span<const double> layer_edges_m,
                                       const BasinInputs& basin) {
  const Result<bool> omits_levels = omits_last_level(reference, grid);
  RETURN_IF_ERROR(omits_levels);
  const double bottom_m = layer_edges_m.back();
  const DryFractions fractions = measure_dry_fractions(
      grid, layer_edges_m, basin, *omits_levels ? bottom_m : region.max_depth_m.value_or(INFINITY));
  const double fraction = std::min(1.0, fractions.within_layers + fractions.below_layers);
  const bool is_key_of_reference =
      reference.options.max_dry_fraction ||
      (!bathymetry.max_dry_fraction && !basin.initial_temperature.empty());
  const InputOptions& options = is_key_of_reference ? reference.options : bathymetry;
  const double limit = options.max_dry_fraction.value_or(
      reference.options.allows_missing ? fractions.within_layers : 0);
  if (fraction <= limit) return fraction;
  if (fractions.below_layers <= options.max_dry_fraction.value_or(0)) {
    return InputError(
        make_error(
            ErrorCode::kInvalidArgument,
            "it lacks {:.3g}% of the water of model.inputs.bathymetry; expected at most {:.3g}%",
            100 * fraction, 100 * limit),
        {make_fraction_choice(options, fraction)},
        "Otherwise fill the missing values first (cdo setmisstonn).");
  }
  std::vector<KeyChoice> choices = {{kRegionTableName, "max_depth_m",
                                     fmt::to_string(std::min(round_coordinate(bottom_m), 12000.0)),
                                     "the model's ocean ends at that depth"}};
  if (fractions.within_layers == 0 || limit == fractions.within_layers)
    choices.push_back(make_fraction_choice(options, fraction));
  return InputError(make_error(ErrorCode::kInvalidArgument,
                               "its last layer ends at {:g} m, and {:.3g}% of the water of "
                               "model.inputs.bathymetry lies deeper",
                               bottom_m, 100 * fractions.below_layers),
                    choices, "Otherwise use a file with deeper levels.");
}

}  // namespace parareal::netcdf
