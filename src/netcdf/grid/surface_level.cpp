#include "netcdf/grid/surface_level.h"

#include <algorithm>
#include <cmath>

#include "netcdf/file/text.h"
#include "netcdf/file/units.h"
#include "netcdf/grid/regrid.h"

namespace parareal::netcdf {
namespace {

// Includes the lowest level of an atmospheric model.
constexpr double kMaxSurfaceHeightM = 100;
// Of the water column, or of the atmosphere's mass.
constexpr double kMaxSurfaceFraction = 0.1;

bool is_air_pressure(const Variable& coordinate) {
  return is_one_of(coordinate.get_normalized_attribute("units"),
                   {"pa", "hpa", "kpa", "mb", "mbar", "millibar", "millibars"});
}

bool is_height(const Variable& coordinate) {
  return coordinate.get_normalized_attribute("positive") == "up" ||
         is_one_of(coordinate.get_normalized_attribute("standard_name"), {"height", "altitude"});
}

bool is_at_surface(const Variable& coordinate, double level) {
  if (is_air_pressure(coordinate)) return level == 0;
  if (const auto length = parse_units(Quantity::kLength, coordinate.get_text_attribute("units"))) {
    if (level >= 0 && is_height(coordinate)) return length->convert(level) <= kMaxSurfaceHeightM;
    const Result<Axis> axis = read_spatial_axis(kDepth, coordinate);
    return axis ? covers_surface(*axis) : length->convert(std::abs(level)) <= kMaxSurfaceDepthM;
  }
  const std::string name = coordinate.get_normalized_attribute("standard_name");
  if (contains_any(name, {"sigma", "scoordinate"}) && std::abs(level) <= 1) {
    return std::abs(level - (name.starts_with("atmosphere") ? 1 : 0)) <= kMaxSurfaceFraction;
  }
  // A decibar is about a metre of water. The number of a model's level does not give its position.
  return std::abs(level) <= kMaxSurfaceDepthM ||
         !is_one_of(coordinate.get_normalized_attribute("units"),
                    {"", "dbar", "decibar", "decibars"});
}

}  // namespace

Result<void> check_surface_level(const Variable& coordinate) {
  const bool is_vertical = identify_axis({}, coordinate) == kDepth || is_air_pressure(coordinate) ||
                           is_height(coordinate) ||
                           normalize_spelling(coordinate.get_name()).starts_with("depth");
  if (!is_vertical ||
      std::ranges::any_of(coordinate.get_dimensions(),
                          [](const Dimension& dimension) { return dimension.length != 1; })) {
    return {};
  }
  const Result<std::vector<double>> levels = coordinate.read_all_values();
  // A label such as "surface" is not a number.
  if (!levels || std::isnan(levels->front()) || is_at_surface(coordinate, levels->front()))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the only level lies at {}={:g} with units=\"{}\"; expected a `variable` that "
                    "covers the surface",
                    coordinate.get_name(), levels->front(), coordinate.get_text_attribute("units"));
}

}  // namespace parareal::netcdf
