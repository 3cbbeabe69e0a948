#include "netcdf/ocean_field.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/limits.h"
#include "netcdf/field_converter.h"

namespace parareal::netcdf {
namespace {

AxisWeights select_index(size_t index) { return {{{index, 1}}}; }

// A single record lies in the middle of the year.
Result<Axis> select_records(const OceanField& field, Warnings& warnings) {
  const size_t length = std::max<size_t>(field.source.get_length(kTime), 1);
  const Interval indexes =
      field.options.time_indexes.value_or(Interval{0, static_cast<double>(length - 1)});
  const auto first_index = static_cast<size_t>(indexes.first);
  const auto last_index = static_cast<size_t>(indexes.last);
  if (last_index >= length) {
    return make_error(ErrorCode::kInvalidArgument, "time_index={}; expected 0 to {}", last_index,
                      length - 1);
  }
  const size_t record_count = last_index - first_index + 1;
  if (record_count == 1) return Axis{{0.5}, {first_index}, false, {}};
  if (!field.type.has_annual_cycle) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} time records; expected one: select it with time_index = 0 to {}",
                      record_count, length - 1);
  }
  return field.source.read_annual_axis(field.options, first_index, record_count, warnings);
}

Result<AxisWeights> compute_spatial_weights(const OceanField& field, AxisKind kind,
                                            const TargetGrid& grid) {
  const bool is_surface = kind == kDepth && !field.type.has_depth;
  if (is_surface && field.source.get_length(kDepth) <= 1) return select_index(0);
  if (is_surface && !field.type.has_annual_cycle) {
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

Result<GridWeights> compute_grid_weights(const OceanField& field, const Axis& records,
                                         const TargetGrid& grid) {
  GridWeights weights;
  for (const size_t index : records.file_indexes) weights[kTime].push_back({{index, 1}});
  for (const AxisKind kind : {kDepth, kLatitude, kLongitude}) {
    Result<AxisWeights> axis_weights = compute_spatial_weights(field, kind, grid);
    RETURN_IF_ERROR(axis_weights);
    weights[kind] = *std::move(axis_weights);
  }
  return weights;
}

}  // namespace

Result<void> check_input_size(std::span<const int64_t> shape) {
  constexpr int64_t kMaxValueCount = kMaxBlobSizeBytes / sizeof(double);
  double value_count = 1;
  for (const int64_t length : shape) value_count *= static_cast<double>(length);
  if (value_count <= kMaxValueCount) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the array has {} values; expected at most {} in total: select a smaller or "
                    "coarser model.region",
                    fmt::join(shape, " x "), kMaxValueCount);
}

std::vector<int64_t> get_array_shape(const OceanFieldType& type, const Shape& shape) {
  std::vector<int64_t> result(shape.begin(), shape.end());
  if (!type.has_depth) result.erase(result.begin() + kDepth);
  if (!type.has_annual_cycle) result.erase(result.begin() + kTime);
  return result;
}

Result<OceanRecords> read_ocean_field(const OceanField& field, const TargetGrid& grid,
                                      const RegriddedField* bathymetry, Warnings& warnings) {
  const Result<Axis> records = select_records(field, warnings);
  RETURN_IF_ERROR(records);
  const Result<GridWeights> weights = compute_grid_weights(field, *records, grid);
  RETURN_IF_ERROR(weights);
  Shape shape;
  std::ranges::transform(*weights, shape.begin(), std::ranges::size);
  RETURN_IF_ERROR(check_input_size(get_array_shape(field.type, shape)));
  Result<RegriddedField> values =
      convert_field_values(field, *weights, bathymetry, grid[kDepth], warnings);
  RETURN_IF_ERROR(values);
  return OceanRecords{*std::move(values), records->coordinates};
}

}  // namespace parareal::netcdf
