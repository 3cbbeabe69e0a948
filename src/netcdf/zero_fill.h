// Recognizes files that store 0 on land without declaring it as a missing value.
#pragma once

#include <span>

#include "netcdf/regrid.h"

namespace parareal::netcdf {

// One variable on the model's grid, converted with its zeros as values and as missing values.
struct ZeroComparison {
  const RegriddedField& with_zeros;
  const RegriddedField& without_zeros;

  // Whether most values on land and below the floor are 0, and most values in the water are not.
  // `depths_m` is empty for a surface field.
  bool are_zeros_on_land(const RegriddedField& bathymetry, std::span<const double> depths_m) const;

  // The share of zeros among the values.
  double compute_zero_share() const;
};

}  // namespace parareal::netcdf
