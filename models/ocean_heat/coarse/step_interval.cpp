#include "ocean_heat/coarse/step_interval.h"

#include <algorithm>
#include <array>

namespace parareal::ocean_heat {

int64_t divide_evenly(int64_t count, double max_count) {
  const auto limit = static_cast<int64_t>(std::clamp(max_count, 1.0, static_cast<double>(count)));
  const int64_t part_count = (count + limit - 1) / limit;
  return (count + part_count - 1) / part_count;
}

double compute_current_scale(const Basin& basin, double step_index) {
  return basin.forcing.compute_uniform_terms(step_index * basin.step_duration_s).current_scale;
}

ForcingSample compute_mean_forcing(const Forcing& forcing, double step_duration_s,
                                   StepInterval steps) {
  const auto count = static_cast<double>(steps.count);
  const double middle_index = static_cast<double>(steps.first_index) + (count - 1) / 2;
  // The restoring targets are piecewise linear in time, so their mean is the middle sample.
  ForcingSample mean = forcing.compute_sample(middle_index * step_duration_s);
  ForcingSample sum{};
  constexpr std::array kTerms = {&ForcingSample::target_offset, &ForcingSample::cosine_amplitude,
                                 &ForcingSample::sine_amplitude, &ForcingSample::heat_flux_k_m_s,
                                 &ForcingSample::current_scale};
  for (int64_t index = steps.first_index; index < steps.get_end_index(); ++index) {
    const ForcingSample sample =
        forcing.compute_uniform_terms(static_cast<double>(index) * step_duration_s);
    for (const auto term : kTerms) sum.*term += sample.*term;
  }
  for (const auto term : kTerms) mean.*term = sum.*term / count;
  return mean;
}

}  // namespace parareal::ocean_heat
