// Decides where a value that may mark land is data.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "netcdf/ocean/record_selection.h"
#include "netcdf/ocean/water_mask.h"

namespace parareal::netcdf {

// What the records of a flux show about undeclared zeros. Land has them in every record.
class SeriesLand {
 public:
  struct Point {
    bool is_constant = true;      // It has a zero in every record.
    bool is_implausible = false;  // In some record, that does not fit the values around it.
  };

  SeriesLand() = default;
  explicit SeriesLand(std::vector<Point> points) : points_(std::move(points)), has_records_(true) {}

  // A default-constructed object has no records, and as `other` it has no constant point.
  void add_records(const SeriesLand& other);
  // Returns a constant point that is implausible.
  std::optional<size_t> find_land() const;

 private:
  std::vector<Point> points_;
  bool has_records_ = false;
};

// The constructor's arguments must outlive the object.
class LandValueLocator {
 public:
  // `masked` and `unmasked` are the same records, with and without `value` as a missing value.
  // `value` is in the model's units. `records` give their intervals.
  LandValueLocator(const OceanFieldType& type, const TargetGrid& grid, const WaterMask& water,
                   const RegriddedField& masked, const RegriddedField& unmasked, double value,
                   std::span<const SelectedRecord> records);

  // Returns `masked`, with the value as data where the job's open water or a deeper level confirms
  // it, and in all the job's water if it is plausible in each cell of a record. Fails if a
  // confirmed temperature is implausible, or if a value may be either land or data.
  Result<RegriddedField> restore_water_values() const;

  // Returns the position of a wet cell that consists of the value, if that lies far outside the
  // temperatures of the adjacent cells, and those have no missing value.
  std::optional<std::string> find_isolated_temperature() const;

  // For a flux. A wet point that contains the value is implausible if the other values in and
  // around it lie over `min_step` to one side. A record with missing values marks land by those.
  SeriesLand locate_islands(double min_step) const;

 private:
  struct ValueRange;
  // What the other values of a record say about the value in a cell that may be land.
  enum class Verdict { kPlausible, kUndecided, kImplausible };

  // An index counts through all records.
  bool contains_value(size_t index) const;
  bool consists_of_value(size_t index) const;
  bool is_open_water(size_t index) const;
  bool is_data(size_t index) const;
  Verdict judge_value(size_t index, const ValueRange& record_range) const;
  Verdict judge_flux(size_t index, const ValueRange& record_range) const;
  double get_absolute_latitude(size_t index) const;
  double get_known_value(size_t index) const;
  Result<void> restore_record(size_t first_index, std::span<double> values) const;
  std::vector<size_t> list_neighbours(size_t index) const;
  double measure_distance_from_neighbours(size_t index, bool includes_levels) const;
  std::string format_position(size_t index) const;

  const OceanFieldType& type_;
  const TargetGrid& grid_;
  const WaterMask& water_;
  const RegriddedField& masked_;
  const RegriddedField& unmasked_;
  double value_;
  std::span<const SelectedRecord> records_;
  std::vector<size_t> columns_;
};

// A temperature that lies further from all values around it is no measurement.
inline constexpr double kMaxTemperatureJumpK = 5;

}  // namespace parareal::netcdf
