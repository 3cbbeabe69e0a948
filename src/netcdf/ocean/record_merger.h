// Returns a field's converted records by ascending time. Those at one time become one record.
#pragma once

#include "netcdf/ocean/batch_converter.h"

namespace parareal::netcdf {

struct MergedRecord {
  const SelectedRecord* source;  // The first at its time.
  std::vector<double> values;    // In the layout of the WaterMask.
};

// The constructor's arguments must outlive the merger.
class RecordMerger {
 public:
  RecordMerger(const OceanField& field, const InputPlan& plan, const TargetGrid& grid,
               const WaterMask& mask, bool is_streamed)
      : converter_(field, grid, mask, plan.records, is_streamed),
        remaining_records_(plan.records),
        record_size_(mask.size()) {}

  bool has_record() const { return !remaining_records_.empty(); }
  InputResult<MergedRecord> read_record();
  // Of the latest batch.
  const std::vector<float>& get_valid_fractions() const { return batch_.field.valid_fractions; }
  // Common to the batches so far in which all records have zeros.
  const ZeroPattern& get_zero_pattern() const { return zero_pattern_; }
  // Of the batches so far.
  const SeriesLand& get_series_land() const { return series_land_; }

 private:
  // Removes the first of `remaining_records_`.
  InputResult<std::vector<double>> take_values();

  BatchConverter converter_;
  std::span<const SelectedRecord> remaining_records_;
  const size_t record_size_;
  ConvertedRecords batch_;
  size_t batch_offset_ = 0;
  ZeroPattern zero_pattern_;
  SeriesLand series_land_;
};

}  // namespace parareal::netcdf
