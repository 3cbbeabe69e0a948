// Which points of an input lie in the job's water.
#pragma once

#include <vector>

#include "netcdf/ocean/ocean_field.h"

namespace parareal::netcdf {

// The inputs that define the coast and the floor. Each is empty if the job lacks it.
struct BasinInputs {
  RegriddedField bathymetry;
  std::span<const double> initial_temperature;
  bool lacks_wet_fractions = false;  // bathymetry.valid_fractions are rounded up to 0 or 1.
};

// Both read converted arrays. The basin refers to `arrays`.
TargetGrid get_existing_grid(const InputArrays& arrays);
BasinInputs get_existing_basin(const InputArrays& arrays);

struct WaterPoint {
  float wet_fraction;  // 0 on land and below the floor.
  // Wet, and not next to land or the floor, where the masks of two data sets normally differ.
  bool is_interior;
  bool may_be_partly_dry = false;  // Wet, with an unknown `wet_fraction`.

  bool operator==(const WaterPoint&) const = default;
};

// In the layout of one record of an input.
using WaterMask = std::vector<WaterPoint>;

// Whether the mask has the land that lies within wet cells.
bool has_known_land(const WaterMask& mask);

// Without `basin` the model generates its floor, so every point is wet and none is interior.
WaterMask make_water_mask(const OceanFieldType& type, const TargetGrid& grid,
                          const BasinInputs& basin);

}  // namespace parareal::netcdf
