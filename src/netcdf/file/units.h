// Conversion of the unit spellings found in ocean data to SI units and degrees Celsius.
#pragma once

#include <string>

#include "common/result.h"

namespace parareal::netcdf {

enum class Quantity { kTemperature, kLength, kSpeed, kHeatFlux };

struct UnitConversion {
  double convert(double value) const { return value * multiplier / divisor + offset; }

  // Dividing by 100 is correctly rounded; multiplying by 0.01 is not.
  double multiplier = 1;
  double divisor = 1;
  double offset = 0;
  bool is_accumulated = false;  // The result is in J/m^2 instead of W/m^2.
};

Result<UnitConversion> parse_units(Quantity quantity, const std::string& units);

}  // namespace parareal::netcdf
