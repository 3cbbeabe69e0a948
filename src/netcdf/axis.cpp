#include "netcdf/axis.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string>

#include "netcdf/text.h"
#include "netcdf/units.h"

namespace parareal::netcdf {
namespace {

constexpr size_t kMaxAxisLength = 1'000'000;

bool is_angle(std::string_view units, std::initializer_list<std::string_view> directions) {
  return std::ranges::any_of(std::array{"degrees", "degree", "deg"}, [&](std::string_view prefix) {
    return units.starts_with(prefix) && is_one_of(units.substr(prefix.size()), directions);
  });
}

std::optional<AxisKind> identify_axis_by_name(const std::string& name) {
  if (is_one_of(name, {"lon", "longitude"})) return kLongitude;
  if (is_one_of(name, {"lat", "latitude"})) return kLatitude;
  if (is_one_of(name, {"depth", "lev", "level", "z"})) return kDepth;
  if (is_one_of(name, {"month", "t", "date", "dayofyear"}) || name.ends_with("time")) return kTime;
  return std::nullopt;
}

// Widens a float to the decimal number that its author wrote: 0.1f to 0.1.
double widen_decimal(double value) {
  if (round_coordinate(value) == value) return value;
  return std::stod(fmt::to_string(static_cast<float>(value)));
}

Result<UnitConversion> parse_depth_units(const Variable& variable) {
  const std::string description = variable.get_normalized_attribute("standard_name") + " " +
                                  variable.get_normalized_attribute("long_name");
  Result<UnitConversion> conversion =
      parse_units(Quantity::kLength, variable.get_text_attribute("units"));
  if (conversion || (!contains_any(description, {"sigma", "scoordinate"}) &&
                     variable.get_text_attribute("formula_terms").empty())) {
    return conversion;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "standard_name=\"{}\" with units=\"{}\" is a terrain-following coordinate; "
                    "expected depths: interpolate the variable to fixed depths first",
                    variable.get_text_attribute("standard_name"),
                    variable.get_text_attribute("units"));
}

// Adds the bounds of a depth axis, from CF's `bounds` [n][2] or Ferret's `edges` [n + 1].
Result<Axis> add_depth_bounds(const Variable& variable, Axis axis) {
  std::optional<Variable> bounds = variable.find_bounds_variable("bounds");
  const size_t stride = bounds ? 2 : 1;
  if (!bounds) bounds = variable.find_related_variable(variable.get_text_attribute("edges"));
  if (!bounds) return axis;
  Result<std::vector<double>> values =
      stride == 2 ? variable.read_bounds(*bounds) : bounds->read_all_values();
  RETURN_IF_ERROR(values);
  if (stride == 1 && values->size() != axis.coordinates.size() + 1) return axis;
  const Result<UnitConversion> conversion = parse_depth_units(variable);
  RETURN_IF_ERROR(conversion);
  for (double& value : *values) {
    if (bounds->is_single_precision()) value = widen_decimal(value);
    value = round_coordinate(conversion->convert(value));
  }
  // The top of the first level may lie above the surface, so the sign is that of all values.
  const double sign = std::reduce(values->begin(), values->end()) < 0 ? -1 : 1;
  for (const size_t index : axis.file_indexes) {
    axis.bounds.push_back(
        std::minmax({sign * (*values)[stride * index], sign * (*values)[stride * index + 1]}));
  }
  return axis;
}

Result<void> convert_to_depth(const Variable& variable, std::vector<double>& coordinates) {
  const Result<UnitConversion> conversion = parse_depth_units(variable);
  RETURN_IF_ERROR(conversion);
  const auto [minimum, maximum] = std::ranges::minmax(coordinates);
  const bool is_upward = variable.get_normalized_attribute("positive") == "up";
  if (maximum > 0 && (is_upward || minimum < 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "levels from {} to {}, positive {}; expected none above the sea surface",
                      minimum, maximum, is_upward ? "up" : "down");
  }
  for (double& coordinate : coordinates) coordinate = conversion->convert(std::abs(coordinate));
  return {};
}

Result<void> check_degrees(AxisKind kind, const Variable& variable,
                           const std::vector<double>& coordinates) {
  const std::string units = variable.get_normalized_attribute("units");
  const bool is_rotated = variable.get_normalized_attribute("standard_name").starts_with("grid");
  const bool has_degrees =
      units.empty() ? is_geographic(variable) : is_angle(units, {"", "e", "east", "n", "north"});
  if (is_rotated || !has_degrees) {
    return make_error(ErrorCode::kInvalidArgument,
                      "units=\"{}\", standard_name=\"{}\"; expected geographic degrees_east or "
                      "degrees_north, not an index axis or a rotated or projected grid: set the "
                      "attribute `units` if the values are such degrees, or else convert the grid, "
                      "for example with `cdo remapbil`",
                      variable.get_text_attribute("units"),
                      variable.get_text_attribute("standard_name"));
  }
  const double limit = kind == kLatitude ? 90.001 : 720;
  const auto [minimum, maximum] = std::ranges::minmax(coordinates);
  if (minimum < -limit || maximum > limit) {
    return make_error(ErrorCode::kInvalidArgument,
                      "values from {0} to {1}; expected -{2:.0f} to {2:.0f} degrees", minimum,
                      maximum, limit);
  }
  return {};
}

// Entry i is the distance from coordinate i to the next one eastward.
std::vector<double> compute_longitude_gaps(const std::vector<double>& coordinates) {
  std::vector<double> gaps(coordinates.size(), coordinates.front() + 360 - coordinates.back());
  for (size_t index = 0; index + 1 < coordinates.size(); ++index) {
    gaps[index] = coordinates[index + 1] - coordinates[index];
  }
  return gaps;
}

// Global files often repeat their first column as their last.
Axis remove_repeated_longitudes(const Axis& axis) {
  const std::vector<double> gaps = compute_longitude_gaps(axis.coordinates);
  std::vector<double> sorted_gaps = gaps;
  std::ranges::sort(sorted_gaps);
  const double minimum_gap = 0.01 * sorted_gaps[(gaps.size() - 1) / 2];
  Axis result;
  for (size_t index = 0; index < gaps.size(); ++index) {
    if (gaps[index] <= minimum_gap) continue;
    result.coordinates.push_back(axis.coordinates[index]);
    result.file_indexes.push_back(axis.file_indexes[index]);
  }
  return result;
}

// A regional axis has one gap that is clearly the largest, and starts after it.
Axis unwrap_longitude_axis(Axis axis) {
  std::vector<double> gaps = compute_longitude_gaps(axis.coordinates);
  const auto largest_gap = std::ranges::max_element(gaps);
  const auto first_index = (largest_gap - gaps.begin() + 1) % std::ssize(gaps);
  const double largest_gap_degrees = std::exchange(*largest_gap, 0);
  axis.is_periodic = largest_gap_degrees < 1.5 * std::ranges::max(gaps);
  if (axis.is_periodic) return axis;
  for (double& coordinate : std::span(axis.coordinates).first(first_index)) {
    coordinate = round_coordinate(coordinate + 360);
  }
  std::ranges::rotate(axis.coordinates, axis.coordinates.begin() + first_index);
  std::ranges::rotate(axis.file_indexes, axis.file_indexes.begin() + first_index);
  return axis;
}

}  // namespace

std::optional<AxisKind> identify_axis(const Dimension& dimension,
                                      const std::optional<Variable>& coordinate_variable) {
  if (!coordinate_variable) return identify_axis_by_name(normalize_spelling(dimension.name));
  const std::string units = coordinate_variable->get_normalized_attribute("units");
  const std::string axis = coordinate_variable->get_normalized_attribute("axis");
  if (is_angle(units, {"e", "east"}) || axis == "x") return kLongitude;
  if (is_angle(units, {"n", "north"}) || axis == "y") return kLatitude;
  if (contains_any(units, {"since", "%y%m"}) || axis == "t" ||
      !coordinate_variable->get_numeric_attribute("cycle_length").empty()) {
    return kTime;
  }
  if (!coordinate_variable->get_text_attribute("positive").empty() || axis == "z" ||
      !coordinate_variable->get_text_attribute("formula_terms").empty()) {
    return kDepth;
  }
  const auto kind =
      identify_axis_by_name(coordinate_variable->get_normalized_attribute("standard_name"));
  return kind ? kind : identify_axis_by_name(normalize_spelling(coordinate_variable->get_name()));
}

bool is_geographic(const Variable& variable) {
  const auto is_horizontal = [](const std::string& name) {
    const std::optional<AxisKind> kind = identify_axis_by_name(normalize_spelling(name));
    return kind == kLongitude || kind == kLatitude;
  };
  return is_angle(variable.get_normalized_attribute("units"), {"e", "east", "n", "north"}) ||
         is_horizontal(variable.get_text_attribute("standard_name")) ||
         is_horizontal(variable.get_name());
}

Result<Axis> read_spatial_axis(AxisKind kind, const Variable& coordinate_variable) {
  for (const Dimension& dimension : coordinate_variable.get_dimensions()) {
    if (dimension.length <= kMaxAxisLength) continue;
    return make_error(ErrorCode::kResourceExhausted, "{} points; expected at most {}",
                      dimension.length, kMaxAxisLength);
  }
  Result<std::vector<double>> coordinates = coordinate_variable.read_all_values();
  RETURN_IF_ERROR(coordinates);
  for (double& coordinate : *coordinates) {
    if (std::isnan(coordinate)) {
      return make_error(ErrorCode::kInvalidArgument, "a coordinate is a missing value");
    }
    if (coordinate_variable.is_single_precision()) coordinate = widen_decimal(coordinate);
  }
  RETURN_IF_ERROR(kind == kDepth ? convert_to_depth(coordinate_variable, *coordinates)
                                 : check_degrees(kind, coordinate_variable, *coordinates));
  std::ranges::transform(*coordinates, coordinates->begin(), round_coordinate);

  Axis axis = make_sorted_axis(*coordinates);
  if (const auto repeated = std::ranges::adjacent_find(axis.coordinates);
      repeated != axis.coordinates.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the value {} occurs twice; expected distinct coordinates", *repeated);
  }
  if (kind == kDepth) return add_depth_bounds(coordinate_variable, std::move(axis));
  if (kind == kLatitude) return axis;
  std::ranges::transform(*coordinates, coordinates->begin(), wrap_longitude);
  return unwrap_longitude_axis(remove_repeated_longitudes(make_sorted_axis(*coordinates)));
}

Axis make_sorted_axis(std::span<const double> coordinates) {
  Axis axis;
  axis.file_indexes.resize(coordinates.size());
  std::iota(axis.file_indexes.begin(), axis.file_indexes.end(), 0);
  std::ranges::stable_sort(axis.file_indexes, {}, [&](size_t index) { return coordinates[index]; });
  for (const size_t index : axis.file_indexes) axis.coordinates.push_back(coordinates[index]);
  return axis;
}

Axis repeat_axis(const Axis& axis, double period, int first_shift, int last_shift) {
  Axis result;
  for (int shift = first_shift; shift <= last_shift; ++shift) {
    for (const double coordinate : axis.coordinates) {
      result.coordinates.push_back(round_coordinate(coordinate + shift * period));
    }
    std::ranges::copy(axis.file_indexes, std::back_inserter(result.file_indexes));
  }
  return result;
}

Axis align_longitude_axis(const Axis& axis, double west, double east) {
  const double distance = (west + east - axis.coordinates.front() - axis.coordinates.back()) / 2;
  const int shift = static_cast<int>(std::round(distance / 360));
  const int margin = axis.is_periodic ? 1 : 0;
  return repeat_axis(axis, 360, shift - margin, shift + margin);
}

// Adding 0.0 turns -0.0 into +0.0.
double round_coordinate(double coordinate) { return std::round(coordinate * 1e6) / 1e6 + 0.0; }

double wrap_longitude(double longitude) {
  return round_coordinate(longitude - 360 * std::floor((longitude + 180) / 360));
}

}  // namespace parareal::netcdf
