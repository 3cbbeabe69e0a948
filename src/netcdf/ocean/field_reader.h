// Assembles one input of ocean-heat from the records of its files.
#pragma once

#include <optional>
#include <vector>

#include "common/result.h"
#include "netcdf/input/input_report.h"
#include "netcdf/ocean/record_merger.h"

namespace parareal::netcdf {

// The distinct times of the records, as in make_record_axis.
std::vector<double> list_record_times(const InputPlan& plan);

// The constructor's first three arguments must outlive the reader.
class FieldReader {
 public:
  // If the input `is_streamed`, fewer records are converted ahead, and the first is checked at
  // once.
  FieldReader(const OceanField& field, const InputPlan& plan, const TargetGrid& grid,
              const BasinInputs& basin, bool is_streamed);

  // Call it once for each of list_record_times. Bathymetry is positive down and missing on land.
  InputResult<std::vector<double>> read_record();
  // Then applies the checks that depend on all records.
  InputResult<ValueSummary> finish() const;
  // Of a bathymetry that was read.
  const std::vector<float>& get_valid_fractions() const { return merger_.get_valid_fractions(); }
  const ZeroPattern& get_zero_pattern() const { return merger_.get_zero_pattern(); }

 private:
  void add_presence(const MergedRecord& record);
  InputResult<void> check_missing_values(bool reads_all_records) const;

  const OceanField& field_;
  const InputPlan& plan_;
  const TargetGrid& grid_;
  const WaterMask mask_;
  const bool is_streamed_;
  const bool checks_missing_values_;
  RecordMerger merger_;
  std::vector<bool> is_wet_;
  ValueSummary summary_;
  std::optional<MergedRecord> first_record_;
  const SelectedRecord* first_empty_record_ = nullptr;
  std::vector<bool> has_any_value_;  // For each point, over the records so far.
  bool does_presence_vary_ = false;
};

}  // namespace parareal::netcdf
