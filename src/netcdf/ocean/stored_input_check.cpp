#include "netcdf/ocean/stored_input_check.h"

#include <algorithm>
#include <cmath>

#include "netcdf/ocean/dry_volume.h"
#include "netcdf/ocean/land_constant.h"
#include "netcdf/ocean/missing_values.h"
#include "netcdf/ocean/zero_pattern.h"
#include "ocean_heat/problem/input_fields.h"

namespace parareal::netcdf {
namespace {

using Record = std::span<const double>;

// The API accepts any description of a data set.
Result<void> check_basin_sizes(const InputArrays& basin) {
  const TargetGrid grid = get_existing_grid(basin);
  const size_t column_count = grid[kLongitude].size() * grid[kLatitude].size();
  if (column_count == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "it has no grid; expected the inputs longitude and latitude");
  }
  const size_t cell_count = column_count * std::max<size_t>(grid[kDepth].size(), 1);
  for (const auto& [name, size] : {std::pair("bathymetry", column_count),
                                   {kWetFractionName, column_count},
                                   {"initial_temperature", cell_count},
                                   {"depth_bounds", grid[kDepth].size() + 1}}) {
    if (!basin.contains(name) || basin.at(name).values.size() == size) continue;
    return make_error(ErrorCode::kInvalidArgument, "{} has {} values; expected {}", name,
                      basin.at(name).values.size(), size);
  }
  return {};
}

WaterMask make_stored_mask(const OceanFieldType& type, const InputArrays& arrays) {
  BasinInputs basin = get_existing_basin(arrays);
  if (type.name == "initial_temperature") basin.initial_temperature = {};
  return make_water_mask(type, get_existing_grid(arrays), basin);
}

bool are_most_land_values_zero(Record record, const WaterMask& water) {
  size_t value_count = 0, zero_count = 0;
  for (size_t point = 0; point < water.size(); ++point) {
    if (water[point].wet_fraction > 0 || std::isnan(record[point])) continue;
    ++value_count;
    if (std::abs(record[point]) < 1e-4) ++zero_count;  // Covers 273.15 K as a float.
  }
  return 2 * zero_count > value_count;
}

class StoredInputChecker {
 public:
  StoredInputChecker(const StoredInput& input, const TargetGrid& grid, const WaterMask& water)
      : input_(input), grid_(grid), water_(water) {}

  Result<void> check_fill_value() const {
    std::optional<double> constant;
    bool is_constant = true;
    RETURN_IF_ERROR(visit_records([&](Record record) {
      const std::optional<double> value =
          are_most_land_values_zero(record, water_)
              ? 0
              : find_land_constant(input_.type, grid_, water_, record);
      if (!constant) constant = value;
      is_constant = value && std::abs(*value - *constant) <= 1e-9 * std::abs(*constant);
      return is_constant;
    }));
    is_constant = is_constant && constant;
    if (!is_constant &&
        !ZeroPattern::parse_description(input_.zero_pattern, water_).covers_most_land(water_)) {
      return {};
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "most values on the job's land {} {:.9g} {}, which may be a fill value that "
                      "no missing_value declares",
                      is_constant ? "are" : "can be", is_constant ? *constant : 0,
                      input_.type.units);
  }

  Result<void> check_missing_values(bool reads_all_records) const {
    std::vector<bool> has_any_value(water_.size());
    std::vector<double> first_record;
    bool does_presence_vary = false;
    RETURN_IF_ERROR(visit_records([&](Record record) {
      if (first_record.empty()) first_record.assign(record.begin(), record.end());
      for (size_t point = 0; point < record.size(); ++point) {
        if (!std::isnan(record[point])) has_any_value[point] = true;
        does_presence_vary |= std::isnan(record[point]) != std::isnan(first_record[point]);
      }
      return reads_all_records;
    }));
    Result<void> status;
    RETURN_IF_ERROR(visit_records([&](Record record) {
      status = check_converted_presence(input_.type, input_.options, grid_, water_, has_any_value,
                                        input_.is_dated, record);
      return status && does_presence_vary;
    }));
    if (status) return {};
    return make_error(ErrorCode::kInvalidArgument, "a record {}, and it lacks allow_missing",
                      status.error().message);
  }

 private:
  Result<void> visit_records(const std::function<bool(Record)>& visit) const {
    size_t size = water_.size();
    RETURN_IF_ERROR(input_.visit_records([&](Record record) {
      size = record.size();
      return size == water_.size() && visit(record);
    }));
    if (size == water_.size()) return {};
    return make_error(ErrorCode::kInvalidArgument, "a record has {} values; expected {}", size,
                      water_.size());
  }

  const StoredInput& input_;
  const TargetGrid& grid_;
  const WaterMask& water_;
};

}  // namespace

Result<void> check_stored_input(const StoredInput& input, const InputArrays& converted_basin,
                                const InputArrays& basin) {
  RETURN_IF_ERROR(check_basin_sizes(converted_basin));
  RETURN_IF_ERROR(check_basin_sizes(basin));
  const InputOptions& options = input.options;
  const WaterMask water = make_stored_mask(input.type, basin);
  const bool has_same_land = water == make_stored_mask(input.type, converted_basin);
  if (!has_same_land && options.land_value) {
    return make_error(ErrorCode::kInvalidArgument,
                      "its land_value was applied with other land than the job's");
  }
  if (!input.visit_records) return {};
  const TargetGrid grid = get_existing_grid(basin);
  const StoredInputChecker checker(input, grid, water);
  if (!has_same_land && !options.missing_values) RETURN_IF_ERROR(checker.check_fill_value());
  // Wall flags come with the open edges of a continued run, which the conversion did not know.
  if ((has_same_land && options.wall_flags.empty()) || !input.type.can_vary_in_time ||
      options.allows_missing || !input.has_missing_values) {
    return {};
  }
  // With the same land, the conversion has shown that all records of an edge lack the same points.
  return checker.check_missing_values(/*reads_all_records=*/!has_same_land);
}

Result<void> check_stored_volume(const InputArrays& basin, const DryWaterLimits& limits) {
  RETURN_IF_ERROR(check_basin_sizes(basin));
  const std::vector<double> edges_m = compute_layer_edges(basin);
  BasinInputs inputs = get_existing_basin(basin);
  if (limits.allows_missing && !limits.max_dry_fraction) inputs.initial_temperature = {};
  const double fraction =
      measure_dry_fraction(get_existing_grid(basin), edges_m, inputs,
                           limits.omits_last_level ? edges_m.back() : limits.max_depth_m);
  const double limit = limits.max_dry_fraction.value_or(0);
  if (fraction <= limit) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{:.3g}% of the bathymetry's water has no initial temperature or lies below "
                    "the last layer; expected at most max_dry_fraction={:g}, or a "
                    "model.region.max_depth_m",
                    100 * fraction, limit);
}

Result<bool> has_same_water(const InputArrays& basin, const InputArrays& other_basin) {
  RETURN_IF_ERROR(check_basin_sizes(basin));
  RETURN_IF_ERROR(check_basin_sizes(other_basin));
  const auto make_mask = [](const InputArrays& arrays) {
    return make_water_mask(kOceanFieldTypes.front(), get_existing_grid(arrays),
                           get_existing_basin(arrays));
  };
  return make_mask(basin) == make_mask(other_basin);
}

std::vector<double> compute_layer_edges(const InputArrays& basin) {
  if (basin.contains("depth_bounds")) return basin.at("depth_bounds").values;
  return ocean_heat::make_depth_axis(basin.at("depth").values, {}).faces_m;
}

}  // namespace parareal::netcdf
