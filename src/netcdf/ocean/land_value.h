// Decides where a value that may mark land is data.
#pragma once

#include <optional>
#include <string>

#include "netcdf/ocean/water_mask.h"

namespace parareal::netcdf {

// The constructor's arguments must outlive the object.
class LandValueLocator {
 public:
  // `masked` and `unmasked` are the same records, with and without `value` as a missing value.
  // `value` is in the model's units.
  LandValueLocator(const OceanFieldType& type, const TargetGrid& grid, const WaterMask& water,
                   const RegriddedField& masked, const RegriddedField& unmasked, double value);

  // Returns `masked`, with the value as data where the job's open water confirms it. Fails if such
  // a temperature is implausible, because the file then has land there.
  Result<RegriddedField> restore_water_values() const;

  // Returns the position of a wet cell that consists of the value, if that lies far outside the
  // temperatures of the adjacent cells, and those have no missing value.
  std::optional<std::string> find_isolated_temperature() const;

 private:
  // An index counts through all records.
  bool contains_value(size_t index) const;
  bool consists_of_value(size_t index) const;
  bool is_open_water(size_t index) const;
  bool is_data(size_t index) const;
  std::vector<size_t> list_neighbours(size_t index) const;
  double measure_distance_from_neighbours(size_t index) const;
  std::string format_position(size_t index) const;

  const OceanFieldType& type_;
  const TargetGrid& grid_;
  const WaterMask& water_;
  const RegriddedField& masked_;
  const RegriddedField& unmasked_;
  double value_;
  std::vector<size_t> columns_;
};

// A temperature that lies further from all values around it is no measurement.
inline constexpr double kMaxTemperatureJumpK = 5;

}  // namespace parareal::netcdf
