#include "ocean_heat/problem/boundary_input.h"

#include <cmath>
#include <functional>
#include <optional>
#include <utility>

namespace parareal::ocean_heat {
namespace {

// Returns the first edge point of a column that has a surface value. A corner has two points.
// `record` is [nz][edge point].
std::optional<int> find_point_index(const Grid& grid, std::span<const double> record, int x_index,
                                    int y_index) {
  if (grid.get_level_count(x_index, y_index) == 0) return std::nullopt;
  for (const auto& [is_on_edge, point_index] :
       {std::pair(y_index == 0, x_index), std::pair(y_index == grid.ny - 1, grid.nx + x_index),
        std::pair(x_index == 0, 2 * grid.nx + y_index),
        std::pair(x_index == grid.nx - 1, 2 * grid.nx + grid.ny + y_index)}) {
    if (is_on_edge && !std::isnan(record[point_index])) return point_index;
  }
  return std::nullopt;
}

// A column on an edge of the grid.
struct EdgeColumn {
  int x_index;
  int y_index;
  std::optional<int> point_index;  // If it is open.
};

Result<std::vector<double>> convert_record(const Grid& grid, std::span<const EdgeColumn> columns,
                                           std::span<const double> record, size_t record_index) {
  const size_t point_count = record.size() / grid.nz;
  std::vector<double> values;
  for (const auto& [x_index, y_index, point_index] : columns) {
    if (find_point_index(grid, record, x_index, y_index) != point_index) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "model.inputs.boundary_temperature has a surface value at longitude index {} "
          "and latitude index {} in only one of records 0 and {}; expected one in every record or "
          "in none",
          x_index, y_index, record_index);
    }
    for (int level = 0; point_index && level < grid.get_level_count(x_index, y_index); ++level) {
      const double value = record[level * point_count + *point_index];
      values.push_back(std::isnan(value) ? values.back() : value);
    }
  }
  return values;
}

}  // namespace

Result<OpenBoundary> make_open_boundary(const Grid& grid, const Inputs& inputs) {
  OpenBoundary boundary;
  if (inputs.boundary_temperature.empty()) return boundary;
  const InputRecords input =
      inputs.get_records("boundary_temperature", inputs.boundary_temperature,
                         2 * static_cast<size_t>(grid.nx + grid.ny) * grid.nz);
  boundary.rows.resize(grid.ny);
  std::vector<EdgeColumn> columns;
  size_t value_count = 0;
  for (int column_index = 0; column_index < grid.get_column_count(); ++column_index) {
    const int x_index = column_index % grid.nx;
    const int y_index = column_index / grid.nx;
    if (x_index > 0 && x_index < grid.nx - 1 && y_index > 0 && y_index < grid.ny - 1) continue;
    columns.push_back(
        {x_index, y_index, find_point_index(grid, input.get_first_record(), x_index, y_index)});
    if (!columns.back().point_index) continue;
    boundary.rows[y_index].push_back({x_index, value_count});
    value_count += grid.level_counts[column_index];
  }
  if (value_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.boundary_temperature has no value in a wet column of the "
                      "selected edges; expected at least 1");
  }
  Result<BoundaryRecords> records = input.convert_records<BoundaryRecords>(
      std::bind_front(convert_record, grid, std::move(columns)));
  RETURN_IF_ERROR(records);
  boundary.records = *std::move(records);
  boundary.limits.assign(inputs.boundary_temperature_range.begin(),
                         inputs.boundary_temperature_range.end());
  boundary.record_times.assign(inputs.boundary_temperature_times.begin(),
                               inputs.boundary_temperature_times.end());
  return boundary;
}

}  // namespace parareal::ocean_heat
