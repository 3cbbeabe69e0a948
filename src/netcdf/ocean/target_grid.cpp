#include "netcdf/ocean/target_grid.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "ocean_heat/problem/input_fields.h"

namespace parareal::netcdf {
namespace {

constexpr double kDepthTolerance = 1e-4;  // Relative; it covers the rounding to float.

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
  if (kind == kDepth) return kDepthTolerance * limits.last;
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

InputResult<std::vector<double>> select_file_coordinates(const OceanField& reference, AxisKind kind,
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

InputResult<std::vector<double>> select_horizontal_coordinates(const OceanField& reference,
                                                               AxisKind kind,
                                                               const Region& region) {
  const std::optional<Interval>& limits = kind == kLongitude ? region.longitude : region.latitude;
  InputResult<std::vector<double>> coordinates =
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

InputResult<std::vector<double>> select_levels(const OceanField& reference, const Region& region) {
  if (!region.levels_m.empty() || !reference.type.has_depth) {
    std::vector<double> levels_m = region.levels_m;
    if (!region.max_depth_m) return levels_m;
    std::erase_if(levels_m, [&](double level_m) { return level_m > region.max_depth_m; });
    if (!levels_m.empty()) return levels_m;
    return make_error(
        ErrorCode::kInvalidArgument,
        "model.region.max_depth_m={} selects no level; expected levels above it, of a "
        "three-dimensional input or in model.region.levels_m",
        *region.max_depth_m);
  }
  return select_file_coordinates(
      reference, kDepth,
      region.max_depth_m ? std::optional(Interval{0, *region.max_depth_m}) : std::nullopt);
}

Result<Layers> select_given_layers(std::span<const double> edges_m,
                                   std::span<const double> levels_m) {
  for (size_t level = 0; level < levels_m.size(); ++level) {
    if (level + 1 < edges_m.size() &&
        Interval{edges_m[level], edges_m[level + 1]}.contains(levels_m[level]))
      continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "model.region.layer_edges_m does not enclose the level at {:g} m; expected "
                      "{} edges around the levels {}",
                      levels_m[level], levels_m.size() + 1, levels_m);
  }
  return Layers{{edges_m.begin(), edges_m.begin() + std::ssize(levels_m) + 1},
                {"given", "key layer_edges_m"}};
}

// The edges of layers whose centres are the levels, if there are such layers, or else midway ones.
std::vector<double> propose_layer_edges(std::span<const double> levels_m) {
  std::vector<double> edges_m = {0};
  for (const double level_m : levels_m) {
    if (level_m <= edges_m.back()) {
      edges_m = ocean_heat::make_depth_axis(levels_m, {}).faces_m;
      break;
    }
    edges_m.push_back(2 * level_m - edges_m.back());
  }
  std::ranges::transform(edges_m, edges_m.begin(), round_coordinate);
  return edges_m;
}

}  // namespace

InputResult<TargetGrid> make_target_grid(const OceanField& reference, const Region& region) {
  TargetGrid grid;
  for (const AxisKind kind : {kLongitude, kLatitude, kDepth}) {
    InputResult<std::vector<double>> coordinates =
        kind == kDepth ? select_levels(reference, region)
                       : select_horizontal_coordinates(reference, kind, region);
    RETURN_IF_ERROR(coordinates);
    grid[kind] = *std::move(coordinates);
  }
  return grid;
}

void cut_last_layer(std::span<const double> levels_m, double max_depth_m, Layers& layers) {
  if (levels_m.empty()) return;
  std::vector<double> edges_m = ocean_heat::make_depth_axis(levels_m, layers.edges_m).faces_m;
  const double bottom_m = std::max(max_depth_m, levels_m.back());
  if (edges_m.back() <= (1 + kDepthTolerance) * bottom_m || bottom_m <= edges_m[edges_m.size() - 2])
    return;
  edges_m.back() = bottom_m;
  layers.edges_m = std::move(edges_m);
  layers.decision.reading += ", down to max_depth_m";
}

InputResult<Layers> select_layers(const OceanField& reference, const Region& region,
                                  std::span<const double> levels_m, bool is_new_grid) {
  if (levels_m.empty() && !region.layer_edges_m.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.region.layer_edges_m has no levels; expected a three-dimensional "
                      "input or model.region.levels_m");
  }
  if (!region.layer_edges_m.empty()) return select_given_layers(region.layer_edges_m, levels_m);
  Layers midway_layers{
      {},
      {"they end midway between the levels", region.levels_m.empty() ? "default" : "key levels_m"}};
  if (!region.levels_m.empty() || !reference.type.has_depth) return midway_layers;
  const Result<Axis> axis = reference.source.read_axis(kDepth);
  if (!axis) return add_input_context(reference.options, axis.error());
  const auto refuse_layers = [&](const std::string& cause) {
    return add_input_context(
        reference.options,
        InputError(
            {ErrorCode::kInvalidArgument, cause},
            {{kRegionTableName, "levels_m", fmt::format("{}", levels_m),
              "layers start at the surface and end midway between the levels"},
             {kRegionTableName, "layer_edges_m", fmt::format("{}", propose_layer_edges(levels_m)),
              "layers have these edges; correct them if they differ"}}));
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
  if (axis->has_lost_bounds && is_new_grid) {
    return refuse_layers(
        "the file lacks the bounds variable that its depth axis names. If xarray or cdo dropped "
        "it, `ncks -A -v NAME` copies it from the original file");
  }
  midway_layers.has_lost_bounds = axis->has_lost_bounds;
  if (axis->bounds.empty()) return midway_layers;
  std::vector<double> faces_m = {0};
  for (size_t level = 0; level < levels_m.size(); ++level) {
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
  return Layers{
      faces_m,
      {"those of " + reference.options.name, "attribute bounds or edges of its depth axis"}};
}

}  // namespace parareal::netcdf
