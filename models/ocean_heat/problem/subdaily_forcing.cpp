#include "ocean_heat/problem/subdaily_forcing.h"

#include <algorithm>

#include "ocean_heat/basin/record_times.h"

namespace parareal::ocean_heat {
namespace {

// Daily records lie closer in a leap year, whose February has 28 days in the model.
constexpr double kMinDailySpacingYears = 0.95 * kDayDurationS / kYearDurationS;

bool has_subdaily_records(std::span<const double> times, size_t value_count, size_t record_size) {
  if (times.empty()) return value_count > 366 * record_size;  // An equally spaced annual cycle.
  const auto is_subdaily = [](double earlier, double later) {
    return later - earlier < kMinDailySpacingYears;
  };
  return std::ranges::adjacent_find(times, is_subdaily) != times.end();
}

}  // namespace

bool has_subdaily_forcing(const Parameters& parameters, const Inputs& inputs) {
  const size_t nx = inputs.longitudes.size();
  const size_t ny = inputs.latitudes.size();
  return parameters.weather ||
         has_subdaily_records(inputs.surface_temperature_times, inputs.surface_temperature.size(),
                              nx * ny) ||
         has_subdaily_records(inputs.surface_heat_flux_times, inputs.surface_heat_flux.size(),
                              nx * ny) ||
         has_subdaily_records(inputs.boundary_temperature_times, inputs.boundary_temperature.size(),
                              2 * (nx + ny) * inputs.depths.size()) ||
         has_subdaily_records(inputs.velocity_times, inputs.get_velocity_record_count(), 1);
}

}  // namespace parareal::ocean_heat
