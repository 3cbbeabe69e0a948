#include "netcdf/grid/horizontal_positions.h"

#include <algorithm>
#include <cmath>
#include <sstream>

#include "netcdf/file/text.h"

namespace parareal::netcdf {
namespace {

// Of a cell's width.
constexpr double kMaxDisplacement = 0.1;
// Covers positions that were rounded to two decimals.
constexpr double kMinToleranceDegrees = 0.006;
// Nearest-neighbour remapping displaces positions by half a cell of its source grid.
constexpr double kRemappedToleranceDegrees = 1.5;
// MOM's grids are regular up to this latitude.
constexpr double kTripolarLatitude = 65;
constexpr size_t kMaxReadValueCount = size_t{1} << 21;
constexpr std::string_view kAdvice = "convert the grid first, for example with `cdo remapbil`";

// One horizontal axis, in the file's order.
struct UsedAxis {
  Dimension dimension;  // Unset for a scalar coordinate.
  std::vector<double> values;
  std::vector<size_t> indexes;  // Of the points that are read, ascending.

  double compute_tolerance(size_t index) const {
    if (values.size() == 1) return kMinToleranceDegrees;
    const double spacing = std::remainder(values[index] - values[index == 0 ? 1 : index - 1], 360);
    return std::max(kMinToleranceDegrees, kMaxDisplacement * std::abs(spacing));
  }
};

Result<UsedAxis> read_used_axis(const Variable& axis, const AxisWeights& weights) {
  Result<std::vector<double>> values = axis.read_all_values();
  RETURN_IF_ERROR(values);
  return UsedAxis{axis.get_dimensions().empty() ? Dimension() : axis.get_dimensions().front(),
                  *std::move(values), list_source_indexes(weights)};
}

// The attribute is a name, or has entries "name: coordinate ..." (CF 1.9 section 5.6).
Result<void> check_grid_mapping(const Variable& variable, const Variable& axis) {
  std::istringstream words(variable.get_text_attribute("grid_mapping"));
  std::string name, entry_name;
  for (std::string word; words >> word;) {
    if (word.ends_with(':')) {
      entry_name = word.substr(0, word.size() - 1);
    } else if (entry_name.empty() || word == axis.get_name()) {
      name = entry_name.empty() ? word : entry_name;
    }
  }
  // Regridding may leave the mapping of the source grid.
  if (name.empty() ||
      is_one_of(axis.get_normalized_attribute("standard_name"), {"latitude", "longitude"})) {
    return {};
  }
  const std::optional<Variable> mapping = variable.find_related_variable(name);
  const std::string kind = mapping ? mapping->get_text_attribute("grid_mapping_name") : "";
  const bool is_rotated = contains_any(normalize_spelling(kind.empty() ? name : kind), {"rotated"});
  // A cylindrical projection has geographic axes too.
  if (!is_rotated &&
      (is_geographic(axis) || is_one_of(normalize_spelling(kind), {"", "latitudelongitude"}))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "grid_mapping=\"{}\" declares \"{}\" as an axis of a {} grid; expected "
                    "geographic axes: {}, or set their standard_name to latitude and longitude if "
                    "the mapping is stale",
                    name, axis.get_name(), is_rotated ? "rotated" : "projected", kAdvice);
}

Result<void> compare_positions(const Variable& coordinate, bool is_latitude, const UsedAxis& rows,
                               const UsedAxis& columns, double min_tolerance_degrees) {
  const std::vector<Dimension>& dimensions = coordinate.get_dimensions();
  const size_t first_column = columns.indexes.front();
  const size_t column_count = columns.indexes.back() - first_column + 1;
  for (auto row = rows.indexes.begin(); row != rows.indexes.end();) {
    const size_t first_row = *row;
    const size_t row_count =
        std::min(rows.indexes.back() - first_row + 1, kMaxReadValueCount / column_count);
    std::vector<size_t> start(dimensions.size()), count(dimensions.size(), 1);
    size_t row_stride = 0, column_stride = 0;
    for (size_t position = dimensions.size(), stride = 1; position-- > 0;) {
      if (dimensions[position] == rows.dimension) {
        start[position] = first_row;
        count[position] = row_count;
        row_stride = stride;
      } else if (dimensions[position] == columns.dimension) {
        start[position] = first_column;
        count[position] = column_count;
        column_stride = stride;
      }
      stride *= count[position];
    }
    const Result<std::vector<double>> values = coordinate.read_values(start, count);
    RETURN_IF_ERROR(values);
    for (; row != rows.indexes.end() && *row < first_row + row_count; ++row) {
      for (const size_t column : columns.indexes) {
        const double value =
            (*values)[(*row - first_row) * row_stride + (column - first_column) * column_stride];
        const UsedAxis& axis = is_latitude ? rows : columns;
        const size_t index = is_latitude ? *row : column;
        // Models leave such values in the blocks of land that no process computes.
        const bool is_fill_value = value == 0 || value == -1 || !(std::abs(value) <= 720);
        if (is_fill_value || std::abs(std::remainder(value - axis.values[index], 360)) <=
                                 std::max(min_tolerance_degrees, axis.compute_tolerance(index))) {
          continue;
        }
        return make_error(ErrorCode::kInvalidArgument,
                          "the two-dimensional coordinate \"{}\" is {:g} where the axes give "
                          "longitude {:g}, latitude {:g}, so the grid is curvilinear; select a "
                          "regular part with model.region, or {}",
                          coordinate.get_name(), value, columns.values[column], rows.values[*row],
                          kAdvice);
      }
    }
  }
  return {};
}

std::optional<AxisKind> identify_position(const Variable& coordinate) {
  if (is_geographic(coordinate)) return identify_axis({}, coordinate);
  const std::string name = normalize_spelling(coordinate.get_name());
  if (is_one_of(coordinate.get_normalized_attribute("units"), {"degree", "degrees"}) ||
      name.starts_with("geo") || name.starts_with("nav")) {
    if (contains_any(name, {"lon"})) return kLongitude;
    if (contains_any(name, {"lat"})) return kLatitude;
  }
  return std::nullopt;
}

}  // namespace

Result<void> check_horizontal_positions(const Variable& variable, const Variable& latitude,
                                        const Variable& longitude,
                                        std::vector<Variable> coordinates,
                                        const GridWeights& weights) {
  const Result<UsedAxis> rows = read_used_axis(latitude, weights[kLatitude]);
  RETURN_IF_ERROR(rows);
  const Result<UsedAxis> columns = read_used_axis(longitude, weights[kLongitude]);
  RETURN_IF_ERROR(columns);
  const size_t declared_count = coordinates.size();
  // cdo remaps undeclared positions as data.
  const bool is_remapped =
      contains_any(variable.get_global_attribute("history"), {" remap", "-remap"});
  // MOM and NEMO do not always name their positions in `coordinates`.
  for (const std::string prefix : {"geolon", "geolat", "nav_lon", "nav_lat"}) {
    for (const char* suffix : {"", "_t", "_c", "_u", "_v"}) {
      const std::optional<Variable> coordinate = variable.find_related_variable(prefix + suffix);
      if (coordinate && coordinate->has_dimension(rows->dimension) &&
          coordinate->has_dimension(columns->dimension) &&
          std::ranges::count(coordinates, coordinate->get_name(), &Variable::get_name) == 0) {
        coordinates.push_back(*coordinate);
      }
    }
  }
  bool is_confirmed = false;
  for (size_t index = 0; index < coordinates.size(); ++index) {
    const Variable& coordinate = coordinates[index];
    const std::optional<AxisKind> kind = identify_position(coordinate);
    const auto spans_axis = [&](const UsedAxis& axis) {
      return axis.values.size() == 1 || coordinate.has_dimension(axis.dimension);
    };
    if ((kind != kLatitude && kind != kLongitude) || !spans_axis(*rows) || !spans_axis(*columns) ||
        is_one_of(coordinate.get_name(), {latitude.get_name(), longitude.get_name()})) {
      continue;
    }
    RETURN_IF_ERROR(
        compare_positions(coordinate, kind == kLatitude, *rows, *columns,
                          is_remapped && index >= declared_count ? kRemappedToleranceDegrees : 0));
    is_confirmed = true;
  }
  if (is_confirmed) return {};
  RETURN_IF_ERROR(check_grid_mapping(variable, latitude));
  RETURN_IF_ERROR(check_grid_mapping(variable, longitude));
  const bool is_nominal =
      contains_any(variable.get_normalized_attribute("coordinates"), {"geolat"}) ||
      contains_any(latitude.get_normalized_attribute("long_name"), {"nominal"});
  if (!is_nominal || std::ranges::all_of(rows->indexes, [&](size_t index) {
        return rows->values[index] <= kTripolarLatitude;
      })) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "`coordinates` or the long_name of \"{}\" marks the axes as nominal, and the "
                    "file lacks the two-dimensional positions, which are curvilinear north of {} "
                    "degrees on a tripolar grid; add geolon and geolat, restrict "
                    "model.region.latitude, or {}",
                    latitude.get_name(), kTripolarLatitude, kAdvice);
}

}  // namespace parareal::netcdf
