#include "netcdf/ocean/record_merger.h"

#include <cmath>
#include <utility>

namespace parareal::netcdf {

InputResult<std::vector<double>> RecordMerger::take_values() {
  remaining_records_ = remaining_records_.subspan(1);
  if (batch_offset_ == batch_.field.values.size()) {
    InputResult<ConvertedRecords> batch = converter_.take_next_batch().values;
    RETURN_IF_ERROR(batch);
    batch_ = *std::move(batch);
    batch_offset_ = 0;
    series_land_.add_records(batch_.series_land);
    if (batch_.zero_pattern.has_zeros()) zero_pattern_.intersect_with(batch_.zero_pattern);
  }
  if (batch_.field.values.size() == record_size_) return std::exchange(batch_.field.values, {});
  const std::span values = std::span(batch_.field.values).subspan(batch_offset_, record_size_);
  batch_offset_ += record_size_;
  return std::vector(values.begin(), values.end());
}

InputResult<MergedRecord> RecordMerger::read_record() {
  const SelectedRecord& first = remaining_records_.front();
  InputResult<std::vector<double>> merged = take_values();
  RETURN_IF_ERROR(merged);
  const double first_precision = batch_.precision;
  while (has_record() && remaining_records_.front().time == first.time) {
    const SelectedRecord& record = remaining_records_.front();
    const InputResult<std::vector<double>> values = take_values();
    RETURN_IF_ERROR(values);
    for (size_t index = 0; index < record_size_; ++index) {
      double& merged_value = (*merged)[index];
      const double value = (*values)[index];
      if (std::isnan(merged_value)) merged_value = value;
      if (!(std::abs(merged_value - value) > first_precision + batch_.precision)) continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "two records lie at {} and differ: {} has {:g} where {} has {:g}; exclude "
          "one with `path` or time_index, or set time_stamp if their intervals differ",
          record.date, format_record(first), merged_value, format_record(record), value);
    }
  }
  return MergedRecord{&first, *std::move(merged)};
}

}  // namespace parareal::netcdf
