// Separable interpolation between rectilinear grids, for fields with missing values. It uses only
// correctly rounded operations, so every client computes the same bits.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/result.h"
#include "netcdf/file/axis.h"

namespace parareal::netcdf {

// A file whose first layer starts below this depth does not cover the surface.
inline constexpr double kMaxSurfaceDepthM = 30;

struct Weight {
  size_t index;
  double value;
};

// For each target point, the source points that contribute to it.
using AxisWeights = std::vector<std::vector<Weight>>;
using GridWeights = std::array<AxisWeights, kAxisKindCount>;

struct IndexRange {
  size_t first;
  size_t count;
};

using Shape = std::array<size_t, kAxisKindCount>;

// A row-major array whose axes are in canonical order.
struct Field {
  Shape shape;
  std::vector<double> values;
};

struct RegriddedField {
  Shape shape;
  std::vector<double> values;
  // For each value, the share of its weight that source points with a value hold.
  std::vector<float> valid_fractions;
};

// Returns the distinct indexes of `weights`, ascending.
std::vector<size_t> list_source_indexes(const AxisWeights& weights);

// Returns the weights of the points in `range` of `target`, with file indexes of `source`. Fails if
// one lies outside the source's outermost cells, or in a gap of a horizontal axis.
//
// A target point that coincides with a source point copies it, and others are interpolated
// linearly. A target cell that spans several source cells is their mean, except in depth.
Result<AxisWeights> compute_weights(AxisKind kind, const Axis& source,
                                    std::span<const double> target, IndexRange range);

// Whether the first layer of a depth axis starts within kMaxSurfaceDepthM.
bool covers_surface(const Axis& axis);

// A target point is missing if missing source points hold more than half of its weight.
RegriddedField apply_weights(const Field& source, const GridWeights& weights);

}  // namespace parareal::netcdf
