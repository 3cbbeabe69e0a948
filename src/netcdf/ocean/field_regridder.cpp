#include "netcdf/ocean/field_regridder.h"

#include <algorithm>
#include <limits>

namespace parareal::netcdf {
namespace {

AxisWeights select_index(size_t index) { return {{{index, 1}}}; }

Result<AxisWeights> compute_spatial_weights(const OceanField& field, AxisKind kind,
                                            const TargetGrid& grid, IndexRange range) {
  const bool is_surface = kind == kDepth && !field.type.has_depth;
  if (is_surface && field.source.get_length(kDepth) <= 1) {
    if (field.type.can_vary_in_time) RETURN_IF_ERROR(field.source.check_only_level());
    return select_index(0);
  }
  if (is_surface && !field.type.can_vary_in_time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the variable has a depth axis; expected only latitude and longitude");
  }
  const Result<Axis> axis = field.source.read_axis(kind);
  RETURN_IF_ERROR(axis);
  if (is_surface) {
    if (covers_surface(*axis)) return select_index(axis->file_indexes.front());
    return make_error(
        ErrorCode::kInvalidArgument,
        "the first level lies at {:g} m; expected a `variable` that covers the surface",
        axis->coordinates.front());
  }
  if (grid[kind].empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the continued run has a generated {} axis; expected one from an input file",
                      kAxisNames[kind]);
  }
  return compute_weights(kind, *axis, grid[kind], range);
}

Result<GridWeights> compute_grid_weights(const OceanField& field,
                                         std::span<const SelectedRecord> records,
                                         const TargetGrid& grid, const GridWindow& window) {
  GridWeights weights;
  for (const SelectedRecord& record : records) weights[kTime].push_back({{record.index, 1}});
  for (const auto& [kind, range] :
       {std::pair(kDepth, IndexRange{0, grid[kDepth].size()}), std::pair(kLatitude, window.y),
        std::pair(kLongitude, window.x)}) {
    Result<AxisWeights> axis_weights = compute_spatial_weights(field, kind, grid, range);
    RETURN_IF_ERROR(axis_weights);
    weights[kind] = *std::move(axis_weights);
  }
  RETURN_IF_ERROR(field.source.check_positions(weights));
  return weights;
}

void insert_edge(const RegriddedField& edge, size_t first_index, RegriddedField& edges) {
  const size_t count = edge.shape[kLatitude] * edge.shape[kLongitude];
  for (size_t row = 0; row < edge.values.size() / count; ++row) {
    const size_t offset = row * edges.shape[kLongitude] + first_index;
    std::copy_n(&edge.values[row * count], count, &edges.values[offset]);
    std::copy_n(&edge.valid_fractions[row * count], count, &edges.valid_fractions[offset]);
  }
}

Result<RegriddedField> regrid_edges(const OceanField& field,
                                    std::span<const SelectedRecord> records, const TargetGrid& grid,
                                    const ChunkTransform& transform) {
  const Shape shape = get_field_shape(field.type, grid, records.size());
  RegriddedField edges{shape,
                       std::vector(count_values(shape), std::numeric_limits<double>::quiet_NaN()),
                       std::vector<float>(count_values(shape))};
  Result<void> coverage;
  bool has_edge = false;
  for (size_t edge = 0, end_index = 0; edge < kEdgeNames.size(); ++edge) {
    const GridWindow window = get_edge_window(grid, edge);
    const size_t first_index = std::exchange(end_index, end_index + window.count_columns());
    if (!field.options.is_edge_open[edge]) continue;
    const Result<GridWeights> weights = compute_grid_weights(field, records, grid, window);
    if (!weights) {
      coverage = make_error(weights.error().code,
                            "the edge \"{}\" is open unless `edges` omits it, and {}",
                            kEdgeNames[edge], weights.error().message);
      continue;
    }
    const Result<RegriddedField> part = regrid_in_chunks(field.source, *weights, transform);
    RETURN_IF_ERROR(part);
    insert_edge(*part, first_index, edges);
    has_edge = true;
  }
  if (!has_edge || !field.options.has_wildcards()) RETURN_IF_ERROR(coverage);
  return edges;
}

}  // namespace

Result<RegriddedField> regrid_records(const OceanField& field,
                                      std::span<const SelectedRecord> records,
                                      const TargetGrid& grid, const ChunkTransform& transform) {
  if (field.type.is_on_edges) return regrid_edges(field, records, grid, transform);
  const Result<GridWeights> weights =
      compute_grid_weights(field, records, grid, get_full_window(grid));
  RETURN_IF_ERROR(weights);
  return regrid_in_chunks(field.source, *weights, transform);
}

}  // namespace parareal::netcdf
