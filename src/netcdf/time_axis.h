// The time of each record of a variable. A mean lies at the centre of the interval that it
// averages, wherever the file stamps it.
#pragma once

#include <string>

#include "common/result.h"
#include "netcdf/axis.h"
#include "netcdf/dataset.h"
#include "netcdf/input_options.h"
#include "netcdf/time_units.h"

namespace parareal::netcdf {

// Returns the axis, with fractions of the year in [0, 1), of consecutive records of the coordinate
// variable `time`. Fails unless they cover one year exactly once.
Result<Axis> read_annual_axis(const Variable& time, size_t first_index, size_t record_count,
                              TimeStamp time_stamp, Warnings& warnings);

// Returns the date of one record as a valid model.start_date.
Result<std::string> read_record_date(const Variable& time, size_t index, TimeStamp time_stamp,
                                     Warnings& warnings);

}  // namespace parareal::netcdf
