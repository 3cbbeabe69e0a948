// The time of each record of a variable. A mean lies at the centre of the interval that it
// averages, wherever the file stamps it.
#pragma once

#include <string>

#include "common/result.h"
#include "netcdf/axis.h"
#include "netcdf/dataset.h"
#include "netcdf/input_options.h"
#include "netcdf/record_centres.h"

namespace parareal::netcdf {

// Reads consecutive records of the coordinate variable `time`.
Result<RecordTimes> read_record_times(const Variable& time, size_t first_index, size_t record_count,
                                      TimeStamp time_stamp, Warnings& warnings);

// Returns the axis of at least two records, in years of the model. If they cover one year exactly
// once, they are an annual cycle in [0, 1). Otherwise they keep their years, and must have no gap.
Result<Axis> make_record_axis(const RecordTimes& times, Warnings& warnings);

// Returns the date of one record as a valid model.start_date.
Result<std::string> read_record_date(const Variable& time, size_t index, TimeStamp time_stamp,
                                     Warnings& warnings);

}  // namespace parareal::netcdf
