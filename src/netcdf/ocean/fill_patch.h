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

// In W/m^2: twice what a sunrise explains across a cell of the file or of the grid.
double compute_large_flux_step(const TargetGrid& grid, const FileCellSize& file_cell_size);

// Returns at least four connected cells of one level of `records` that lie in the job's water,
// adjoin no missing value, and have one value that differs from most around them:
// - 0 degC, by over 2 K.
// - Another initial temperature below 5 degC, by over 10 K, unless the cells around them have under
// three
//   values, as in an idealized field. Below 0 degC, 5 K suffice if sea water does not freeze at it.
// - A flux of 0, by over 35 W/m^2.
// The 5 K and the flux need a level without a missing value, and so without another way to mark
// land. One row or column needs 10 K or 70 W/m^2 per degree, as does a flux at an edge of the grid,
// which may be the night.
std::optional<FillPatch> find_fill_patch(const OceanFieldType& type, const TargetGrid& grid,
                                         const WaterMask& water, std::span<const double> records,
                                         const FileCellSize& file_cell_size);

}  // namespace parareal::netcdf
