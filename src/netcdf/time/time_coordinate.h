// Chooses the coordinate that dates a variable's records.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "netcdf/file/dataset.h"

namespace parareal::netcdf {

struct TimeCoordinate {
  Variable time;
  // If `time` is the start of a forecast, the duration from there to the valid time.
  std::optional<Variable> forecast_period = {};
  // Coordinates that the attributes do not rank below `time`, and which must agree with it.
  std::vector<Variable> alternatives = {};
  // Unless `time` has dates, it counts from the start of a forecast, and not from that of the year.
  bool may_be_lead_time = false;
  std::optional<Variable> year = {};  // A constant year, as xarray's groupby leaves one.
};

// `coordinates` are those of `variable`, and `dimension` is its time dimension or null.
std::optional<TimeCoordinate> choose_time_coordinate(const Variable& variable,
                                                     const Dimension* dimension,
                                                     std::span<const Variable> coordinates);

}  // namespace parareal::netcdf
