#include "ocean_heat/problem/boundary_input.h"

#include <cmath>
#include <optional>
#include <utility>

namespace parareal::ocean_heat {
namespace {

// The array [record][nz][edge point] of Inputs::boundary_temperature.
class EdgeValues {
 public:
  EdgeValues(const Grid& grid, std::span<const double> values)
      : grid_(grid), values_(values), point_count_(2 * static_cast<size_t>(grid.nx + grid.ny)) {}

  size_t get_record_count() const { return values_.size() / (point_count_ * grid_.nz); }
  double get_value(size_t record_index, int level, int point_index) const {
    return values_[(record_index * grid_.nz + level) * point_count_ + point_index];
  }

  // Returns the first edge point of a column that has a surface value. A corner has two points.
  std::optional<int> find_point_index(int x_index, int y_index) const {
    const int nx = grid_.nx;
    const int ny = grid_.ny;
    for (const auto& [is_on_edge, point_index] :
         {std::pair(y_index == 0, x_index), std::pair(y_index == ny - 1, nx + x_index),
          std::pair(x_index == 0, 2 * nx + y_index),
          std::pair(x_index == nx - 1, 2 * nx + ny + y_index)}) {
      for (size_t index = 0; is_on_edge && index < get_record_count(); ++index) {
        if (!std::isnan(get_value(index, 0, point_index))) return point_index;
      }
    }
    return std::nullopt;
  }

 private:
  const Grid& grid_;
  std::span<const double> values_;
  size_t point_count_;
};

}  // namespace

Result<OpenBoundary> make_open_boundary(const Grid& grid, const Inputs& inputs) {
  OpenBoundary boundary;
  if (inputs.boundary_temperature.empty()) return boundary;
  const EdgeValues edges(grid, inputs.boundary_temperature);
  boundary.rows.resize(grid.ny);
  boundary.records.resize(edges.get_record_count());
  boundary.record_times.assign(inputs.boundary_temperature_times.begin(),
                               inputs.boundary_temperature_times.end());
  for (int column_index = 0; column_index < grid.get_column_count(); ++column_index) {
    const int x_index = column_index % grid.nx;
    const int y_index = column_index / grid.nx;
    const std::optional<int> point_index = edges.find_point_index(x_index, y_index);
    if (!point_index || grid.level_counts[column_index] == 0) continue;
    boundary.rows[y_index].push_back({x_index, boundary.records[0].size()});
    for (size_t record_index = 0; record_index < boundary.records.size(); ++record_index) {
      if (std::isnan(edges.get_value(record_index, 0, *point_index))) {
        return make_error(ErrorCode::kInvalidArgument,
                          "model.inputs.boundary_temperature has no surface value at longitude {} "
                          "and latitude {} in record {}; expected one in every record or in none",
                          inputs.longitudes[x_index], inputs.latitudes[y_index], record_index);
      }
      std::vector<double>& record = boundary.records[record_index];
      for (int level = 0; level < grid.level_counts[column_index]; ++level) {
        const double value = edges.get_value(record_index, level, *point_index);
        record.push_back(std::isnan(value) ? record.back() : value);
      }
    }
  }
  if (!boundary.records[0].empty()) return boundary;
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.boundary_temperature has no value in a wet column of the "
                    "selected edges; expected at least 1");
}

}  // namespace parareal::ocean_heat
