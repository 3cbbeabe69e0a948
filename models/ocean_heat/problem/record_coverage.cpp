#include "ocean_heat/problem/record_coverage.h"

#include <algorithm>
#include <string>
#include <utility>

#include "ocean_heat/basin/record_times.h"

namespace parareal::ocean_heat {
namespace {

// In record spacings. A mean extends half a spacing beyond its centre, and months are unequal.
constexpr double kMaxExtrapolation = 0.6;

std::string format_year(double year) {
  constexpr Calendar kCalendar(Calendar::kNoLeap);
  return format_date(
      kCalendar.get_date(kCalendar.get_day_number({0}) + 365 * std::clamp(year, -1e6, 1e6)));
}

}  // namespace

Result<void> check_record_coverage(const Parameters& parameters, const Inputs& inputs,
                                   int64_t step_index) {
  const Clock& clock = parameters.clock;
  const double time_s =
      clock.compute_forcing_offset_s() + static_cast<double>(step_index) * parameters.dt_s;
  const double year = clock.start_date.year + time_s / kYearDurationS;
  const char* velocity_name =
      inputs.eastward_velocity.empty() ? "northward_velocity" : "eastward_velocity";
  for (const auto& [name, times] :
       {std::pair("surface_temperature", inputs.surface_temperature_times),
        std::pair("surface_heat_flux", inputs.surface_heat_flux_times),
        std::pair("boundary_temperature", inputs.boundary_temperature_times),
        std::pair(velocity_name, inputs.velocity_times)}) {
    if (!are_dated(times) || times.size() < 2) continue;
    if (year >= times[0] - kMaxExtrapolation * (times[1] - times[0]) &&
        year <= times.back() + kMaxExtrapolation * (times.back() - times[times.size() - 2])) {
      continue;
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.{} has records from {} to {}, but step {} lies at {}; expected "
                      "records that cover the run: add records, change model.start_date or steps, "
                      "or give the input one year of records and repeat = true",
                      name, format_year(times[0]), format_year(times.back()), step_index,
                      format_year(year));
  }
  return {};
}

}  // namespace parareal::ocean_heat
