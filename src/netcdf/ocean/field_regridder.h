// Interpolates records of one file to the points of an input's array.
#pragma once

#include <span>

#include "netcdf/grid/chunked_regrid.h"
#include "netcdf/ocean/record_selection.h"

namespace parareal::netcdf {

// For an input on edges, the values of a closed edge are missing, as are those of an edge that the
// file does not cover if another file may.
Result<RegriddedField> regrid_records(const OceanField& field,
                                      std::span<const SelectedRecord> records,
                                      const TargetGrid& grid, const ChunkTransform& transform);

}  // namespace parareal::netcdf
