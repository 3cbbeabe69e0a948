// Finds the centre of the interval that each record averages.
#pragma once

#include <vector>

#include "netcdf/file/input_options.h"
#include "netcdf/time/record_times.h"

namespace parareal::netcdf {

struct RecordCentre {
  double day_number;
  double width_days = 0;  // Of the record's bounds, if they give the centre.
};

struct RecordCentres {
  Calendar calendar;
  std::vector<RecordCentre> records;
  double spacing_days;  // The median between distinct stamps; 0 if there is only one.
  // The records are means over several years, so only their times of year are meaningful.
  bool is_climatology;
};

// Fails if a record is a mean and neither its file nor `options` give its interval.
Result<RecordCentres> locate_record_centres(const RecordTimes& times, const InputOptions& options);

// Returns the day number of one record of `times`. The other records can turn a refusal into a
// result, but do not change a result.
Result<double> locate_single_record(const RecordTimes& times, size_t index,
                                    const InputOptions& options);

}  // namespace parareal::netcdf
