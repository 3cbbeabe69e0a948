// Finds the centre of the interval that each record averages.
#pragma once

#include <vector>

#include "netcdf/input_options.h"
#include "netcdf/time_units.h"

namespace parareal::netcdf {

struct RecordTimes {
  DecodedTimes stamps;
  std::vector<double> bounds;  // Day numbers [record][2], or empty.
  TimeStamp time_stamp;
  bool has_first_record;  // Of the file.
};

struct RecordCentres {
  DecodedTimes times;
  // The records are means over several years, so only their times of year are meaningful.
  bool is_climatology = false;
};

// Returns 0 for a single time.
double compute_median_spacing(std::vector<double> times);

RecordCentres locate_record_centres(const RecordTimes& records, Warnings& warnings);

}  // namespace parareal::netcdf
