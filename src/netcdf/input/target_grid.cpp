#include "netcdf/input/target_grid.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

namespace parareal::netcdf {
namespace {

// The centres of the equal cells that tile `limits` with a width closest to `resolution`.
std::vector<double> make_regular_coordinates(Interval limits, double resolution) {
  const double extent = limits.last - limits.first;
  const int count = std::max(1, static_cast<int>(std::round(extent / resolution)));
  std::vector<double> coordinates(count);
  for (int index = 0; index < count; ++index) {
    coordinates[index] = round_coordinate(limits.first + (index + 0.5) * extent / count);
  }
  return coordinates;
}

// A coordinate that was rounded to float or to two decimals may miss a limit by this much.
double compute_limit_tolerance(AxisKind kind, const Axis& axis, Interval limits) {
  if (kind == kDepth) return 1e-4 * limits.last;
  if (axis.coordinates.size() < 2) return 0;
  return std::min(0.005, 0.05 * (axis.coordinates[1] - axis.coordinates[0]));
}

// The file is too small if the region has room for another point at the file's spacing.
Result<void> check_region_coverage(AxisKind kind, std::span<const double> points, Interval limits) {
  constexpr double kSpacingFactor = 1.05;
  const double last_spacing = points.back() - points[points.size() - 2];
  if (points[0] - limits.first <= kSpacingFactor * (points[1] - points[0]) &&
      limits.last - points.back() <= kSpacingFactor * last_spacing) {
    return {};
  }
  return make_error(
      ErrorCode::kInvalidArgument,
      "model.region.{0} is {1:g} to {2:g}, but the file has points only from {3:g} to {4:g} in it; "
      "use a larger file, or set model.region.{0} = [{3}, {4}]",
      kAxisNames[kind], limits.first, limits.last, points.front(), points.back());
}

Result<std::vector<double>> select_file_coordinates(const OceanField& reference, AxisKind kind,
                                                    const std::optional<Interval>& limits) {
  const Result<Axis> axis = reference.source.read_axis(kind);
  if (!axis) return add_input_context(reference.options, axis.error());
  if (!limits) return axis->coordinates;
  std::vector<double> coordinates =
      kind == kLongitude ? align_longitude_axis(*axis, limits->first, limits->last).coordinates
                         : axis->coordinates;
  const double tolerance = compute_limit_tolerance(kind, *axis, *limits);
  const Interval range{limits->first - tolerance, limits->last + tolerance};
  std::erase_if(coordinates, [&](double coordinate) {
    return !range.contains(coordinate) || (kind == kLongitude && coordinate >= range.first + 360);
  });
  if (!coordinates.empty()) return coordinates;
  return add_input_context(
      reference.options,
      make_error(ErrorCode::kInvalidArgument,
                 "model.region selects {} {:g} to {:g}; expected an overlap with the file's points "
                 "from {:g} to {:g}",
                 kAxisNames[kind], limits->first, limits->last, axis->coordinates.front(),
                 axis->coordinates.back()));
}

Result<std::vector<double>> select_horizontal_coordinates(const OceanField& reference,
                                                          AxisKind kind, const Region& region) {
  const std::optional<Interval>& limits = kind == kLongitude ? region.longitude : region.latitude;
  Result<std::vector<double>> coordinates =
      region.resolution_degrees ? make_regular_coordinates(*limits, *region.resolution_degrees)
                                : select_file_coordinates(reference, kind, limits);
  RETURN_IF_ERROR(coordinates);
  if (coordinates->size() < 2) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.region.{} contains 1 grid point; expected at least 2",
                      kAxisNames[kind]);
  }
  if (const std::vector<size_t> gaps = find_axis_gaps(*coordinates); !gaps.empty()) {
    return add_input_context(
        reference.options,
        make_error(ErrorCode::kInvalidArgument,
                   "the file has a gap from {0} {1:g} to {2:g}; expected points that cover the "
                   "region: add them, or select one side with model.region.{0}",
                   kAxisNames[kind], (*coordinates)[gaps[0]], (*coordinates)[gaps[0] + 1]));
  }
  if (limits) {
    const Result<void> coverage = check_region_coverage(kind, *coordinates, *limits);
    if (!coverage) return add_input_context(reference.options, coverage.error());
  }
  if (kind == kLongitude && coordinates->front() >= 180) {
    for (double& coordinate : *coordinates) coordinate = round_coordinate(coordinate - 360);
  }
  return coordinates;
}

