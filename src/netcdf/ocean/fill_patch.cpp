#include "netcdf/ocean/fill_patch.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <vector>

namespace parareal::netcdf {
namespace {

// Covers the rounding of 273.15 to float, and that of an interpolation.
constexpr double kZeroTolerance = 1e-4;
constexpr double kEqualityTolerance = 1e-11;
constexpr Interval kFreezingRangeDegC = {-2.05, -1.6};
constexpr double kMaxFillTemperatureDegC = 5;
// No ice edge has the first around most of a patch, and the second is twice that of a sunrise.
constexpr double kLargeStepK = 10;
constexpr double kLargeStepWM2PerDegree = 70;

struct Patch {
  std::vector<size_t> cells;
  std::vector<double> rim_values;  // One cell of the file beyond it.
  bool has_several_rows = false;
  bool has_several_columns = false;
  bool is_on_edge = false;
};

// The cells of `level` that have the value of `first_cell`, and are connected to it.
Patch collect_patch(std::span<const double> level, size_t nx, size_t first_cell,
                    const FileCellSize& file_cell_size, std::vector<bool>& is_visited) {
  Patch patch{{first_cell}, {}};
  is_visited[first_cell] = true;
  // `max_count` cells lie in the direction of `stride`.
  const auto visit_neighbour = [&](size_t cell, std::ptrdiff_t stride, size_t max_count,
                                   size_t rim_distance, bool& is_extended) {
    patch.is_on_edge |= max_count == 0;
    if (max_count == 0) return;
    const size_t neighbour = cell + stride;
    if (!(std::abs(level[neighbour] - level[first_cell]) <= kEqualityTolerance)) {
      const size_t distance = std::isnan(level[neighbour]) ? 1 : std::min(rim_distance, max_count);
      patch.rim_values.push_back(level[cell + stride * distance]);
      return;
    }
    is_extended = true;
    if (!is_visited[neighbour]) patch.cells.push_back(neighbour);
    is_visited[neighbour] = true;
  };
  const size_t ny = level.size() / nx;
  const auto row_stride = static_cast<std::ptrdiff_t>(nx);
  const auto [column_count, row_count] = file_cell_size;
  for (size_t visited_count = 0; visited_count < patch.cells.size();) {
    const size_t cell = patch.cells[visited_count++], x = cell % nx, y = cell / nx;
    visit_neighbour(cell, -1, x, column_count, patch.has_several_columns);
    visit_neighbour(cell, 1, nx - 1 - x, column_count, patch.has_several_columns);
    visit_neighbour(cell, -row_stride, y, row_count, patch.has_several_rows);
    visit_neighbour(cell, row_stride, ny - 1 - y, row_count, patch.has_several_rows);
  }
  return patch;
}

bool is_missing(double value) { return std::isnan(value); }

// Returns the smallest step at the rim of a patch of fill values, or 0 if `value` is none.
double get_min_step(const OceanFieldType& type, double value, bool has_missing_value) {
  if (type.quantity == Quantity::kHeatFlux) return value == 0 && !has_missing_value ? 35 : 0;
  if (std::abs(value) < kZeroTolerance) return 2;
  if (type.can_vary_in_time) return 0;
  if (value < 0 && !kFreezingRangeDegC.contains(value) && !has_missing_value) return 5;
  return value < kMaxFillTemperatureDegC ? kLargeStepK : 0;
}

bool is_fill_patch(Quantity quantity, const Patch& patch, double value, double min_step,
                   double large_step) {
  const std::vector<double>& rim = patch.rim_values;
  if (patch.cells.size() < 4 || rim.empty() || std::ranges::any_of(rim, is_missing) ||
      (std::abs(value) >= kZeroTolerance && std::set(rim.begin(), rim.end()).size() < 3)) {
    return false;
  }
  if (!patch.has_several_rows || !patch.has_several_columns ||
      (quantity == Quantity::kHeatFlux && patch.is_on_edge)) {
    min_step = large_step;
  }
  // A temperature above those around it may be that of melting ice.
  const auto is_step = [&](double other) {
    return (quantity == Quantity::kHeatFlux ? std::abs(other) : other - value) > min_step;
  };
  return 2 * std::ranges::count_if(rim, is_step) > std::ssize(rim);
}

}  // namespace

double compute_large_flux_step(const TargetGrid& grid, const FileCellSize& file_cell_size) {
  double file_cell_degrees = 1;
  for (const auto& [kind, count] : {std::pair(kLongitude, file_cell_size.column_count),
                                    std::pair(kLatitude, file_cell_size.row_count)}) {
    if (grid[kind].size() < 2) continue;
    file_cell_degrees =
        std::max(file_cell_degrees, (grid[kind][1] - grid[kind][0]) * static_cast<double>(count));
  }
  return kLargeStepWM2PerDegree * file_cell_degrees;
}

std::optional<FillPatch> find_fill_patch(const OceanFieldType& type, const TargetGrid& grid,
                                         const WaterMask& water, std::span<const double> records,
                                         const FileCellSize& file_cell_size) {
  if (type.is_on_edges || type.quantity == Quantity::kSpeed) return std::nullopt;
  const size_t nx = grid[kLongitude].size(), level_size = nx * grid[kLatitude].size();
  const double large_step = type.quantity == Quantity::kHeatFlux
                                ? compute_large_flux_step(grid, file_cell_size)
                                : kLargeStepK;
  for (size_t offset = 0; offset < records.size(); offset += level_size) {
    const std::span level = records.subspan(offset, level_size);
    const size_t first_point = offset % water.size();
    const bool has_missing_value = std::ranges::any_of(level, is_missing);
    std::vector<bool> is_visited(level_size);
    for (size_t cell = 0; cell < level_size; ++cell) {
      if (is_visited[cell] || water[first_point + cell].wet_fraction == 0) continue;
      const double min_step = get_min_step(type, level[cell], has_missing_value);
      if (min_step == 0) continue;
      const Patch patch = collect_patch(level, nx, cell, file_cell_size, is_visited);
      if (is_fill_patch(type.quantity, patch, level[cell], min_step, large_step))
        return FillPatch{level[cell], first_point + cell, patch.cells.size()};
    }
  }
  return std::nullopt;
}

}  // namespace parareal::netcdf
