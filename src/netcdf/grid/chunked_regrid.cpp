#include "netcdf/grid/chunked_regrid.h"

#include <algorithm>

namespace parareal::netcdf {
namespace {

// Twice the global grid of 15 arc-seconds.
constexpr double kMaxTotalValueCount = 0x1p33;

// A box of target points.
struct Chunk {
  Shape start;
  Shape shape;
};

GridWeights select_weights(const GridWeights& weights, const Chunk& chunk) {
  GridWeights selection;
  for (int kind = 0; kind < kAxisKindCount; ++kind) {
    const auto points = std::span(weights[kind]).subspan(chunk.start[kind], chunk.shape[kind]);
    selection[kind].assign(points.begin(), points.end());
  }
  return selection;
}

Shape compute_source_shape(const GridWeights& weights) {
  Shape shape;
  std::ranges::transform(weights, shape.begin(),
                         [](const AxisWeights& axis) { return list_source_indexes(axis).size(); });
  return shape;
}

// Files usually compress each horizontal plane, or square parts of it, separately.
AxisKind choose_split_axis(const Chunk& chunk, const Shape& source_shape) {
  for (const AxisKind kind : {kTime, kDepth}) {
    if (chunk.shape[kind] > 1) return kind;
  }
  if (chunk.shape[kLatitude] == 1) return kLongitude;
  if (chunk.shape[kLongitude] == 1) return kLatitude;
  return source_shape[kLatitude] >= source_shape[kLongitude] ? kLatitude : kLongitude;
}

void insert_chunk(const RegriddedField& part, const Chunk& chunk, RegriddedField& target) {
  const size_t row_length = chunk.shape[kLongitude];
  size_t part_offset = 0;
  for (size_t t = 0; t < chunk.shape[kTime]; ++t) {
    for (size_t z = 0; z < chunk.shape[kDepth]; ++z) {
      const size_t plane =
          (chunk.start[kTime] + t) * target.shape[kDepth] + chunk.start[kDepth] + z;
      for (size_t y = 0; y < chunk.shape[kLatitude]; ++y, part_offset += row_length) {
        const size_t row = plane * target.shape[kLatitude] + chunk.start[kLatitude] + y;
        const size_t offset = row * target.shape[kLongitude] + chunk.start[kLongitude];
        std::copy_n(&part.values[part_offset], row_length, &target.values[offset]);
        std::copy_n(&part.valid_fractions[part_offset], row_length,
                    &target.valid_fractions[offset]);
      }
    }
  }
}

}  // namespace

Result<RegriddedField> regrid_in_chunks(const GriddedVariable& source, const GridWeights& weights,
                                        const ChunkTransform& transform,
                                        size_t max_chunk_value_count) {
  RETURN_IF_ERROR(check_read_size(compute_source_shape(weights), kMaxTotalValueCount));
  RegriddedField target;
  std::ranges::transform(weights, target.shape.begin(), std::ranges::size);
  target.values.resize(count_values(target.shape));
  target.valid_fractions.resize(target.values.size());
  for (std::vector<Chunk> stack = {{{}, target.shape}}; !stack.empty();) {
    Chunk chunk = stack.back();
    GridWeights chunk_weights = select_weights(weights, chunk);
    const Shape source_shape = compute_source_shape(chunk_weights);
    if (count_values(source_shape) > max_chunk_value_count && count_values(chunk.shape) > 1) {
      const AxisKind kind = choose_split_axis(chunk, source_shape);
      chunk.shape[kind] /= 2;
      stack.back().start[kind] += chunk.shape[kind];
      stack.back().shape[kind] -= chunk.shape[kind];
      stack.push_back(chunk);
      continue;
    }
    stack.pop_back();
    SourceChunk source_chunk{
        {}, list_source_indexes(chunk_weights[kTime]), list_source_indexes(chunk_weights[kDepth])};
    Result<Field> values = source.read_weighted_values(chunk_weights);
    RETURN_IF_ERROR(values);
    source_chunk.values = values->values;
    RETURN_IF_ERROR(transform(source_chunk));
    insert_chunk(apply_weights(*values, chunk_weights), chunk, target);
  }
  return target;
}

}  // namespace parareal::netcdf
