#include "netcdf/ocean/batch_converter.h"

#include <algorithm>
#include <thread>

#include "netcdf/ocean/record_selection.h"

namespace parareal::netcdf {
namespace {

constexpr size_t kMaxBatchValueCount = size_t{1} << 24;
// For a streamed input: of one batch, and of all that have started.
constexpr size_t kMaxStreamedBatchValueCount = size_t{1} << 20;
constexpr size_t kMaxStreamedValueCount = size_t{1} << 21;
constexpr unsigned kMaxThreadCount = 8;

// The number of leading records that share a file and a conversion, from 1 to `max_count`.
size_t count_batch_records(std::span<const SelectedRecord> records, size_t max_count) {
  size_t count = 1;
  while (count < std::min(max_count, records.size()) && records[count].path == records[0].path &&
         records[count].conversion.divisor == records[0].conversion.divisor) {
    ++count;
  }
  return count;
}

}  // namespace

BatchConverter::Batch BatchConverter::take_next_batch() {
  const unsigned thread_count =
      std::clamp(std::thread::hardware_concurrency(), 1U, kMaxThreadCount);
  while (!remaining_records_.empty() && started_batches_.size() < thread_count &&
         started_record_count_ * mask_.size() <=
             (is_streamed_ ? kMaxStreamedValueCount : kMaxBatchValueCount)) {
    const size_t count = count_batch_records(
        remaining_records_,
        (is_streamed_ ? kMaxStreamedBatchValueCount : kMaxBatchValueCount) / mask_.size());
    started_batches_.push_back(
        std::async(&BatchConverter::convert_batch, this, remaining_records_.first(count)));
    started_record_count_ += count;
    remaining_records_ = remaining_records_.subspan(count);
  }
  Batch batch = started_batches_.front().get();
  started_batches_.pop_front();
  started_record_count_ -= batch.records.size();
  return batch;
}

BatchConverter::Batch BatchConverter::convert_batch(std::span<const SelectedRecord> records) const {
  InputResult<ConvertedRecords> values = ConvertedRecords();
  const InputResult<void> status =
      visit_file(field_, records[0].path, [&](const OceanField& file) -> InputResult<void> {
        values = convert_records(file, records, grid_, mask_);
        RETURN_IF_ERROR(values);
        return {};
      });
  if (!status) return {records, status.error()};  // It names the file.
  return {records, std::move(values)};
}

}  // namespace parareal::netcdf
