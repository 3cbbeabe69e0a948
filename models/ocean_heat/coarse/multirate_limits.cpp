#include "ocean_heat/coarse/multirate_limits.h"

#include <algorithm>

#include "ocean_heat/coarse/level_partition.h"

namespace parareal::ocean_heat {
namespace {

// Both levels at a face with a faster diffusive exchange belong to the mixed layer.
constexpr double kMaxDeepExchangeRatePerS = 1 / (70 * kDayDurationS);
// Shorter macro steps save too little, so every level then joins the mixed layer.
constexpr double kMinMacroStepCount = 6;
// The macro step times a deep face's exchange rate. The extrapolated vertical increments are stable
// up to 1/4 without currents; modes that currents turn by half a period per step need the margin.
constexpr double kMaxDeepExchangeNumber = 1.0 / 16;
// The step times a rate must stay below these: the explicit part's stability region holds a disc
// of radius 0.66 for upwind advection and, with a margin, the interval [-1.8, 0] for diffusion.
constexpr double kMaxAdvectionNumber = 0.66;
constexpr double kMaxDiffusionNumber = 0.9;

}  // namespace

int count_strongly_mixed_levels(const Basin& basin) {
  for (int level = basin.grid.nz - 2; level >= 0; --level) {
    const LevelCoefficients& coefficients = basin.stencil.levels[level];
    if (coefficients.conductance_m_s * coefficients.inverse_thickness > kMaxDeepExchangeRatePerS) {
      return level + 2;
    }
  }
  return 1;
}

bool has_deep_levels(const Basin& basin, const MultirateSettings& settings, StepInterval steps) {
  return settings.deep_levels.compute_max_step_count(basin, steps.first_index + steps.count / 2) >=
         kMinMacroStepCount;
}

double compute_max_macro_step_count(const Basin& basin, const MultirateSettings& settings,
                                    int mixed_level_count, int64_t step_index) {
  double max_rate = 0;
  for (int face = mixed_level_count + 1; face < basin.grid.nz; ++face) {
    max_rate = std::max(
        {max_rate, get_face_rate(basin, face, face - 1), get_face_rate(basin, face, face)});
  }
  return std::min(kMaxDeepExchangeNumber / max_rate,
                  settings.deep_levels.compute_max_step_count(basin, step_index));
}

double compute_max_mixed_step_count(const Basin& basin, const MultirateSettings& settings,
                                    int mixed_level_count, const HorizontalRates& rates,
                                    double mean_current_scale, int64_t step_index) {
  const double damping_rate = rates.diffusion +
                              get_face_rate(basin, mixed_level_count, mixed_level_count - 1) +
                              basin.step_duration_s * basin.stencil.restoring_rate;
  return std::min({
      1 / (mean_current_scale * rates.advection / kMaxAdvectionNumber +
           damping_rate / kMaxDiffusionNumber),
      settings.mixed_layer.compute_max_step_count(basin, step_index),
      settings.mixed_layer.max_courant_number / rates.advection,
  });
}

}  // namespace parareal::ocean_heat
