// The times of records as their files state them.
#pragma once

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
  StampConvention stamp_convention;
  double zone_days;  // Local time minus UTC, in which the times are.
  bool may_have_stale_method;
  bool may_be_sample;  // It may stand for less than the spacing of the records.
  bool may_have_cdo_bounds;
  int running_mean_count;  // See find_running_mean_count.
  bool has_mean_of_month_starts = false;
  bool has_month_selection = false;
  bool has_lost_bounds_of_cdo_mean = false;
  bool has_mean_of_bounded_months = false;
  std::optional<MonthRange> averaged_months = {};  // See find_averaged_months.
  bool has_even_running_mean = false;
  bool may_be_season_or_quarter = false;  // See add_season_bounds.
};

struct RecordTimes {
  Calendar calendar;
  std::vector<RecordTime> records;
  // The following describe the whole files, of which `records` may be a part.
  Date first_date;
  size_t max_file_record_count;  // Files that continue each other count as one.
  bool is_declared_climatology;
  double constant_spacing_days;  // 0 unless a file has four or more equally spaced records.
};

// Reads consecutive records of `coordinate`, the time coordinate of `variable`.
Result<RecordTimes> read_record_times(const Variable& variable, const TimeCoordinate& coordinate,
                                      const InputOptions& options, size_t first_index,
                                      size_t record_count);

// Joins the times of at least one file, in one calendar.
RecordTimes concatenate_times(std::span<const RecordTimes> parts);

}  // namespace parareal::netcdf
