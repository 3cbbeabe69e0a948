#include "netcdf/input/running_totals.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "common/calendar.h"
#include "netcdf/file/conventions.h"
#include "netcdf/file/text.h"

namespace parareal::netcdf {
namespace {

// Above the solar constant. No hourly flux has this mean magnitude over a region.
constexpr double kMaxMeanFlux = 1400;

std::vector<double> compute_mean_magnitudes(std::span<const double> fluxes, size_t record_count) {
  const size_t value_count = fluxes.size() / record_count;
  std::vector<double> magnitudes;
  for (size_t offset = 0; offset < fluxes.size(); offset += value_count) {
    double sum = 0, count = 0;
    for (const double flux : fluxes.subspan(offset, value_count)) {
      if (std::isnan(flux)) continue;
      sum += std::abs(flux);
      ++count;
    }
    magnitudes.push_back(sum / std::max(count, 1.0));
  }
  return magnitudes;
}

// ERA5-Land and some forecasts accumulate from 00:00. Their magnitude grows through the day and
// drops in the record that ends at 01:00.
Result<void> check_daily_restarts(std::span<const SelectedRecord> records,
                                  std::span<const double> magnitudes) {
  for (size_t index = 24; index < records.size(); ++index) {
    const std::span day = magnitudes.subspan(index - 24, 24);
    if (records[index].date.ends_with("00:30:00") &&
        day.back() >
            std::max({4 * magnitudes[index], 4 * day.front(), std::ranges::max(day) / 2})) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the values grow for a day and restart in {}, like accumulations since "
                        "00:00; subtract from each record the previous one of its day, or set "
                        "period_s = 3600 if each holds one hour",
                        format_record(records[index]));
    }
  }
  return {};
}

// Joined forecasts drop from their largest totals to those of one hour, at fixed hours.
bool has_periodic_restarts(std::span<const double> magnitudes) {
  for (const size_t period : {3, 6, 12, 24}) {
    if (magnitudes.size() <= period) break;
    std::vector<double> cycle(period);
    for (size_t index = 0; index < magnitudes.size() / period * period; ++index) {
      cycle[index % period] += magnitudes[index];
    }
    for (size_t phase = 0; phase < period; ++phase) {
      if (cycle[phase] >
              std::max(2.4 * cycle[(phase + 1) % period], 0.8 * std::ranges::max(cycle)) &&
          magnitudes[phase] >= magnitudes[phase + 1]) {
        return true;
      }
    }
  }
  return false;
}

// Sunlight declines before each night, unless its day has at most two records. A running total
// stays at its maximum until it restarts. Lead times of 0, 1 and 2 hours resemble such a day every
// three hours.
bool is_hourly_sunlight(std::span<const double> magnitudes) {
  const double max_night_magnitude = 1e-3 * std::ranges::max(magnitudes);
  const auto is_night = [&](double magnitude) { return magnitude <= max_night_magnitude; };
  size_t sunset_index = 0;
  for (size_t index = 2; index + 1 < magnitudes.size(); ++index) {
    if (is_night(magnitudes[index]) || !is_night(magnitudes[index + 1])) continue;
    if (magnitudes[index] > 0.99 * magnitudes[index - 1] && !is_night(magnitudes[index - 2]))
      return false;
    if (sunset_index > 0 && index == sunset_index + 3) return false;
    sunset_index = index;
  }
  return sunset_index > 0 &&
         3 * std::ranges::count_if(magnitudes, is_night) >= std::ssize(magnitudes);
}

// Compares whole days if there are any, because sunlight grows every morning.
bool has_growth(std::span<const double> magnitudes) {
  const auto count = std::ssize(magnitudes) > 24 ? 24 : std::ssize(magnitudes) / 2;
  const double first_sum = std::reduce(magnitudes.begin(), magnitudes.begin() + count);
  const double last_sum = std::reduce(magnitudes.end() - count, magnitudes.end());
  return last_sum > (std::ranges::is_sorted(magnitudes) ? 1 : 1.2) * first_sum;
}

// The largest flux at the top of the atmosphere over `grid`, within an hour of `time` in years.
double compute_max_insolation(const TargetGrid& grid, double time) {
  constexpr double kRadiansPerDegree = std::numbers::pi / 180;
  const double day_of_year = 365 * (time - std::floor(time));
  const double declination =
      -23.44 * kRadiansPerDegree * std::cos(2 * std::numbers::pi * (day_of_year + 10) / 365);
  double min_angle_degrees = 180;
  for (const double longitude : grid[kLongitude]) {
    min_angle_degrees = std::min(
        min_angle_degrees, std::abs(std::remainder(360 * day_of_year + longitude - 180, 360)));
  }
  const double hour_angle = kRadiansPerDegree * std::max(0.0, min_angle_degrees - 15);
  double max_cosine = 0;
  for (const double latitude_degrees : grid[kLatitude]) {
    const double latitude = kRadiansPerDegree * latitude_degrees;
    max_cosine =
        std::max(max_cosine, std::sin(latitude) * std::sin(declination) +
                                 std::cos(latitude) * std::cos(declination) * std::cos(hour_angle));
  }
  return kMaxMeanFlux * max_cosine;
}

