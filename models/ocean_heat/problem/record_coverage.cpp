#include "ocean_heat/problem/record_coverage.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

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

// Exceeds the median spacing by enough for the longest month.
double compute_max_regular_spacing(std::span<const double> times) {
  std::vector<double> spacings;
  std::ranges::transform(times.subspan(1), times, std::back_inserter(spacings), std::minus());
  std::ranges::sort(spacings);
  return 1.1 * spacings[(spacings.size() - 1) / 2];
}

}  // namespace

Result<void> check_record_coverage(const Parameters& parameters, const Inputs& inputs,
                                   int64_t step_index, bool is_new_job) {
  const Clock& clock = parameters.clock;
  const double time_s =
      clock.compute_forcing_offset_s() + static_cast<double>(step_index) * parameters.dt_s;
  const double year = clock.start_date.year + time_s / kYearDurationS;
  const char* velocity_name = !inputs.face_velocities_summary.empty() ? kFaceVelocitiesName
                              : inputs.eastward_velocity.empty()      ? "northward_velocity"
                                                                      : "eastward_velocity";
  for (const auto& [name, times] :
       {std::pair("surface_temperature", inputs.surface_temperature_times),
        std::pair("surface_heat_flux", inputs.surface_heat_flux_times),
        std::pair("boundary_temperature", inputs.boundary_temperature_times),
        std::pair(velocity_name, inputs.velocity_times)}) {
    if (!are_dated(times) || times.size() < 2) continue;
    const double max_spacing = is_new_job ? compute_max_regular_spacing(times) : times.back();
    if (year >= times[0] - kMaxExtrapolation * std::min(times[1] - times[0], max_spacing) &&
        year <= times.back() + kMaxExtrapolation *
                                   std::min(times.back() - times[times.size() - 2], max_spacing)) {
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
