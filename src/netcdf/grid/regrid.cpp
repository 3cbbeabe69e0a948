#include "netcdf/grid/regrid.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace parareal::netcdf {
namespace {

// Points closer than this fraction of the source's spacing coincide.
constexpr double kMatchFraction = 1e-3;

// Covers the rounding of a coordinate to float.
constexpr double kFloatMargin = 1e-4;

// Of a target cell to a source cell. Without the margin, the rounding of the coordinates would
// decide a ratio of 1.5 differently in each column.
constexpr double kMaxInterpolatedWidthRatio = 1.5 * (1 + kMatchFraction);

// A point has a value if at least half of its weight is valid. A point midway between water and
// land has exactly half, and without the margin, rounding would decide it differently at each
// level.
constexpr double kMinValidFraction = 0.5 - 1e-12;

// Cell i spans edges i and i + 1. Edges lie midway between the points.
std::vector<double> compute_edges(std::span<const double> points) {
  const size_t count = points.size();
  std::vector<double> edges(count + 1, points.front());
  if (count == 1) return edges;
  for (size_t index = 1; index < count; ++index) {
    edges[index] = (points[index - 1] + points[index]) / 2;
  }
  edges.front() = 2 * points.front() - edges[1];
  edges.back() = 2 * points.back() - edges[count - 1];
  return edges;
}

size_t find_cell(std::span<const double> edges, double point) {
  const std::span<const double> inner_edges = edges.subspan(1, edges.size() - 2);
  return std::ranges::upper_bound(inner_edges, point) - inner_edges.begin();
}

std::vector<Weight> compute_linear_weights(std::span<const double> points, double point) {
  const size_t upper = std::ranges::upper_bound(points, point) - points.begin();
  if (upper == 0) return {{0, 1}};
  const size_t lower = upper - 1;
  if (upper == points.size()) return {{lower, 1}};
  const double fraction = (point - points[lower]) / (points[upper] - points[lower]);
  if (fraction < kMatchFraction) return {{lower, 1}};
  if (fraction > 1 - kMatchFraction) return {{upper, 1}};
  return {{lower, 1 - fraction}, {upper, fraction}};
}

std::vector<Weight> compute_overlap_weights(std::span<const double> edges, double start,
                                            double end) {
  std::vector<Weight> weights;
  const size_t last_cell = find_cell(edges, end);
  for (size_t cell = find_cell(edges, start); cell <= last_cell; ++cell) {
    const double overlap = std::min(end, edges[cell + 1]) - std::max(start, edges[cell]);
    if (overlap > 0) weights.push_back({cell, overlap});
  }
  return weights;
}

Result<void> check_coverage(AxisKind kind, std::span<const double> edges,
                            std::span<const double> target) {
  // A single point has no cell, and may have been rounded to float.
  const double margin = edges[1] > edges[0] ? kMatchFraction * (edges[1] - edges[0]) : kFloatMargin;
  const double start = kind == kDepth && edges.front() <= kMaxSurfaceDepthM ? 0 : edges.front();
  if (target.front() >= start - margin && target.back() <= edges.back() + margin) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the file covers {} {:g} to {:g}, but the model's grid has points from {:g} to "
                    "{:g}; restrict the grid with model.region",
                    kAxisNames[kind], start, edges.back(), target.front(), target.back());
}

// Returns the points between the gaps that surround `target`. Fails if a target point lies in one.
Result<Axis> select_between_gaps(AxisKind kind, const Axis& axis, std::span<const double> target) {
  const std::vector<double>& points = axis.coordinates;
  std::vector<size_t> starts = {0};
  for (const size_t index : find_axis_gaps(points)) starts.push_back(index + 1);
  starts.push_back(points.size());
  const auto compute_part_edges = [&](size_t part) {
    return compute_edges(std::span(points).subspan(starts[part], starts[part + 1] - starts[part]));
  };
  size_t begin = 0, end = points.size();
  for (size_t part = 1; part + 1 < starts.size(); ++part) {
    const double gap_start = compute_part_edges(part - 1).back();
    const double gap_end = compute_part_edges(part).front();
    const auto point = std::ranges::upper_bound(target, gap_start + kFloatMargin);
    if (point == target.end()) {
      end = starts[part];
      break;
    }
    if (*point < gap_end - kFloatMargin) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "the file has a gap from {} {:g} to {:g}, so it does not cover the model's "
          "point at {:g}; add the absent points, or restrict the grid with model.region",
          kAxisNames[kind], gap_start, gap_end, *point);
    }
    if (point == target.begin()) begin = starts[part];
  }
  Axis selection;
  for (size_t index = begin; index < end; ++index) {
    selection.coordinates.push_back(points[index]);
    selection.file_indexes.push_back(axis.file_indexes[index]);
  }
  return selection;
}

