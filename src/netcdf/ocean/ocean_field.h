// One input of ocean-heat: its meaning, its files and the layout of its array.
#pragma once

#include <array>
#include <functional>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "netcdf/file/input_options.h"
#include "netcdf/file/units.h"
#include "netcdf/grid/gridded_variable.h"
#include "netcdf/ocean/ocean_inputs.h"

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
  bool can_vary_in_time = false;
  bool is_on_edges = false;  // Its array holds only the grid's edges, in the order of kEdgeNames.

  // The shape is part of a job's digest, and stored jobs have steady currents without a time axis.
  bool has_time_axis(size_t record_count) const {
    return can_vary_in_time && (!has_depth || record_count > 1);
  }

  std::string_view get_missing_value_meaning() const {
    if (quantity == Quantity::kSpeed) return "no current";
    if (is_on_edges) return "a wall at the surface, and the value above it elsewhere";
    return can_vary_in_time ? "the nearest value" : "land";
  }
};

// The first type that a job gives defines the grid.
inline constexpr std::array<OceanFieldType, 7> kOceanFieldTypes = {{
    {"initial_temperature", Quantity::kTemperature, "degC", {-10, 60}, {-3, 40}, true},
    {"eastward_velocity", Quantity::kSpeed, "m/s", {-10, 10}, {-5, 5}, true, true},
    {"northward_velocity", Quantity::kSpeed, "m/s", {-10, 10}, {-5, 5}, true, true},
    {"boundary_temperature", Quantity::kTemperature, "degC", {-10, 60}, {-3, 40}, true, true, true},
    {"bathymetry", Quantity::kLength, "m", {-12000, 12000}, {-11000, 11000}},
    {"surface_temperature", Quantity::kTemperature, "degC", {-90, 60}, {-3, 40}, false, true},
    {"surface_heat_flux", Quantity::kHeatFlux, "W/m^2", {-5000, 5000}, {-2000, 2000}, false, true},
}};

struct OceanField {
  OceanFieldType type;
  InputOptions options;
  GriddedVariable source;
};

// Calls `visit` with the variable of `field` in `path`, one of its files. If the field has several,
// an error names that file.
InputResult<void> visit_file(const OceanField& field, const std::filesystem::path& path,
                             const std::function<InputResult<void>(const OceanField&)>& visit);

// The coordinates of the cell centres, by AxisKind. Time is unused; depth may be empty.
using TargetGrid = std::array<std::vector<double>, kAxisKindCount>;

// Omits the axes that arrays of this type lack.
std::vector<int64_t> get_array_shape(const OceanFieldType& type, const Shape& shape);

// An input on edges has one row, which holds all edges.
Shape get_field_shape(const OceanFieldType& type, const TargetGrid& grid, size_t record_count);

// A rectangle of the grid's columns.
struct GridWindow {
  IndexRange y;
  IndexRange x;

  size_t count_columns() const { return y.count * x.count; }
};

GridWindow get_full_window(const TargetGrid& grid);
GridWindow get_edge_window(const TargetGrid& grid, size_t edge_index);

// Returns the column index, y * nx + x, of each point of one level of an input.
std::vector<size_t> list_columns(const OceanFieldType& type, const TargetGrid& grid);

// The coordinates of a point of one record, for messages.
std::string format_point(const OceanFieldType& type, const TargetGrid& grid, size_t point);

}  // namespace parareal::netcdf
