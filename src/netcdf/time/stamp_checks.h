// Evidence in a series' stamps against one reading for all of its records.
#pragma once

#include <vector>

#include "netcdf/time/record_times.h"

namespace parareal::netcdf {

struct SparseRecord {
  size_t index;            // In RecordTimes::records.
  double spacing_days;     // To the nearest other stamp.
  double longer_gap_days;  // To the stamp on its other side, or else `spacing_days`.
};

// The records of a part of the series that has a longer spacing than the median, such as monthly
// means before hourly values. The records beside a gap are not among them.
std::vector<SparseRecord> list_sparse_records(const RecordTimes& times);

// NCO averages the stamps with the values, so the mean of an even number of Januaries lies in July.
// Fails if the history allows that, unless the stamps show that they lie in their own months.
Result<void> check_averaged_stamps(const RecordTimes& times, bool is_annual);

}  // namespace parareal::netcdf
