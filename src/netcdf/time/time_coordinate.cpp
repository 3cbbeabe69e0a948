#include "netcdf/time/time_coordinate.h"

#include <algorithm>
#include <array>

#include "netcdf/file/axis.h"
#include "netcdf/file/conventions.h"
#include "netcdf/file/text.h"
#include "netcdf/time/time_units.h"

namespace parareal::netcdf {
namespace {

bool is_forecast_start(const Variable& coordinate) {
  const std::string standard_name = coordinate.get_normalized_attribute("standard_name");
  if (!standard_name.empty()) return standard_name == "forecastreferencetime";
  return contains_any(normalize_spelling(coordinate.get_name()),
                      {"reftime", "referencetime", "inittime", "initialtime"});
}

bool has_lead_time_name(const Variable& coordinate) {
  return contains_any(normalize_spelling(coordinate.get_name()), {"step", "lead", "forecast"});
}

bool is_forecast_period(const Variable& coordinate) {
  return coordinate.get_normalized_attribute("standard_name") == "forecastperiod" ||
         (has_lead_time_name(coordinate) &&
          parse_duration_days(coordinate.get_text_attribute("units")));
}

// Criteria by descending priority.
std::array<bool, 6> rank_coordinate(const Variable& variable, const Dimension* dimension,
                                    const Variable& coordinate) {
  const std::string& name = coordinate.get_name();
  const bool has_dates =
      contains_any(coordinate.get_normalized_attribute("units"), {"since", "%y%m", "yyyymm"}) ||
      coordinate.has_attribute("cycle_length");
  return {
      has_dates, !is_forecast_start(coordinate),
      // In NEMO's files with both means and instants, the dimension dates only the means.
      name == "time_instant" && identify_time_method(variable, coordinate) == TimeMethod::kInstant,
      dimension != nullptr ? name == dimension->name : is_one_of(name, {"time", "time_counter"}),
      coordinate.get_normalized_attribute("standard_name") == "time", name != "time_instant"};
}

}  // namespace

std::optional<TimeCoordinate> choose_time_coordinate(const Variable& variable,
                                                     const Dimension* dimension,
                                                     std::span<const Variable> coordinates) {
  const auto is_time_or_constant = [&](const Dimension& other) {
    return other.length == 1 || (dimension != nullptr && other == *dimension);
  };
  std::vector<Variable> candidates;
  std::optional<Variable> forecast_period, year;
  for (const Variable& coordinate : coordinates) {
    if (!std::ranges::all_of(coordinate.get_dimensions(), is_time_or_constant)) continue;
    if (is_forecast_period(coordinate)) forecast_period = coordinate;
    if (is_one_of(normalize_spelling(coordinate.get_name()), {"year", "years"})) year = coordinate;
    if (identify_axis({}, coordinate) == kTime &&
        (dimension == nullptr || dimension->length == 1 || coordinate.has_dimension(*dimension))) {
      candidates.push_back(coordinate);
    }
  }
  if (candidates.empty()) return std::nullopt;
  const auto get_rank = [&](const Variable& coordinate) {
    return rank_coordinate(variable, dimension, coordinate);
  };
  std::ranges::stable_sort(candidates, std::greater(), get_rank);
  TimeCoordinate result{.time = candidates.front(), .year = year};
  if (is_forecast_start(result.time)) result.forecast_period = forecast_period;
  result.may_be_lead_time =
      is_forecast_period(result.time) || has_lead_time_name(result.time) ||
      (!is_one_of(normalize_spelling(result.time.get_name()), {"month", "dayofyear"}) &&
       std::ranges::any_of(coordinates, is_forecast_start) && !is_forecast_start(result.time));
  for (const Variable& other : std::span(candidates).subspan(1)) {
    if (get_rank(other) == get_rank(result.time)) result.alternatives.push_back(other);
  }
  return result;
}

}  // namespace parareal::netcdf
