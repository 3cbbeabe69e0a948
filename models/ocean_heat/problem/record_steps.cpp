#include "ocean_heat/problem/record_steps.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <tuple>
#include <vector>

#include "ocean_heat/basin/record_times.h"

namespace parareal::ocean_heat {

void declare_record_steps(const PararealConfig& config, const Parameters& parameters,
                          const Inputs& inputs) {
  const double offset_s = parameters.clock.compute_forcing_offset_s();
  const auto convert_to_step_index = [&](double year) {
    const double time_s = (year - parameters.clock.start_date.year) * kYearDurationS - offset_s;
    return static_cast<int64_t>(std::clamp(std::floor(time_s / parameters.dt_s), -1e18, 1e18));
  };
  // `reach` is the fraction of the distance to its neighbours over which a record is used.
  for (const auto& [name, times, reach] :
       {std::tuple("surface_temperature", inputs.surface_temperature_times, 1.0),
        std::tuple("surface_heat_flux", inputs.surface_heat_flux_times, 1.0),
        std::tuple("boundary_temperature", inputs.boundary_temperature_times, 1.0),
        std::tuple(kFaceVelocitiesName, inputs.velocity_times, 0.5)}) {
    if (!inputs.is_series(name) || !are_dated(times)) continue;
    std::vector<int64_t> first_step_indexes = {std::numeric_limits<int64_t>::min()};
    std::vector<int64_t> end_step_indexes;
    for (size_t index = 1; index < times.size(); ++index) {
      // A step samples its start, its middle or its end.
      first_step_indexes.push_back(
          convert_to_step_index(std::lerp(times[index], times[index - 1], reach)) - 1);
      end_step_indexes.push_back(
          convert_to_step_index(std::lerp(times[index - 1], times[index], reach)) + 2);
    }
    end_step_indexes.push_back(std::numeric_limits<int64_t>::max());
    config.declare_record_steps(config.input_store, name, first_step_indexes.data(),
                                end_step_indexes.data());
  }
}

}  // namespace parareal::ocean_heat
