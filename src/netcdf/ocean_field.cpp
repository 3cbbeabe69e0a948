#include "netcdf/ocean_field.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>
#include <set>

#include "common/input_parts.h"
#include "common/limits.h"
#include "netcdf/field_converter.h"
#include "netcdf/record_selection.h"

namespace parareal::netcdf {
namespace {

constexpr int64_t kMaxValueCount = kMaxBlobSizeBytes / sizeof(double);

AxisWeights select_index(size_t index) { return {{{index, 1}}}; }

Result<AxisWeights> compute_spatial_weights(const OceanField& field, AxisKind kind,
                                            const TargetGrid& grid) {
  const bool is_surface = kind == kDepth && !field.type.has_depth;
  if (is_surface && field.source.get_length(kDepth) <= 1) return select_index(0);
  if (is_surface && !field.type.can_vary_in_time) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the variable has a depth axis; expected only latitude and longitude");
  }
  const Result<Axis> axis = field.source.read_axis(kind);
  RETURN_IF_ERROR(axis);
  if (is_surface) return select_index(axis->file_indexes.front());
  if (grid[kind].empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the continued run has a generated {} axis; expected one from an input file",
                      kAxisNames[kind]);
  }
  return compute_weights(kind, *axis, grid[kind]);
}

Result<GridWeights> compute_grid_weights(const OceanField& field,
                                         std::span<const SelectedRecord> records,
                                         const TargetGrid& grid) {
  GridWeights weights;
  for (const SelectedRecord& record : records) weights[kTime].push_back({{record.index, 1}});
  for (const AxisKind kind : {kDepth, kLatitude, kLongitude}) {
    Result<AxisWeights> axis_weights = compute_spatial_weights(field, kind, grid);
    RETURN_IF_ERROR(axis_weights);
    weights[kind] = *std::move(axis_weights);
  }
  return weights;
}

// Appends the edges of each level of each record. The values of a closed edge are missing.
void append_edges(const RegriddedField& part, const InputOptions& options,
                  std::vector<double>& values) {
  struct Edge {
    size_t first_index;
    size_t stride;
    size_t point_count;
  };
  const size_t nx = part.shape[kLongitude];
  const size_t ny = part.shape[kLatitude];
  const std::array<Edge, kEdgeNames.size()> edges = {
      {{0, 1, nx}, {(ny - 1) * nx, 1, nx}, {0, nx, ny}, {nx - 1, nx, ny}}};
  for (size_t offset = 0; offset < part.values.size(); offset += nx * ny) {
    for (size_t edge_index = 0; edge_index < edges.size(); ++edge_index) {
      const Edge& edge = edges[edge_index];
      for (size_t index = 0; index < edge.point_count; ++index) {
        values.push_back(options.is_edge_open[edge_index]
                             ? part.values[offset + edge.first_index + index * edge.stride]
                             : std::numeric_limits<double>::quiet_NaN());
      }
    }
  }
}

void append_records(const RegriddedField& part, RegriddedField& field) {
  field.values.insert(field.values.end(), part.values.begin(), part.values.end());
  field.valid_fractions.insert(field.valid_fractions.end(), part.valid_fractions.begin(),
                               part.valid_fractions.end());
}

// The number of leading records that lie in one file, from 1 to `max_count`.
size_t count_batch_records(std::span<const SelectedRecord> records, size_t max_count) {
  size_t count = 1;
  while (count < std::min(max_count, records.size()) && records[count].path == records[0].path)
    ++count;
  return count;
}

}  // namespace

Result<void> visit_file(const OceanField& field, const std::filesystem::path& path,
                        const std::function<Result<void>(const OceanField&)>& visit) {
  if (field.options.matched_paths.size() == 1) return visit(field);
  InputOptions options = field.options;
  options.matched_paths = {path};
  Result<GriddedVariable> source = GriddedVariable::open(options);
  const Result<void> status =
      source ? visit({field.type, options, *std::move(source)}) : source.error();
  if (status) return {};
  return make_error(status.error().code, "{}: {}", path.string(), status.error().message);
}

Result<void> check_input_size(std::span<const int64_t> shape, bool can_split) {
  const int64_t max_value_count = can_split ? kMaxSplitValueCount : kMaxValueCount;
  double value_count = 1;
  for (const int64_t length : shape) value_count *= static_cast<double>(length);
  if (value_count <= max_value_count) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the array has {} values; expected at most {} in total: select a smaller or "
                    "coarser model.region, or fewer records with time_index",
                    fmt::join(shape, " x "), max_value_count);
}

std::vector<int64_t> get_array_shape(const OceanFieldType& type, const Shape& shape) {
  std::vector<int64_t> result(shape.begin(), shape.end());
  if (type.is_on_edges) result.erase(result.begin() + kLatitude);
  if (!type.has_depth) result.erase(result.begin() + kDepth);
  if (!type.has_time_axis(shape[kTime])) result.erase(result.begin() + kTime);
  return result;
}

Result<OceanRecords> read_ocean_field(const OceanField& field, const TargetGrid& grid,
                                      const RegriddedField* bathymetry, Warnings& warnings) {
  const Result<std::vector<SelectedRecord>> records = select_records(field, warnings);
  RETURN_IF_ERROR(records);
  const size_t nx = grid[kLongitude].size();
  const size_t ny = grid[kLatitude].size();
  const size_t nz = field.type.has_depth ? std::max<size_t>(grid[kDepth].size(), 1) : 1;
  OceanRecords result;
  result.field.shape = field.type.is_on_edges ? Shape{records->size(), nz, 1, 2 * (nx + ny)}
                                              : Shape{records->size(), nz, ny, nx};
  RETURN_IF_ERROR(check_input_size(get_array_shape(field.type, result.field.shape),
                                   /*can_split=*/field.type.name.ends_with("_velocity")));
  // Edges are cut from whole records.
  RETURN_IF_ERROR(check_input_size(get_array_shape(kOceanFieldTypes[0], {1, nz, ny, nx})));
  for (std::span remaining(*records); !remaining.empty();) {
    const std::span batch =
        remaining.first(count_batch_records(remaining, kMaxValueCount / (nx * ny * nz)));
    RETURN_IF_ERROR(visit_file(field, batch[0].path, [&](const OceanField& file) -> Result<void> {
      const Result<GridWeights> weights = compute_grid_weights(file, batch, grid);
      RETURN_IF_ERROR(weights);
      const Result<RegriddedField> part =
          convert_field_values(file, *weights, bathymetry, grid[kDepth], warnings);
      RETURN_IF_ERROR(part);
      if (field.type.is_on_edges) {
        append_edges(*part, field.options, result.field.values);
      } else {
        append_records(*part, result.field);
      }
      return {};
    }));
    remaining = remaining.subspan(batch.size());
  }
  std::ranges::transform(*records, std::back_inserter(result.times), &SelectedRecord::time);
  std::set<std::string> distinct_warnings;
  std::erase_if(warnings,
                [&](const std::string& text) { return !distinct_warnings.insert(text).second; });
  return result;
}

}  // namespace parareal::netcdf
