// Evidence in a series' stamps against one reading for all of its records.
#pragma once

#include <optional>
#include <vector>

#include "netcdf/time/record_times.h"

namespace parareal::netcdf {

struct SparseRecord {
  size_t index;            // In RecordTimes::records.
  double spacing_days;     // To the nearest other stamp.
  double longer_gap_days;  // To the stamp on its other side, or else `spacing_days`.
  bool may_adjoin_gaps;    // It may as well have the length of most records.
  // Only the spacing of its file suggests a longer record, which matters to a stamp at a limit.
  bool has_only_file_evidence;
};

// The records of a part of the series that has a longer spacing than the median, such as monthly
// means before hourly values. The records beside a gap are not among them.
std::vector<SparseRecord> list_sparse_records(const RecordTimes& times);

// Whether the spacing of at least 12 monthly stamps follows the lengths of their months, which a
// shift by half a year breaks. Returns nullopt for other stamps, and for equally spaced ones.
std::optional<bool> are_stamps_in_own_months(const RecordTimes& times);

// NCO averages the stamps with the values, so the mean of an even number of Januaries lies in July.
// Fails if the history allows that, unless the stamps show that they lie in their own months.
Result<void> check_averaged_stamps(const RecordTimes& times, bool is_annual);

}  // namespace parareal::netcdf
