#include "netcdf/ocean/field_reader.h"

#include <algorithm>
#include <cmath>

#include "netcdf/file/value_mask.h"
#include "netcdf/ocean/missing_values.h"

namespace parareal::netcdf {

std::vector<double> list_record_times(const InputPlan& plan) {
  std::vector<double> times;
  std::ranges::transform(plan.records, std::back_inserter(times), &SelectedRecord::time);
  times.erase(std::ranges::unique(times).begin(), times.end());
  return times;
}

FieldReader::FieldReader(const OceanField& field, const InputPlan& plan, const TargetGrid& grid,
                         const BasinInputs& basin, bool is_streamed)
    : field_(field),
      plan_(plan),
      grid_(grid),
      mask_(make_water_mask(field.type, grid, basin)),
      is_streamed_(is_streamed),
      // check_dry_fraction compares the initial temperature with the bathymetry.
      checks_missing_values_(!field.options.allows_missing &&
                             (field.type.can_vary_in_time ||
                              (field.type.has_depth && basin.bathymetry.values.empty()))),
      merger_(field, plan, grid, mask_, is_streamed) {
  // A bathymetry is missing only on land.
  if (field.type.quantity == Quantity::kLength) return;
  for (const WaterPoint& point : mask_) is_wet_.push_back(point.wet_fraction > 0);
}

InputResult<std::vector<double>> FieldReader::read_record() {
  InputResult<MergedRecord> record = merger_.read_record();
  RETURN_IF_ERROR(record);
  const bool is_first = !first_record_;
  add_presence(*record);
  summary_.add_record(record->source->date, record->values, is_wet_);
  // Later records can only add to the faults of this one.
  if (is_first && is_streamed_ && first_empty_record_ == nullptr)
    RETURN_IF_ERROR(check_missing_values(/*reads_all_records=*/false));
  return std::move(record->values);
}

void FieldReader::add_presence(const MergedRecord& record) {
  if (first_empty_record_ == nullptr &&
      std::ranges::all_of(record.values, [](double value) { return std::isnan(value); })) {
    first_empty_record_ = record.source;
  }
  if (!first_record_) {
    first_record_ = record;
    for (const double value : record.values) has_any_value_.push_back(!std::isnan(value));
  }
  for (size_t point = 0; point < record.values.size(); ++point) {
    if (std::isnan(record.values[point]) == std::isnan(first_record_->values[point])) continue;
    does_presence_vary_ = true;
    has_any_value_[point] = true;
  }
}

InputResult<ValueSummary> FieldReader::finish() const {
  if (!field_.type.is_on_edges && std::ranges::count(has_any_value_, true) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "every value in the region is missing; check the keys `variable`, "
                      "time_index and model.region");
  }
  if (!field_.type.has_depth && first_empty_record_ != nullptr) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has only missing values in the region; select other records with "
                      "`path` or time_index",
                      format_record(*first_empty_record_));
  }
  if (const std::optional<size_t> island = merger_.get_series_land().find_land()) {
    return InputError(
        make_error(ErrorCode::kInvalidArgument,
                   "unlike the values around it, one near {} is 0 in every record, which may be an "
                   "undeclared fill value",
                   format_point(field_.type, grid_, *island)),
        {make_missing_value_choice(field_.options, 0),
         make_missing_value_choice(field_.options, std::nullopt)});
  }
  RETURN_IF_ERROR(check_missing_values(/*reads_all_records=*/does_presence_vary_));
  return summary_;
}

InputResult<void> FieldReader::check_missing_values(bool reads_all_records) const {
  if (!checks_missing_values_ ||
      (!reads_all_records && std::ranges::count(has_any_value_, false) == 0)) {
    return {};
  }
  if (!reads_all_records)
    return check_record_presence(field_, grid_, mask_, has_any_value_, *first_record_);
  for (RecordMerger merger(field_, plan_, grid_, mask_, is_streamed_); merger.has_record();) {
    const InputResult<MergedRecord> record = merger.read_record();
    RETURN_IF_ERROR(record);
    RETURN_IF_ERROR(check_record_presence(field_, grid_, mask_, has_any_value_, *record));
  }
  return {};
}

}  // namespace parareal::netcdf
