// What the job's keys and a variable's attributes declare about its values.
#pragma once

#include <optional>

#include "netcdf/file/dataset.h"
#include "netcdf/file/input_options.h"

namespace parareal::netcdf {

// The last method of the time axis in cell_methods. Tools keep it when they average records, so it
// does not locate them.
enum class TimeMethod { kUndeclared, kInstant, kStatistic };

// Whether NCO has averaged records, and with them their stamps and bounds. A stride of a year
// selects, for example, all Januaries. With kFractionalYear, the names of the averaged files repeat
// in years whose mean is no integer, or several names have no year. With kUnknownYears, the mean is
// of files whose names lack the year of its stamp, without a selection of one record.
enum class RecordAveraging { kNone, kUnstrided, kUnknownYears, kFractionalYear, kStrided };

struct Direction {
  double sign;         // 1 if values are positive down, and -1 if up.
  std::string source;  // As in Decision.
};

// The text attribute `name`, as the source of a Decision.
std::string describe_attribute(const Variable& variable, const char* name);

// `time` is the time coordinate of `variable`.
TimeMethod identify_time_method(const Variable& variable, const Variable& time);
// Describes the attribute that declares a climatology. Returns an empty string if there is none.
std::string find_climatology_attribute(const Variable& variable, const Variable& time);

// A history may be incomplete or describe another variable, so use it only to refuse a file.
bool has_history_of(const Variable& variable, std::initializer_list<std::string_view> names);

// Whether NCO may have selected times of a `variable` whose time is now a scalar: its history has a
// hyperslab of a dimension that it no longer has.
bool has_time_selection(const Variable& variable, const Variable& time);

// `stamp_year` is that of the first record.
RecordAveraging identify_record_averaging(const Variable& variable, const Variable& time,
                                          int stamp_year);
// Returns the evidence that `variable` may not be ERA5's monthly product, but a mean or sum that a
// tool computed from shorter records. It is empty if there is none.
std::string find_monthly_resampling(const Variable& variable, RecordAveraging averaging);

InputResult<Direction> find_flux_direction(const Variable& variable, const InputOptions& options);
std::optional<Direction> find_depth_direction(const Variable& variable,
                                              const InputOptions& options);

}  // namespace parareal::netcdf
