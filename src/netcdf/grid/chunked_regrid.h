// Converts a variable to another grid one part at a time, in memory that does not grow with the
// file.
#pragma once

#include <functional>
#include <span>

#include "common/result.h"
#include "netcdf/grid/gridded_variable.h"
#include "netcdf/grid/regrid.h"

namespace parareal::netcdf {

// The file's values for part of the target, as [record][level][latitude][longitude].
struct SourceChunk {
  std::span<double> values;
  std::vector<size_t> record_indexes;  // Along the file's axes, as are the next.
  std::vector<size_t> level_indexes;
};

using ChunkTransform = std::function<Result<void>(const SourceChunk& chunk)>;

// Applies `transform` to the file's values, and then `weights`. The result does not depend on
// `max_chunk_value_count`. A value that two chunks need is read and transformed in both.
Result<RegriddedField> regrid_in_chunks(const GriddedVariable& source, const GridWeights& weights,
                                        const ChunkTransform& transform,
                                        size_t max_chunk_value_count = size_t{1} << 21);

}  // namespace parareal::netcdf
