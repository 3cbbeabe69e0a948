#include "ocean_heat/coarse/multirate_settings.h"

#include <algorithm>
#include <cmath>

namespace parareal::ocean_heat {
namespace {

// The settings hold for this level thickness at this depth, this tolerance and this fine step.
constexpr double kReferenceThicknessM = 15;
constexpr double kReferenceDepthM = 100;
constexpr double kReferenceToleranceK = 1e-3;
constexpr double kReferenceStepDurationS = 600;

constexpr double kMinuteS = 60;
constexpr double kHourS = 3600;

// Weather switches convection daily and varies the currents within days, so it needs shorter steps.
constexpr MultirateSettings kSeasonalChain = {.name = "multirate",
                                              .mixed_layer = {2 * kHourS, 0.43, 300},
                                              .deep_levels = {34 * kHourS, 20, 30},
                                              .end_grading = 0};
constexpr MultirateSettings kWeatherChain = {.name = "multirate",
                                             .mixed_layer = {kHourS, 0.43, 300},
                                             .deep_levels = {22 * kHourS, 6, 30},
                                             .end_grading = 3};
constexpr MultirateSettings kSeasonalMiddle = {.name = "multirate-middle",
                                               .mixed_layer = {30 * kMinuteS, 0.43, 4000},
                                               .deep_levels = {9 * kHourS, 2, 400},
                                               .end_grading = 40};
constexpr MultirateSettings kWeatherMiddle = {.name = "multirate-middle",
                                              .mixed_layer = {10 * kMinuteS, 0.43, 4000},
                                              .deep_levels = {4.5 * kHourS, 0.5, 400},
                                              .end_grading = 60};

// Convection entrains thin levels more often, and their diffusive exchange is faster. The errors of
// both grow with (step / thickness)^2.
double compute_resolution_factor(const Axis& depth) {
  return std::clamp(get_thermocline_thickness_m(depth) / kReferenceThicknessM, 1.0, 2.5);
}

// The methods are of second order.
double compute_tolerance_factor(double tolerance_k) {
  return std::clamp(std::sqrt(tolerance_k / kReferenceToleranceK), 0.5, 3.0);
}

}  // namespace

MultirateSettings get_chain_settings(const Basin& basin) {
  MultirateSettings settings = basin.forcing.has_weather ? kWeatherChain : kSeasonalChain;
  const double factor = compute_resolution_factor(basin.grid.z);
  settings.mixed_layer.max_duration_s *= factor;
  settings.mixed_layer.max_courant_number *= std::sqrt(factor);
  // Longer deep steps would damp rough errors too little.
  settings.deep_levels.max_duration_s = std::min(factor * settings.deep_levels.max_duration_s,
                                                 kSeasonalChain.deep_levels.max_duration_s);
  // The chain bounds the speed-up, so a longer fine step must not make it relatively more costly.
  const double step_factor = std::max(1.0, basin.step_duration_s / kReferenceStepDurationS);
  settings.mixed_layer.max_duration_s *= step_factor;
  settings.deep_levels.max_duration_s *= step_factor;
  return settings;
}

MultirateSettings get_relaxation_settings(const Basin& basin) {
  MultirateSettings settings = get_chain_settings(basin);
  settings.name = "multirate-relaxation";
  settings.mixed_layer.start_grading = 50;
  settings.deep_levels.start_grading = 20;
  return settings;
}

MultirateSettings get_middle_settings(const Basin& basin, double tolerance_k) {
  MultirateSettings settings = basin.forcing.has_weather ? kWeatherMiddle : kSeasonalMiddle;
  const double tolerance_factor = compute_tolerance_factor(tolerance_k);
  const double factor = tolerance_factor * compute_resolution_factor(basin.grid.z);
  for (StepLimits* limits : {&settings.mixed_layer, &settings.deep_levels}) {
    limits->max_duration_s *= factor;
    limits->max_courant_number *= tolerance_factor;
  }
  settings.end_grading /= basin.forcing.has_weather ? tolerance_factor : factor;
  return settings;
}

MultirateSettings get_level_settings(const Basin& basin, double tolerance_k, int level_index) {
  MultirateSettings settings = basin.forcing.has_weather ? kWeatherMiddle : kSeasonalMiddle;
  const double factor = std::sqrt(std::ldexp(1.0, level_index - 3));
  for (StepLimits* limits : {&settings.mixed_layer, &settings.deep_levels}) {
    limits->max_duration_s *= factor;
    limits->start_grading /=
        compute_tolerance_factor(tolerance_k) * std::clamp(factor / 2, 1.0, 3.0);
  }
  settings.mixed_layer.max_courant_number *= std::max(1.0, factor / 2);
  settings.deep_levels.max_courant_number *= factor;
  // The last steps are a small part of a solve that covers a segment.
  settings.end_grading /= std::min(factor, 2.0);
  return settings;
}

double get_thermocline_thickness_m(const Axis& depth) {
  const auto face =
      std::upper_bound(depth.faces_m.begin() + 1, depth.faces_m.end() - 1, kReferenceDepthM);
  return *face - *(face - 1);
}

}  // namespace parareal::ocean_heat
