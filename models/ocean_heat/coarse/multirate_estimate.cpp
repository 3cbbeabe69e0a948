#include "ocean_heat/coarse/multirate_estimate.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "ocean_heat/coarse/multirate_limits.h"

namespace parareal::ocean_heat {
namespace {

// Winter convection reaches about this depth.
constexpr double kConvectionDepthM = 150;
// Of an evaluation with its algebra and Newton iterations, in fine cell updates.
constexpr double kEvaluationCost = 1.05;
// The work of a solve's first steps and of its partitions, in fine steps.
constexpr double kStartWork = 2;
// Longer graded steps add too little work to be counted one by one.
constexpr int64_t kMaxGradedStepCount = 256;
constexpr double kMeanSeasonalCurrentScale = 0.8;

// The defect's terms in K, for mixed layer steps of an hour and macro steps of a day. Each grows
// with the square of the step. They are a fit to random jobs, which a run corrects by measurement.
constexpr double kSeasonalMixedDefectK = 3e-7;
constexpr double kWeatherMixedDefectK = 2e-5;
constexpr double kWeatherConvectionDefectKM = 1e-3;  // Divided by the level thickness.
constexpr double kSeasonalDeepDefectK = 4e-7;
constexpr double kWeatherDeepDefectK = 4e-6;
// Seasonal convection entrains thinner levels more often, in proportion.
constexpr double kEntrainmentThicknessM = 55;
// The deep term doubles if the fastest current crosses a cell in this time.
constexpr double kCellCrossingTimeS = 1e4;

int estimate_mixed_level_count(const Basin& basin) {
  const std::vector<double>& centres_m = basin.grid.z.centres_m;
  const auto convecting_count =
      static_cast<int>(std::ranges::upper_bound(centres_m, kConvectionDepthM) - centres_m.begin());
  return std::max(count_strongly_mixed_levels(basin),
                  basin.mixing.has_convection() ? convecting_count : 0);
}

double count_mixed_steps(double step_count, int64_t max_count, double end_grading) {
  // Under end grading, steps of `count` cover the times from `count` to `count` + 1 gradings before
  // the end.
  double mixed_step_count = 0;
  double covered_count = 0;
  for (int64_t count = 1; count < std::min(max_count, kMaxGradedStepCount); ++count) {
    const double limit = std::min(step_count, end_grading * static_cast<double>(count + 1));
    mixed_step_count += (limit - covered_count) / static_cast<double>(count);
    covered_count = limit;
  }
  return mixed_step_count + (step_count - covered_count) / static_cast<double>(max_count);
}

// The stable interval grows with the stage count under advection, and with its square under
// diffusion.
double estimate_stage_count(double step_count, double advection_rate, double diffusion_rate) {
  const double stage_count =
      std::max({2.0, 1 + (step_count - 1) * advection_rate,
                std::sqrt(6 * (step_count - 1) * (advection_rate + diffusion_rate) + 6.25) - 1.5});
  return std::min(step_count, std::ceil(stage_count));
}

// Hourly records switch the convection daily, as weather does.
double estimate_mixed_defect_k(const Basin& basin, double step_count) {
  double defect_k = basin.forcing.is_subdaily ? kWeatherMixedDefectK : kSeasonalMixedDefectK;
  if (basin.forcing.is_subdaily && basin.mixing.has_convection()) {
    defect_k += kWeatherConvectionDefectKM / get_thermocline_thickness_m(basin.grid.z);
  }
  const double step_hours = basin.step_duration_s / 3600;
  return defect_k * (step_count * step_count - 1) * step_hours * step_hours;
}

double estimate_deep_defect_k(const Basin& basin, double step_count, double advection_rate) {
  const double days = step_count * basin.step_duration_s / kDayDurationS;
  return (basin.forcing.has_weather ? kWeatherDeepDefectK : kSeasonalDeepDefectK) * days * days *
         (1 + kCellCrossingTimeS * advection_rate / basin.step_duration_s);
}

// The solver restarts at each record of the currents.
double estimate_restart_count(const Basin& basin, double step_count) {
  if (basin.count_velocity_records() == 1) return 0;
  const std::vector<double>& times = basin.velocity_times;
  const auto later_count = static_cast<double>(basin.count_velocity_records() - 1);
  const double records_per_year =
      are_dated(times) ? later_count / (times.back() - times.front()) : later_count + 1;
  return step_count * std::min(1.0, records_per_year * basin.step_duration_s / kYearDurationS);
}

}  // namespace

std::vector<double> compute_level_shares(const Grid& grid) {
  std::vector<double> shares(grid.nz);
  const double cell_share = 1 / static_cast<double>(grid.count_wet_cells());
  for (const int level_count : grid.level_counts) {
    if (level_count > 0) shares[level_count - 1] += cell_share;
  }
  std::partial_sum(shares.rbegin(), shares.rend(), shares.rbegin());
  return shares;
}

SolveEstimate estimate_multirate_solve(const Basin& basin,
                                       std::span<const HorizontalRates> level_rates,
                                       std::span<const double> level_shares,
                                       const MultirateSettings& settings, StepInterval steps) {
  const int mixed_level_count =
      has_deep_levels(basin, settings, steps) ? estimate_mixed_level_count(basin) : basin.grid.nz;
  const int64_t middle_index = steps.first_index + steps.count / 2;
  const auto step_count = static_cast<double>(steps.count);
  const double current_scale = basin.forcing.has_seasonal_currents ? kMeanSeasonalCurrentScale : 1;

  HorizontalRates mixed_rates{};
  double mixed_share = 0;
  for (int level = 0; level < mixed_level_count; ++level) {
    mixed_rates.advection = std::max(mixed_rates.advection, level_rates[level].advection);
    mixed_rates.diffusion = std::max(mixed_rates.diffusion, level_rates[level].diffusion);
    mixed_share += level_shares[level];
  }
  const int64_t macro_count =
      mixed_level_count == basin.grid.nz
          ? steps.count
          : divide_evenly(steps.count, compute_max_macro_step_count(
                                           basin, settings, mixed_level_count, middle_index));
  double max_count = compute_max_mixed_step_count(basin, settings, mixed_level_count, mixed_rates,
                                                  current_scale, middle_index);
  if (settings.end_grading > 0) max_count = std::min(max_count, step_count / settings.end_grading);
  const int64_t mixed_count = divide_evenly(macro_count, max_count);
  double work = mixed_share * count_mixed_steps(step_count, mixed_count, settings.end_grading);
  double defect_k = estimate_mixed_defect_k(basin, static_cast<double>(mixed_count));

  for (int level = mixed_level_count; level < basin.grid.nz; ++level) {
    const HorizontalRates& rates = level_rates[level];
    const auto count = static_cast<double>(
        divide_evenly(macro_count, settings.deep_levels.max_courant_number / rates.advection));
    work += level_shares[level] * step_count / count *
            estimate_stage_count(count, current_scale * rates.advection, rates.diffusion);
  }
  if (mixed_level_count < basin.grid.nz) {
    defect_k +=
        estimate_deep_defect_k(basin, static_cast<double>(macro_count), mixed_rates.advection);
  }
  if (basin.mixing.has_convection() && !basin.forcing.is_subdaily) {
    defect_k *= std::max(1.0, kEntrainmentThicknessM / get_thermocline_thickness_m(basin.grid.z));
  }
  return {kStartWork * (1 + estimate_restart_count(basin, step_count)) + kEvaluationCost * work,
          defect_k};
}

}  // namespace parareal::ocean_heat
