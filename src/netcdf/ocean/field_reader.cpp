#include "netcdf/ocean/field_reader.h"

#include <algorithm>
#include <cmath>

#include "netcdf/ocean/batch_converter.h"
#include "netcdf/ocean/missing_values.h"
#include "netcdf/ocean/record_selection.h"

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

InputResult<OceanRecords> read_ocean_field(const OceanField& field, const InputPlan& plan,
                                           const TargetGrid& grid, const BasinInputs& basin) {
  OceanRecords result;
  std::ranges::transform(plan.records, std::back_inserter(result.times), &SelectedRecord::time);
  result.times.erase(std::ranges::unique(result.times).begin(), result.times.end());
  result.field.shape = get_field_shape(field.type, grid, result.times.size());
  RETURN_IF_ERROR(check_input_size(get_array_shape(field.type, result.field.shape),
                                   /*can_split=*/field.type.can_vary_in_time));
  RETURN_IF_ERROR(
      check_input_size(std::vector{std::ssize(grid[kLatitude]), std::ssize(grid[kLongitude])}));
  const WaterMask mask = make_water_mask(field.type, grid, basin);
  RecordList list;
  list.get_values().reserve(count_values(result.field.shape));
  for (BatchConverter converter(field, grid, mask, plan.records); converter.has_next_batch();) {
    auto [batch, converted] = converter.take_next_batch();
    RETURN_IF_ERROR(converted);
    ConvertedRecords& part = *converted;
    for (size_t index = 0; index < batch.size(); ++index) {
      const std::span values =
          std::span(part.field.values).subspan(index * mask.size(), mask.size());
      RETURN_IF_ERROR(list.add_record(batch[index], values, part.precision));
    }
    if (field.type.quantity == Quantity::kLength) {
      result.field.valid_fractions = std::move(part.field.valid_fractions);
    }
  }
  RETURN_IF_ERROR(check_empty_records(field, list.get_records(), list.get_values()));
  // check_dry_fraction compares the initial temperature with the bathymetry.
  if (field.type.can_vary_in_time || (field.type.has_depth && basin.bathymetry.values.empty()))
    RETURN_IF_ERROR(check_missing_values(field, grid, mask, list.get_records(), list.get_values()));
  // A bathymetry is missing only on land.
  std::vector<bool> is_wet;
  if (field.type.quantity != Quantity::kLength) {
    for (const WaterPoint& point : mask) is_wet.push_back(point.wet_fraction > 0);
  }
  for (size_t index = 0; index < list.get_records().size(); ++index) {
    result.summary.add_record(
        list.get_records()[index].date,
        std::span(list.get_values()).subspan(index * mask.size(), mask.size()), is_wet);
  }
  result.field.values = std::move(list.get_values());
  return result;
}

}  // namespace parareal::netcdf
