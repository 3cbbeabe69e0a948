#include "netcdf/file/axis.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string>

#include "netcdf/file/text.h"
#include "netcdf/file/units.h"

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

double widen_decimal(double value) {
  if (round_coordinate(value) == value) return value;
  return widen_float(static_cast<float>(value));
}

Result<UnitConversion> parse_depth_units(const Variable& variable) {
  const std::string description = variable.get_normalized_attribute("standard_name") + " " +
                                  variable.get_normalized_attribute("long_name");
  Result<UnitConversion> conversion =
      parse_units(Quantity::kLength, variable.get_text_attribute("units"));
  // A long name may also describe the levels from which the file was interpolated.
  if (variable.get_text_attribute("formula_terms").empty() &&
      !contains_any(conversion ? variable.get_normalized_attribute("standard_name") : description,
                    {"sigma", "scoordinate"})) {
    return conversion;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "standard_name=\"{}\" with units=\"{}\" is a terrain-following coordinate; "
                    "expected depths: interpolate the variable to fixed depths first",
                    variable.get_text_attribute("standard_name"),
                    variable.get_text_attribute("units"));
}

// Selecting levels leaves all edges in the file, because they have their own dimension.
Result<std::vector<std::pair<double, double>>> find_enclosing_edges(
    std::span<const double> depths_m, std::vector<double> edges_m) {
  std::erase_if(edges_m, [](double edge_m) { return std::isnan(edge_m); });
  std::ranges::sort(edges_m);
  std::vector<std::pair<double, double>> bounds;
  for (const double depth_m : depths_m) {
    const size_t index = edges_m.size() == depths_m.size() + 1
                             ? bounds.size() + 1
                             : std::ranges::upper_bound(edges_m, depth_m) - edges_m.begin();
    if (index == 0 || index == edges_m.size()) {
      return make_error(ErrorCode::kInvalidArgument, "no two edges enclose the level at {:g} m",
                        depth_m);
    }
    bounds.emplace_back(edges_m[index - 1], edges_m[index]);
  }
  return bounds;
}

// Reads the bounds of a depth axis, from CF's `bounds` [n][2] or Ferret's `edges` [n + 1].
Result<std::vector<std::pair<double, double>>> read_depth_bounds(const Variable& variable,
                                                                 const Axis& axis) {
  std::vector<std::pair<double, double>> pairs;
  std::optional<Variable> bounds = variable.find_bounds_variable("bounds");
  const bool has_pairs = bounds.has_value();
  if (!bounds) bounds = variable.find_bounds_variable("edges");
  if (!bounds) return pairs;
  Result<std::vector<double>> values =
      has_pairs ? variable.read_bounds(*bounds) : bounds->read_all_values();
  RETURN_IF_ERROR(values);
  const Result<UnitConversion> conversion = parse_depth_units(variable);
  RETURN_IF_ERROR(conversion);
  for (double& value : *values) {
    if (bounds->is_single_precision()) value = widen_decimal(value);
    value = round_coordinate(conversion->convert(value));
  }
  // The top of the first level may lie above the surface, so the sign is that of all values.
  if (std::reduce(values->begin(), values->end()) < 0) {
    std::ranges::transform(*values, values->begin(), std::negate());
  }
  if (!has_pairs) return find_enclosing_edges(axis.coordinates, *std::move(values));
  for (const size_t index : axis.file_indexes) {
    pairs.push_back(std::minmax({(*values)[2 * index], (*values)[2 * index + 1]}));
  }
  return pairs;
}

// Only the input that defines the layers needs valid bounds.
Axis add_depth_bounds(const Variable& variable, Axis axis) {
  if (auto bounds = read_depth_bounds(variable, axis)) {
    axis.bounds = *std::move(bounds);
    for (const char* name : {"bounds", "edges"}) {
      axis.has_lost_bounds |=
          axis.bounds.empty() && !variable.get_normalized_attribute(name).empty();
    }
  } else {
    axis.bounds_error = bounds.error().message;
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
  const std::string standard_name = variable.get_normalized_attribute("standard_name");
  const std::string long_name = variable.get_normalized_attribute("long_name");
  // cdo gives the standard names of a projection to the axes of any grid mapping.
  const bool has_compass_units = is_angle(units, {"e", "east", "n", "north"});
  const bool is_rotated =
      standard_name.empty()
          ? long_name.starts_with("rotated") || contains_any(long_name, {"inrotated"}) ||
                (is_one_of(variable.get_name(), {"rlon", "rlat"}) && !is_geographic(variable))
          : standard_name.starts_with("grid") ||
                (standard_name.starts_with("projection") && !has_compass_units);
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
    if (gaps[index] <= minimum_gap) {
      result.repeated_indexes.emplace_back(axis.file_indexes[(index + 1) % gaps.size()],
                                           axis.file_indexes[index]);
      continue;
    }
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
  if (kind) return kind;
  const std::string name = normalize_spelling(coordinate_variable->get_name());
  // As deptht of NEMO, or depth_std.
  if (name.starts_with("depth") && coordinate_variable->get_dimensions().size() == 1 &&
      coordinate_variable->get_dimensions().front().name == coordinate_variable->get_name() &&
      dimension.length > 1 &&
      parse_units(Quantity::kLength, coordinate_variable->get_text_attribute("units"))) {
    return kDepth;
  }
  return identify_axis_by_name(name);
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
  // Sorting twice orders repeated longitudes by their values, whatever their order in the file.
  std::ranges::transform(axis.coordinates, axis.coordinates.begin(), wrap_longitude);
  Axis wrapped_axis = make_sorted_axis(axis.coordinates);
  for (size_t& index : wrapped_axis.file_indexes) index = axis.file_indexes[index];
  return unwrap_longitude_axis(remove_repeated_longitudes(wrapped_axis));
}

std::vector<size_t> find_axis_gaps(std::span<const double> coordinates) {
  // Of a spacing to those around it: on an axis that is even there, and on any axis.
  constexpr double kMaxEvenRatio = 2.5;
  constexpr double kMaxRatio = 4.5;
  const auto get_spacing = [&](ptrdiff_t index) -> double {
    return index >= 0 && index + 1 < std::ssize(coordinates)
               ? coordinates[index + 1] - coordinates[index]
               : NAN;
  };
  std::vector<size_t> gap_indexes;
  for (ptrdiff_t index = 0; index + 1 < std::ssize(coordinates); ++index) {
    const double before = get_spacing(index - 1), after = get_spacing(index + 1);
    // A single point may lie between two gaps. A change of resolution has one coarse side.
    const double expected = std::fmax(std::fmin(before, get_spacing(index - 2)),
                                      std::fmin(after, get_spacing(index + 2)));
    const bool is_even = std::abs(before / expected - 1) + std::abs(after / expected - 1) < 0.1;
    if (get_spacing(index) > (is_even ? kMaxEvenRatio : kMaxRatio) * expected) {
      gap_indexes.push_back(index);
    }
  }
  return gap_indexes;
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
