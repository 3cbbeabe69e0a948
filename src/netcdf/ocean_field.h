// One input of ocean-heat: its meaning, and its conversion to the model's grid and units.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "netcdf/gridded_variable.h"
#include "netcdf/input_options.h"
#include "netcdf/ocean_inputs.h"
#include "netcdf/units.h"

namespace parareal::netcdf {

struct OceanFieldType {
  std::string_view name;
  Quantity quantity;
  std::string_view units;
  // A value outside this range indicates wrong units or an undeclared fill value.
  Interval plausible_range;
  // The values that occur in the ocean.
  Interval realistic_range;
  bool has_depth = false;
  bool has_annual_cycle = false;
};

// The first type that a job gives defines the grid.
inline constexpr std::array<OceanFieldType, 5> kOceanFieldTypes = {{
    {"initial_temperature", Quantity::kTemperature, "degC", {-10, 60}, {-3, 40}, true},
    {"eastward_velocity", Quantity::kSpeed, "m/s", {-10, 10}, {-5, 5}, true},
    {"northward_velocity", Quantity::kSpeed, "m/s", {-10, 10}, {-5, 5}, true},
    {"bathymetry", Quantity::kLength, "m", {-12000, 12000}, {-11000, 11000}},
    {"surface_temperature", Quantity::kTemperature, "degC", {-90, 60}, {-3, 40}, false, true},
}};

struct OceanField {
  OceanFieldType type;
  InputOptions options;
  GriddedVariable source;
};

// The coordinates of the cell centres, by AxisKind. Time is unused; depth may be empty.
using TargetGrid = std::array<std::vector<double>, kAxisKindCount>;

// Fails if an array of this shape exceeds the size limit of a blob.
Result<void> check_input_size(std::span<const int64_t> shape);

// Omits the axes that arrays of this type lack.
std::vector<int64_t> get_array_shape(const OceanFieldType& type, const Shape& shape);

struct OceanRecords {
  RegriddedField field;
  std::vector<double> times;  // Of each record, as ascending fractions of the year.
};

// Bathymetry is positive down and missing on land. `bathymetry` is the job's, or null.
Result<OceanRecords> read_ocean_field(const OceanField& field, const TargetGrid& grid,
                                      const RegriddedField* bathymetry, Warnings& warnings);

}  // namespace parareal::netcdf