// A weighted sum of source values, with the weights of the valid ones and of all.
struct WeightedSum {
  double value = 0;
  double valid_weight = 0;
  double total_weight = 0;
};

using Stencil = std::array<const std::vector<Weight>*, kAxisKindCount>;

template <int Kind>
void accumulate_stencil(const Field& source, const Stencil& stencil, size_t offset, double weight,
                        WeightedSum& sum) {
  if constexpr (Kind == kAxisKindCount) {
    sum.total_weight += weight;
    if (std::isnan(source.values[offset])) return;
    sum.value += weight * source.values[offset];
    sum.valid_weight += weight;
  } else {
    for (const Weight& factor : *stencil[Kind]) {
      accumulate_stencil<Kind + 1>(source, stencil, offset * source.shape[Kind] + factor.index,
                                   weight * factor.value, sum);
    }
  }
}

void append_point(const Field& source, const Stencil& stencil, RegriddedField& target) {
  WeightedSum sum;
  accumulate_stencil<0>(source, stencil, 0, 1, sum);
  target.values.push_back(sum.valid_weight < kMinValidFraction * sum.total_weight
                              ? std::numeric_limits<double>::quiet_NaN()
                              : sum.value / sum.valid_weight);
  target.valid_fractions.push_back(static_cast<float>(sum.valid_weight / sum.total_weight));
}

}  // namespace

std::vector<size_t> list_source_indexes(const AxisWeights& weights) {
  std::vector<size_t> indexes;
  for (const auto& point_weights : weights) {
    for (const Weight& weight : point_weights) indexes.push_back(weight.index);
  }
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  return indexes;
}

Result<AxisWeights> compute_weights(AxisKind kind, const Axis& source,
                                    std::span<const double> target, IndexRange range) {
  const std::vector<double> target_edges = compute_edges(target);
  target = target.subspan(range.first, range.count);
  Axis axis =
      kind == kLongitude ? align_longitude_axis(source, target.front(), target.back()) : source;
  if (kind != kDepth) {
    Result<Axis> selection = select_between_gaps(kind, axis, target);
    RETURN_IF_ERROR(selection);
    axis = *std::move(selection);
  }
  std::vector<double> edges = compute_edges(axis.coordinates);
  // An edge that is extrapolated above the surface shows that the levels are no centres of layers.
  const double first_point = axis.coordinates.front();
  if (kind == kDepth && first_point > 2 * kMaxSurfaceDepthM && edges.front() < -0.05 * first_point)
    edges.front() = first_point - kMaxSurfaceDepthM;
  if (!axis.bounds.empty()) {
    const double top_m = axis.bounds.front().first;
    if (top_m <= first_point) edges.front() = top_m;
    edges.back() = std::max(edges.back(), axis.bounds.back().second);
  }
  RETURN_IF_ERROR(check_coverage(kind, edges, target));

  AxisWeights weights(target.size());
  for (size_t index = 0; index < target.size(); ++index) {
    const double start = target_edges[range.first + index];
    const double end = target_edges[range.first + index + 1];
    const size_t cell = find_cell(edges, target[index]);
    const bool is_averaged =
        (kind == kLatitude || kind == kLongitude) && edges.size() > 2 &&
        end - start > kMaxInterpolatedWidthRatio * (edges[cell + 1] - edges[cell]);
    weights[index] = is_averaged ? compute_overlap_weights(edges, start, end)
                                 : compute_linear_weights(axis.coordinates, target[index]);
    for (Weight& weight : weights[index]) weight.index = axis.file_indexes[weight.index];
  }
  return weights;
}

bool covers_surface(const Axis& axis) {
  return static_cast<bool>(compute_weights(kDepth, axis, std::array{0.0}, {0, 1}));
}

RegriddedField apply_weights(const Field& source, const GridWeights& weights) {
  RegriddedField target;
  std::ranges::transform(weights, target.shape.begin(), std::ranges::size);
  target.values.reserve(count_values(target.shape));
  for (const auto& time : weights[kTime]) {
    for (const auto& depth : weights[kDepth]) {
      for (const auto& latitude : weights[kLatitude]) {
        for (const auto& longitude : weights[kLongitude]) {
          append_point(source, {&time, &depth, &latitude, &longitude}, target);
        }
      }
    }
  }
  return target;
}

}  // namespace parareal::netcdf
