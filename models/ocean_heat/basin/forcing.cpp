#include "ocean_heat/basin/forcing.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <utility>

#include "ocean_heat/basin/block_layout.h"
#include "ocean_heat/support/portable_math.h"

namespace parareal::ocean_heat {
namespace {

constexpr double kTurnsPerRadian = 0.5 * std::numbers::inv_pi;
constexpr double kSeasonalAmplitudeK = 6;
constexpr double kSeasonalFluxKMS = 80 / kHeatCapacityJM3K;
constexpr double kDiurnalFluxKMS = 200 / kHeatCapacityJM3K;
// Each period is one travelling wave with an amplitude of 1 K.
constexpr std::array kWeatherPeriodsDays = {3.1, 5.3, 8.9, 14.7};
constexpr double kWeatherWavelengthM = 1e6;

void add_weather(double time_s, ForcingSample& sample) {
  const double time_days = time_s / kDayDurationS;
  for (size_t mode = 0; mode < kWeatherPeriodsDays.size(); ++mode) {
    const double turns =
        time_days / kWeatherPeriodsDays[mode] + static_cast<double>(mode) * kTurnsPerRadian;
    sample.cosine_amplitude += compute_cosine(turns);
    sample.sine_amplitude += compute_sine(turns);
  }
  sample.current_scale *= 0.9 + 0.025 * sample.cosine_amplitude;
  sample.heat_flux_k_m_s += kDiurnalFluxKMS * compute_sine(time_days);
}

}  // namespace

RecordPosition Forcing::find_position(std::span<const double> times, size_t record_count,
                                      double time_s) const {
  return locate_records(times, record_count, start_year, (time_s + time_offset_s) / kYearDurationS);
}

ForcingSample Forcing::compute_sample(double time_s) const {
  const RecordPosition targets = find_position(target_times, target_records.size(), time_s);
  ForcingSample sample = compute_uniform_terms(time_s);
  sample.earlier_targets = target_records.get_record(targets.earlier_index)->data();
  sample.later_targets = target_records.get_record(targets.later_index)->data();
  sample.later_weight = targets.later_weight;
  if (!flux_records.empty()) {
    const RecordPosition fluxes = find_position(flux_times, flux_records.size(), time_s);
    sample.earlier_fluxes = flux_records.get_record(fluxes.earlier_index)->data();
    sample.later_fluxes = flux_records.get_record(fluxes.later_index)->data();
    sample.later_flux_weight = fluxes.later_weight;
  }
  return sample;
}

ForcingSample Forcing::compute_uniform_terms(double time_s) const {
  ForcingSample sample{};
  sample.current_scale = 1;
  time_s += time_offset_s;
  const double time_years = time_s / kYearDurationS;
  const double season = compute_sine(time_years);
  if (has_seasonal_heating) sample.target_offset = kSeasonalAmplitudeK * season;
  if (has_seasonal_heating && flux_records.empty()) {
    sample.heat_flux_k_m_s = kSeasonalFluxKMS * compute_sine(time_years + 0.5 * kTurnsPerRadian);
  }
  if (has_seasonal_currents) sample.current_scale = 0.8 - 0.2 * season;
  if (has_weather) add_weather(time_s, sample);
  return sample;
}

double Forcing::get_max_target_deviation() const {
  return (has_seasonal_heating ? kSeasonalAmplitudeK : 0.0) +
         (has_weather ? static_cast<double>(kWeatherPeriodsDays.size()) : 0.0);
}

double Forcing::get_max_heat_flux_k_m_s() const {
  double maximum = has_seasonal_heating && flux_records.empty() ? kSeasonalFluxKMS : 0.0;
  for (const double flux : flux_limits) maximum = std::max(maximum, std::abs(flux));
  for (const auto& record : flux_records.get_resident_records()) {
    for (const double flux : *record) maximum = std::max(maximum, std::abs(flux));
  }
  return maximum + (has_weather ? kDiurnalFluxKMS : 0.0);
}

Forcing make_forcing(const Grid& grid, SurfaceRecords target_records) {
  const auto make_pattern = [&](double (*compute_wave)(double)) {
    return make_column_field(grid, [&](int x_index, int y_index) {
      return compute_wave((grid.x.centres_m[x_index] + grid.y.centres_m[y_index] / 2) /
                          kWeatherWavelengthM);
    });
  };
  return {.target_records = std::move(target_records),
          .weather_cosines = make_pattern(compute_cosine),
          .weather_sines = make_pattern(compute_sine)};
}

}  // namespace parareal::ocean_heat