// Whether a record exceeds the physical limit of the radiation that the variable names.
bool exceeds_radiation_limit(const Variable& variable, const TargetGrid& grid,
                             std::span<const SelectedRecord> records,
                             std::span<const double> magnitudes) {
  constexpr double kMaxNetLongwaveFlux = 550;  // The emission of a black body at 40 degC.
  constexpr double kInsolationMargin = 100;
  const std::string standard_name = variable.get_normalized_attribute("standard_name");
  const std::string name = normalize_spelling(variable.get_name());
  if (name == "str" || contains_any(standard_name, {"netupwardlongwave", "netdownwardlongwave"})) {
    return std::ranges::max(magnitudes) > kMaxNetLongwaveFlux;
  }
  if (!is_one_of(name, {"ssr", "ssrd"}) && !contains_any(standard_name, {"shortwave"}))
    return false;
  for (size_t index = 0; index < records.size(); ++index) {
    if (magnitudes[index] > compute_max_insolation(grid, records[index].time) + kInsolationMargin) {
      return true;
    }
  }
  return false;
}

Result<void> check_hourly_accumulations(const OceanField& field, const TargetGrid& grid,
                                        std::span<const SelectedRecord> records,
                                        std::span<const double> fluxes) {
  const std::vector<double> magnitudes = compute_mean_magnitudes(fluxes, records.size());
  RETURN_IF_ERROR(check_daily_restarts(records, magnitudes));
  if (field.options.uses_earlier_rules || std::ranges::all_of(records, &SelectedRecord::has_bounds))
    return {};
  // ERA5 holds single hours, which may grow over its records, but not for longer than a polar
  // morning, nor beyond a physical limit.
  const Variable& variable = field.source.get_variable();
  const bool is_growing =
      has_growth(magnitudes) &&
      (!is_ecmwf_flux(variable, field.options) || field.source.has_lead_times() ||
       (std::ranges::is_sorted(magnitudes) &&
        (magnitudes.size() > 14 || exceeds_radiation_limit(variable, grid, records, magnitudes))));
  if (std::ranges::max(magnitudes) <= kMaxMeanFlux &&
      (is_hourly_sunlight(magnitudes) || (!is_growing && !has_periodic_restarts(magnitudes)))) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the records have no time bounds, and as accumulations of one hour their mean "
                    "magnitudes are {:.4g} to {:.4g} W/m^2, like totals since the start of a "
                    "forecast; subtract from each record the previous one of its forecast, or set "
                    "period_s = 3600 if each holds one hour",
                    std::ranges::min(magnitudes), std::ranges::max(magnitudes));
}

// `cdo --no_history daymean` leaves the attributes of daily sums. A true sum of a day's sunlight or
// evaporation exceeds any energy of one hour.
Result<void> check_long_accumulations(const OceanField& field, std::span<const double> fluxes) {
  if (field.options.uses_earlier_rules || !has_cdo_history_without_sum(field.source.get_variable()))
    return {};
  double max_magnitude = 0;
  for (const double flux : fluxes) max_magnitude = std::fmax(max_magnitude, std::abs(flux));
  if (max_magnitude == 0 || 24 * max_magnitude > kMaxMeanFlux) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "as sums over their time bounds the values are at most {:.3g} W/m^2, so they "
                    "may be cdo's means of shorter sums; set period_s to the time of one sum",
                    max_magnitude);
}

}  // namespace

Result<void> check_accumulation_period(const OceanField& field, const TargetGrid& grid,
                                       std::span<const SelectedRecord> records,
                                       std::span<const double> fluxes) {
  if (field.options.period_s) return {};
  const double period_s = records.front().period_s;
  if (period_s == 3600) return check_hourly_accumulations(field, grid, records, fluxes);
  // The attribute gives the period of ERA5's monthly means.
  if (field.source.get_variable().get_normalized_attribute("GRIB_stepType") == "avgad") {
    const double max_magnitude = std::ranges::max(compute_mean_magnitudes(fluxes, records.size()));
    if (field.options.uses_earlier_rules || max_magnitude <= kMaxMeanFlux) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "as energies of one day the values have a mean magnitude of {:.4g} W/m^2; "
                      "expected at most {:g}: set period_s to the accumulation time of one value",
                      max_magnitude, kMaxMeanFlux);
  }
  if (period_s < kSecondsPerDay) return {};
  return check_long_accumulations(field, fluxes);
}

}  // namespace parareal::netcdf
