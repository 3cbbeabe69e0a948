#include "netcdf/input/field_reader.h"

#include <algorithm>
#include <cmath>

#include "netcdf/input/batch_converter.h"
#include "netcdf/input/missing_values.h"
#include "netcdf/input/open_water.h"
#include "netcdf/input/record_selection.h"
#include "netcdf/input/running_totals.h"
#include "netcdf/input/zero_fill.h"

namespace parareal::netcdf {
namespace {

// Records by ascending time. Those at one time become one record.
class RecordList {
 public:
  // `precision` bounds the error with which the file stores `values`.
  Result<void> add_record(const SelectedRecord& record, std::span<const double> values,
                          double precision) {
    if (records_.empty() || record.time != records_.back().time) {
      records_.push_back(record);
      values_.insert(values_.end(), values.begin(), values.end());
      last_precision_ = precision;
      return {};
    }
    const std::span merged = std::span(values_).last(values.size());
    for (size_t index = 0; index < values.size(); ++index) {
      if (std::isnan(merged[index])) merged[index] = values[index];
      if (!(std::abs(merged[index] - values[index]) > last_precision_ + precision)) continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "two records lie at {} and differ: {} has {:g} where {} has {:g}; exclude "
          "one with `path` or time_index, or set time_stamp if their intervals differ",
          record.date, format_record(records_.back()), merged[index], format_record(record),
          values[index]);
    }
    return {};
  }

  const std::vector<SelectedRecord>& get_records() const { return records_; }
  std::vector<double>& get_values() { return values_; }

 private:
  std::vector<SelectedRecord> records_;
  std::vector<double> values_;
  double last_precision_ = 0;
};

}  // namespace

Result<OceanRecords> read_ocean_field(const OceanField& field, const TargetGrid& grid,
                                      const BasinInputs& basin) {
  const Result<std::vector<SelectedRecord>> records = select_records(field);
  RETURN_IF_ERROR(records);
  OceanRecords result;
  std::ranges::transform(*records, std::back_inserter(result.times), &SelectedRecord::time);
  result.times.erase(std::ranges::unique(result.times).begin(), result.times.end());
  result.field.shape = get_field_shape(field.type, grid, result.times.size());
  RETURN_IF_ERROR(check_input_size(get_array_shape(field.type, result.field.shape),
                                   /*can_split=*/field.type.can_vary_in_time));
  RETURN_IF_ERROR(
      check_input_size(std::vector{std::ssize(grid[kLatitude]), std::ssize(grid[kLongitude])}));
  const WaterMask mask = make_water_mask(field.type, grid, basin);
  RecordList list;
  double precision = 0;
  list.get_values().reserve(count_values(result.field.shape));
  for (BatchConverter converter(field, grid, mask, *records); converter.has_next_batch();) {
    auto [batch, converted] = converter.take_next_batch();
    RETURN_IF_ERROR(converted);
    ConvertedRecords& part = *converted;
    precision = std::max(precision, part.precision);
    for (size_t index = 0; index < batch.size(); ++index) {
      const std::span values =
          std::span(part.field.values).subspan(index * mask.size(), mask.size());
      RETURN_IF_ERROR(list.add_record(batch[index], values, part.precision));
    }
    if (field.type.quantity == Quantity::kLength) {
      result.field.valid_fractions = std::move(part.field.valid_fractions);
    }
  }
  RETURN_IF_ERROR(check_missing_values(field, grid, mask, list.get_records(), list.get_values()));
  if (field.type.name == "initial_temperature" && !basin.bathymetry.values.empty() &&
      !field.options.allows_missing && !field.options.uses_earlier_rules) {
    RETURN_IF_ERROR(check_open_water(field, grid, basin.bathymetry, list.get_values()));
  }
  if (field.type.quantity == Quantity::kTemperature && !field.options.missing_values &&
      !field.options.uses_earlier_rules) {
    RETURN_IF_ERROR(check_zero_levels(result.field.shape, mask, list.get_records(),
                                      list.get_values(), precision));
  }
  RETURN_IF_ERROR(check_accumulation_period(field, grid, list.get_records(), list.get_values()));
  result.field.values = std::move(list.get_values());
  return result;
}

}  // namespace parareal::netcdf
