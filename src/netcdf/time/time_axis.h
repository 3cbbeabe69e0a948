// The times of records in the model's calendar of 365 days.
#pragma once

#include <optional>
#include <string>

#include "common/result.h"
#include "netcdf/file/axis.h"
#include "netcdf/file/input_options.h"
#include "netcdf/time/record_centres.h"

namespace parareal::netcdf {

struct Repetition {
  bool is_annual;
  std::string source;  // As in Decision.
};

// Whether records with at least two distinct stamps are an annual cycle.
InputResult<Repetition> decide_repetition(const RecordTimes& times, const InputOptions& options);

// Returns the axis of records with at least two distinct stamps, in years of the model: an annual
// cycle in [0, 1) if they repeat, and otherwise with their years. It has no gap. Duplicates have
// equal coordinates, and daily or shorter records of 29 February are omitted.
InputResult<Axis> make_record_axis(const RecordCentres& centres, bool is_annual,
                                   const InputOptions& options);

struct DisplacedDate {
  std::string start_date;  // At which the record applies.
  double distance_days;    // From the start date that keeps the record's day.
};

// A record of 360_day keeps its position in the month, and a start date its day. Returns nullopt
// for another calendar.
std::optional<DisplacedDate> find_displaced_date(const Calendar& calendar, double day_number);

// Returns a valid model.start_date.
std::string format_start_date(const Calendar& calendar, double day_number);

}  // namespace parareal::netcdf
