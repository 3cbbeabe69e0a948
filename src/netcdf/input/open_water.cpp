#include "netcdf/input/open_water.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace parareal::netcdf {
namespace {

// The land of one real data set lies near the shallow water of another. An island
// that only one has is small. journal/bugs/input-5-fill-values.md has the measurements.
constexpr double kMaxShallowDepthM = 1800;
constexpr double kMaxDistanceDegrees = 2.25;
constexpr double kMaxIslandCellCount = 8.5;  // In cells of at least 1 degree.

// Ridges and slopes differ more between data sets than coasts do.
double get_max_shallow_depth_m(const TargetGrid& grid, size_t level) {
  return level == 0 ? kMaxShallowDepthM : 2800 + 2 * grid[kDepth][level];
}

double compute_mean_spacing(std::span<const double> coordinates) {
  return (coordinates.back() - coordinates.front()) / static_cast<double>(coordinates.size() - 1);
}

// A breadth-first search that appends each of a column's eight neighbours to `columns` if
// `enter(column, neighbour)` returns true.
template <typename Predicate>
void search_columns(const TargetGrid& grid, std::vector<size_t>& columns, const Predicate& enter) {
  const size_t nx = grid[kLongitude].size(), ny = grid[kLatitude].size();
  for (size_t index = 0; index < columns.size(); ++index) {
    const size_t column = columns[index];
    for (size_t y = std::max<size_t>(column / nx, 1) - 1; y < std::min(column / nx + 2, ny); ++y) {
      for (size_t x = std::max<size_t>(column % nx, 1) - 1; x < std::min(column % nx + 2, nx);
           ++x) {
        if (enter(column, y * nx + x)) columns.push_back(y * nx + x);
      }
    }
  }
}

// Land may lie just outside the grid.
bool is_on_edge(const TargetGrid& grid, size_t column) {
  const size_t nx = grid[kLongitude].size();
  return column % nx == 0 || column % nx + 1 == nx || column < nx ||
         column / nx + 1 == grid[kLatitude].size();
}

// In cells, from land or shallow water. With `has_shelf_outside`, the grid's edges have at most 1.
std::vector<int> compute_shelf_distances(const TargetGrid& grid, const RegriddedField& bathymetry,
                                         size_t level, bool has_shelf_outside) {
  std::vector<int> distances(bathymetry.values.size(), std::numeric_limits<int>::max());
  std::vector<size_t> columns;
  for (size_t column = 0; column < distances.size(); ++column) {
    const bool is_shallow = bathymetry.valid_fractions[column] < 1 ||
                            bathymetry.values[column] <= get_max_shallow_depth_m(grid, level);
    if (!is_shallow && !(has_shelf_outside && is_on_edge(grid, column))) continue;
    distances[column] = is_shallow ? 0 : 1;
    columns.push_back(column);
  }
  search_columns(grid, columns, [&](size_t column, size_t neighbour) {
    if (distances[neighbour] <= distances[column] + 1) return false;
    distances[neighbour] = distances[column] + 1;
    return true;
  });
  return distances;
}

// `values` are those of `level`.
Result<void> check_level(const OceanField& field, const TargetGrid& grid,
                         const RegriddedField& bathymetry, size_t level,
                         std::span<const double> values) {
  const double dx = compute_mean_spacing(grid[kLongitude]);
  const double dy = compute_mean_spacing(grid[kLatitude]);
  double cell_degrees = std::max({1.0, dx, dy});
  for (const AxisKind kind : {kLatitude, kLongitude}) {
    const Result<Axis> axis = field.source.read_axis(kind);
    RETURN_IF_ERROR(axis);
    cell_degrees = std::max(cell_degrees, compute_mean_spacing(axis->coordinates));
  }
  const double max_distance = std::max(kMaxDistanceDegrees, 1.1 * cell_degrees) / std::min(dx, dy);
  const double max_island_size = kMaxIslandCellCount * cell_degrees * cell_degrees / (dx * dy);
  const std::vector<int> inner_distances = compute_shelf_distances(grid, bathymetry, level, false);
  const std::vector<int> edge_distances = compute_shelf_distances(grid, bathymetry, level, true);
  std::vector<bool> is_visited(bathymetry.values.size());
  const auto visit_missing_column = [&](size_t column) {
    if (is_visited[column] || !std::isnan(values[column]) ||
        !(bathymetry.values[column] > grid[kDepth][level])) {
      return false;
    }
    is_visited[column] = true;
    return true;
  };
  for (size_t first_column = 0; first_column < is_visited.size(); ++first_column) {
    if (!visit_missing_column(first_column)) continue;
    std::vector<size_t> patch = {first_column};
    bool touches_edge = false, touches_land = false;
    search_columns(grid, patch, [&](size_t column, size_t neighbour) {
      touches_edge |= is_on_edge(grid, column);
      touches_land |= bathymetry.valid_fractions[neighbour] < 1 ||
                      bathymetry.values[neighbour] <= grid[kDepth][0];
      return visit_missing_column(neighbour);
    });
    const std::vector<int>& distances = touches_edge ? edge_distances : inner_distances;
    const size_t farthest =
        std::ranges::max(patch, {}, [&](size_t column) { return distances[column]; });
    if (distances[farthest] <= max_distance &&
        (level > 0 || touches_land || touches_edge || patch.size() <= max_island_size)) {
      continue;
    }
    const size_t nx = grid[kLongitude].size();
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} adjoining columns are missing in open water, such as longitude {:g}, "
        "latitude {:g}, depth {:g} m above a floor at {:.0f} m; select other data with `path`, "
        "time_index or model.region, or set allow_missing = true if a missing value "
        "means land",
        patch.size(), grid[kLongitude][farthest % nx], grid[kLatitude][farthest / nx],
        grid[kDepth][level], bathymetry.values[farthest]);
  }
  return {};
}

}  // namespace

Result<void> check_open_water(const OceanField& field, const TargetGrid& grid,
                              const RegriddedField& bathymetry, std::span<const double> values) {
  const size_t column_count = bathymetry.values.size();
  for (size_t level = 0; level < values.size() / column_count; ++level) {
    const std::span level_values = values.subspan(level * column_count, column_count);
    if (std::ranges::any_of(level_values, [](double value) { return std::isnan(value); }))
      RETURN_IF_ERROR(check_level(field, grid, bathymetry, level, level_values));
  }
  return {};
}

}  // namespace parareal::netcdf
