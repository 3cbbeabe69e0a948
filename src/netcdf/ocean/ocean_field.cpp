#include "netcdf/ocean/ocean_field.h"

#include <algorithm>

namespace parareal::netcdf {

InputResult<void> visit_file(const OceanField& field, const std::filesystem::path& path,
                             const std::function<InputResult<void>(const OceanField&)>& visit) {
  if (field.options.matched_paths.size() == 1) return visit(field);
  InputOptions options = field.options;
  options.matched_paths = {path};
  Result<GriddedVariable> source = GriddedVariable::open(options);
  const InputResult<void> status =
      source ? visit({field.type, options, *std::move(source)}) : source.error();
  if (status) return {};
  return status.error().add_context(path.string());
}

std::vector<int64_t> get_array_shape(const OceanFieldType& type, const Shape& shape) {
  std::vector<int64_t> result(shape.begin(), shape.end());
  if (type.is_on_edges) result.erase(result.begin() + kLatitude);
  if (!type.has_depth) result.erase(result.begin() + kDepth);
  if (!type.has_time_axis(shape[kTime])) result.erase(result.begin() + kTime);
  return result;
}

Shape get_field_shape(const OceanFieldType& type, const TargetGrid& grid, size_t record_count) {
  const size_t nx = grid[kLongitude].size();
  const size_t ny = grid[kLatitude].size();
  const size_t nz = type.has_depth ? std::max<size_t>(grid[kDepth].size(), 1) : 1;
  return type.is_on_edges ? Shape{record_count, nz, 1, 2 * (nx + ny)}
                          : Shape{record_count, nz, ny, nx};
}

GridWindow get_full_window(const TargetGrid& grid) {
  return {{0, grid[kLatitude].size()}, {0, grid[kLongitude].size()}};
}

GridWindow get_edge_window(const TargetGrid& grid, size_t edge_index) {
  GridWindow window = get_full_window(grid);
  IndexRange& range = edge_index < 2 ? window.y : window.x;
  range = {edge_index % 2 == 0 ? 0 : range.count - 1, 1};
  return window;
}

std::vector<size_t> list_columns(const OceanFieldType& type, const TargetGrid& grid) {
  std::vector<size_t> columns;
  for (size_t index = 0; index < (type.is_on_edges ? kEdgeNames.size() : 1); ++index) {
    const auto [y, x] = type.is_on_edges ? get_edge_window(grid, index) : get_full_window(grid);
    for (size_t offset = 0; offset < y.count * x.count; ++offset) {
      columns.push_back((y.first + offset / x.count) * grid[kLongitude].size() + x.first +
                        offset % x.count);
    }
  }
  return columns;
}

std::string format_point(const OceanFieldType& type, const TargetGrid& grid, size_t point) {
  const std::vector<size_t> columns = list_columns(type, grid);
  const size_t column = columns[point % columns.size()];
  const size_t nx = grid[kLongitude].size();
  return fmt::format("longitude {:g}, latitude {:g}", grid[kLongitude][column % nx],
                     grid[kLatitude][column / nx]) +
         (type.has_depth && !grid[kDepth].empty()
              ? fmt::format(", depth {:g} m", grid[kDepth][point / columns.size()])
              : "");
}

}  // namespace parareal::netcdf
