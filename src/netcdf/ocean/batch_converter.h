// Converts a field's records in batches, several at once.
#pragma once

#include <deque>
#include <future>
#include <span>

#include "netcdf/ocean/field_converter.h"

namespace parareal::netcdf {

// The constructor's arguments must outlive the converter.
class BatchConverter {
 public:
  struct Batch {
    std::span<const SelectedRecord> records;
    InputResult<ConvertedRecords> values;
  };

  BatchConverter(const OceanField& field, const TargetGrid& grid, const WaterMask& mask,
                 std::span<const SelectedRecord> records, bool is_streamed)
      : field_(field),
        grid_(grid),
        mask_(mask),
        is_streamed_(is_streamed),
        remaining_records_(records) {}

  // Returns the batches in the order of the records.
  Batch take_next_batch();

 private:
  Batch convert_batch(std::span<const SelectedRecord> records) const;

  const OceanField& field_;
  const TargetGrid& grid_;
  const WaterMask& mask_;
  const bool is_streamed_;
  std::span<const SelectedRecord> remaining_records_;
  size_t started_record_count_ = 0;
  std::deque<std::future<Batch>> started_batches_;
};

}  // namespace parareal::netcdf
