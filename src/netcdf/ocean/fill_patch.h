// Finds an undeclared fill value by the step at the rim of the cells that it fills.
#pragma once

#include <optional>
#include <span>

#include "netcdf/ocean/water_mask.h"

namespace parareal::netcdf {

struct FillPatch {
  double value;
  size_t point;  // Of its first cell, within a record.
  size_t cell_count;
};

// In cells of the grid, rounded up. An interpolation spreads a step over that many.
struct FileCellSize {
  size_t column_count = 1;
  size_t row_count = 1;
};

// Returns connected cells of one level of `records` that lie in the job's water, span several rows
// and columns, adjoin no missing value, and have one value that differs from most around them:
// - 0 degC, by over 2 K.
// - An initial temperature below 0 degC, by over 5 K, unless sea water freezes at it or the cells
//   around them have under three values, as in an idealized field.
// - A flux of 0, by over 35 W/m^2, unless they reach an edge of the grid, as the night does.
// The last two need a level without a missing value, and so without another way to mark land.
std::optional<FillPatch> find_fill_patch(const OceanFieldType& type, const TargetGrid& grid,
                                         const WaterMask& water, std::span<const double> records,
                                         const FileCellSize& file_cell_size);

}  // namespace parareal::netcdf
