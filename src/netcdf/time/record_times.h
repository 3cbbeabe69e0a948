// The times of records as their files state them.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "common/calendar.h"
#include "common/result.h"
#include "netcdf/file/conventions.h"
#include "netcdf/time/time_coordinate.h"

namespace parareal::netcdf {

// Times are day numbers.
struct RecordTime {
  double stamp;
  std::optional<Interval> bounds;
  TimeMethod method;
  double zone_days;               // Local time minus UTC, in which the times are.
  bool has_point_bounds = false;  // normalize_bounds removed them, because they had no width.
  size_t file_index = 0;          // In RecordTimes::paths.

  bool has_bounds() const { return bounds.has_value(); }
};

struct RecordTimes {
  Calendar calendar;
  std::vector<RecordTime> records;
  // The following describe the whole files, of which `records` may be a part.
  Date first_date;
  size_t max_file_record_count;  // Files that continue each other count as one.
  bool are_centres;     // The coordinate names days or months, whose middles the stamps are.
  bool is_cyclic_axis;  // The coordinate is a position in the year, or has Ferret's `modulo`.
  bool has_running_mean_history;
  bool has_climatology_history;
  RecordAveraging record_averaging;
  bool has_time_selection;
  std::string monthly_resampling;  // See find_monthly_resampling.
  bool is_upward;                  // The attribute `positive` says so.
  // Each is the source of a Decision. The last three are empty if the files declare no such thing.
  std::string coordinate_source;
  std::string climatology_source;
  std::string year_source = {};  // The scalar coordinate that gives times of year a year.
  std::string bounds_source = {};
  std::string bounds_error = {};  // Why the declared bounds cannot be read, or empty.
  std::vector<std::filesystem::path> paths = {};
};

// Reads consecutive records of `coordinate`, the time coordinate of `variable`.
Result<RecordTimes> read_record_times(const Variable& variable, const TimeCoordinate& coordinate,
                                      size_t first_index, size_t record_count);

// Joins the times of at least one file, in one calendar.
RecordTimes concatenate_times(std::span<const RecordTimes> parts);

}  // namespace parareal::netcdf
