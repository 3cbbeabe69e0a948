// Decides where each record lies in time.
//
// Invariant: a key or the declared bounds select the reading. Without them, records are accepted
// only where an instant and a mean lie at the same time, within a stated tolerance.
#pragma once

#include <vector>

#include "netcdf/file/input_options.h"
#include "netcdf/time/record_intervals.h"

namespace parareal::netcdf {

struct RecordCentres {
  Calendar calendar;
  std::vector<RecordCentre> records;
  double spacing_days;  // The median between distinct stamps; 0 if there is only one.
  // The records are means over several years, so only their times of year are meaningful.
  bool is_climatology;
  Decision decision;
};

// Whether the files of `times` hold at most one year, with a repeated record at each end.
bool fits_annual_cycle(const RecordTimes& times, double spacing_days);

// The effects of a missing key's choices describe the record at `example_index`.
InputResult<RecordCentres> locate_record_centres(RecordTimes times, const InputOptions& options,
                                                 size_t example_index = 0);

}  // namespace parareal::netcdf