Result<std::vector<double>> select_levels(const OceanField& reference, const Region& region) {
  if (region.max_depth_m && (!region.levels_m.empty() || !reference.type.has_depth)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.region.max_depth_m={} selects levels of a three-dimensional input; "
                      "expected such an input and no model.region.levels_m",
                      *region.max_depth_m);
  }
  if (!region.levels_m.empty() || !reference.type.has_depth) return region.levels_m;
  return select_file_coordinates(
      reference, kDepth,
      region.max_depth_m ? std::optional(Interval{0, *region.max_depth_m}) : std::nullopt);
}

// Whether the first `level_count` levels and the next one are the centres of equal layers from the
// surface. Only then do centred layers end midway between the levels.
bool has_equal_layers(std::span<const double> depths_m, size_t level_count) {
  const double thickness_m = 2 * depths_m[0];
  for (size_t level = 1; level < std::min(level_count + 1, depths_m.size()); ++level) {
    if (std::abs(depths_m[level] - depths_m[level - 1] - thickness_m) > 0.01 * thickness_m) {
      return false;
    }
  }
  return true;
}

// Levels from 0 m are not centres, so their layers end midway between them. The model extrapolates
// the last of `level_count` layers, which ends there only if the next level has the same spacing.
bool has_midway_layers(std::span<const double> depths_m, size_t level_count) {
  if (depths_m[0] != 0 || level_count < 2 || level_count >= depths_m.size()) return false;
  const double spacing_m = depths_m[level_count - 1] - depths_m[level_count - 2];
  return std::abs(depths_m[level_count] - depths_m[level_count - 1] - spacing_m) < 1e-4 * spacing_m;
}

}  // namespace

Result<TargetGrid> make_target_grid(const OceanField& reference, const Region& region) {
  TargetGrid grid;
  for (const AxisKind kind : {kLongitude, kLatitude, kDepth}) {
    Result<std::vector<double>> coordinates =
        kind == kDepth ? select_levels(reference, region)
                       : select_horizontal_coordinates(reference, kind, region);
    RETURN_IF_ERROR(coordinates);
    grid[kind] = *std::move(coordinates);
  }
  return grid;
}

Result<std::vector<double>> select_depth_bounds(const OceanField& reference, const Region& region,
                                                size_t level_count, bool is_new_grid) {
  const Result<Axis> axis = reference.source.read_axis(kDepth);
  if (!axis) return add_input_context(reference.options, axis.error());
  const auto refuse_layers = [&](const std::string& cause) {
    return add_input_context(
        reference.options,
        make_error(ErrorCode::kInvalidArgument,
                   "{}. For layers that start at the surface and end midway between the levels, "
                   "{}set model.region.levels_m = {}",
                   cause, region.max_depth_m ? "remove model.region.max_depth_m and " : "",
                   std::span(axis->coordinates).first(level_count)));
  };
  if (!axis->bounds_error.empty()) {
    return refuse_layers("the depth bounds are invalid: " + axis->bounds_error);
  }
  // Without bounds, the first layer starts at the surface unless there is room for another level.
  const std::vector<double>& depths_m = axis->coordinates;
  const bool lacks_level = depths_m.size() > 1 && depths_m[0] > 1.05 * (depths_m[1] - depths_m[0]);
  if ((lacks_level || !axis->bounds.empty()) && !covers_surface(*axis)) {
    return refuse_layers(
        fmt::format("the layer of the first level, at {:g} m, does not cover the surface",
                    axis->coordinates[0]));
  }
  if (axis->has_lost_bounds && is_new_grid && !reference.options.uses_earlier_rules &&
      !has_equal_layers(depths_m, level_count) && !has_midway_layers(depths_m, level_count)) {
    return refuse_layers(
        "the file lacks the bounds variable that its depth axis names, and the uneven levels do "
        "not determine the layers; if xarray or cdo dropped it, use the original file, or copy the "
        "variable from it with `ncks -A -v NAME`");
  }
  if (axis->bounds.empty()) return std::vector<double>();
  std::vector<double> faces_m = {0};
  for (size_t level = 0; level < level_count; ++level) {
    const auto [top_m, bottom_m] = axis->bounds[level];
    const double depth_m = axis->coordinates[level];
    const bool is_adjacent =
        level == 0 || std::abs(top_m - faces_m.back()) < 0.01 * (bottom_m - top_m);
    if (!(is_adjacent && faces_m.back() < bottom_m && std::max(top_m, faces_m.back()) <= depth_m &&
          depth_m <= bottom_m)) {
      return refuse_layers(fmt::format(
          "the level at {:g} m has the bounds {:g} to {:g} m; expected bounds that enclose it and "
          "adjoin those of the level above",
          depth_m, top_m, bottom_m));
    }
    faces_m.push_back(bottom_m);
  }
  return faces_m;
}

}  // namespace parareal::netcdf
