#include "netcdf/ocean/land_constant.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace parareal::netcdf {

std::optional<double> find_land_constant(const OceanFieldType& type, const TargetGrid& grid,
                                         const WaterMask& water, std::span<const double> records) {
  // Interpolation rounds a constant.
  constexpr double kRelativeTolerance = 1e-12;
  const std::vector<size_t> columns = list_columns(type, grid);
  std::optional<double> constant;
  for (; !records.empty(); records = records.subspan(water.size())) {
    std::vector<double> land_values;
    for (size_t point = 0; point < columns.size(); ++point) {
      if (water[point].wet_fraction == 0 && !std::isnan(records[point]))
        land_values.push_back(records[point]);
    }
    if (land_values.empty()) return std::nullopt;
    const auto median = land_values.begin() + std::ssize(land_values) / 2;
    std::ranges::nth_element(land_values, median);
    constant = constant.value_or(*median);

    size_t match_count = 0;
    bool has_interior_value = false;
    std::set<size_t> x_indexes, y_indexes;
    for (size_t point = 0; point < columns.size(); ++point) {
      if (std::isnan(records[point])) continue;
      has_interior_value |= water[point].is_interior;
      if (std::abs(records[point] - *constant) > kRelativeTolerance * std::abs(*constant)) continue;
      if (water[point].is_interior) return std::nullopt;
      if (water[point].wet_fraction > 0) continue;
      ++match_count;
      x_indexes.insert(columns[point] % grid[kLongitude].size());
      y_indexes.insert(columns[point] / grid[kLongitude].size());
    }
    if (!has_interior_value || 2 * match_count <= land_values.size() || x_indexes.size() < 2 ||
        y_indexes.size() < 2) {
      return std::nullopt;
    }
  }
  return constant;
}

}  // namespace parareal::netcdf
