#include "netcdf/ocean/water_mask.h"

#include <algorithm>
#include <cmath>

namespace parareal::netcdf {
namespace {

// The wet levels of each column, as the model counts them.
std::vector<size_t> count_wet_levels(const TargetGrid& grid, const BasinInputs& basin) {
  const std::vector<double> depths_m = grid[kDepth].empty() ? std::vector{0.0} : grid[kDepth];
  std::vector<size_t> level_counts(grid[kLatitude].size() * grid[kLongitude].size());
  for (size_t column = 0; column < level_counts.size(); ++column) {
    const auto is_wet = [&](size_t level) {
      return (basin.bathymetry.values.empty() ||
              depths_m[level] < basin.bathymetry.values[column]) &&
             (basin.initial_temperature.empty() ||
              !std::isnan(basin.initial_temperature[level * level_counts.size() + column]));
    };
    size_t& count = level_counts[column];
    while (count < depths_m.size() && is_wet(count)) ++count;
  }
  return level_counts;
}

// The minimum over each column and its eight neighbours.
std::vector<size_t> compute_neighbourhood_minima(const std::vector<size_t>& values, size_t nx) {
  std::vector<size_t> minima = values;
  const size_t ny = values.size() / nx;
  for (size_t column = 0; column < values.size(); ++column) {
    for (size_t y = std::max<size_t>(column / nx, 1) - 1; y < std::min(column / nx + 2, ny); ++y) {
      for (size_t x = std::max<size_t>(column % nx, 1) - 1; x < std::min(column % nx + 2, nx);
           ++x) {
        minima[column] = std::min(minima[column], values[y * nx + x]);
      }
    }
  }
  return minima;
}

}  // namespace

TargetGrid get_existing_grid(const InputArrays& arrays) {
  TargetGrid grid;
  for (const AxisKind kind : {kDepth, kLatitude, kLongitude}) {
    if (arrays.contains(kAxisNames[kind])) grid[kind] = arrays.at(kAxisNames[kind]).values;
  }
  return grid;
}

BasinInputs get_existing_basin(const InputArrays& arrays) {
  BasinInputs basin{};
  if (arrays.contains("bathymetry")) basin.bathymetry.values = arrays.at("bathymetry").values;
  std::vector<float>& fractions = basin.bathymetry.valid_fractions;
  if (const auto entry = arrays.find(kWetFractionName); entry != arrays.end()) {
    fractions.assign(entry->second.values.begin(), entry->second.values.end());
  } else {
    for (const double depth_m : basin.bathymetry.values) fractions.push_back(depth_m > 0 ? 1 : 0);
    basin.lacks_wet_fractions = !fractions.empty();
  }
  if (arrays.contains("initial_temperature")) {
    basin.initial_temperature = arrays.at("initial_temperature").values;
  }
  return basin;
}

bool has_known_land(const WaterMask& mask) {
  return std::ranges::none_of(mask, &WaterPoint::may_be_partly_dry);
}

WaterMask make_water_mask(const OceanFieldType& type, const TargetGrid& grid,
                          const BasinInputs& basin) {
  const bool has_bathymetry = !basin.bathymetry.values.empty();
  const bool is_known = has_bathymetry || !basin.initial_temperature.empty();
  const std::vector<size_t> level_counts = count_wet_levels(grid, basin);
  const std::vector<size_t> minima =
      compute_neighbourhood_minima(level_counts, grid[kLongitude].size());
  const size_t nz = get_field_shape(type, grid, 1)[kDepth];
  const std::vector<size_t> columns = list_columns(type, grid);
  WaterMask mask;
  for (size_t level = 0; level < nz; ++level) {
    for (const size_t column : columns) {
      const float fraction = has_bathymetry ? basin.bathymetry.valid_fractions[column] : 1;
      mask.push_back({level < level_counts[column] ? fraction : 0,
                      is_known && std::min(level + 2, nz) <= minima[column],
                      basin.lacks_wet_fractions && level < level_counts[column]});
    }
  }
  return mask;
}

}  // namespace parareal::netcdf
