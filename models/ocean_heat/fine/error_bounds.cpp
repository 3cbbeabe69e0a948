#include "ocean_heat/fine/error_bounds.h"

#include <algorithm>
#include <cmath>

#include "common/limits.h"

namespace parareal::ocean_heat {
namespace {

constexpr double kUnitRoundoff = 0x1p-53;
// Covers the relative rounding error in evaluating any bound here, and in the kernel's
// coefficients against the rates: each passes through fewer than 100 roundings.
constexpr double kSafetyFactor = 1 + 0x1p-40;
// The most roundings that a term of the increment passes through in the explicit kernel.
constexpr double kIncrementRoundingCount = 6;
// Bounds the accumulated rounding error relative to the largest magnitude in the solve. A continued
// run counts its predecessor's steps too.
constexpr double kRelativeMargin = 0.01;
static_assert(2 * kMaxStepCount * (2 + 3 * kIncrementRoundingCount) * kUnitRoundoff <
              kRelativeMargin / 2);

double get_magnitude(const Interval& interval) {
  return std::max(-interval.minimum, interval.maximum);
}

Interval widen_interval(const Interval& interval, double distance) {
  return {interval.minimum - distance, interval.maximum + distance};
}

// Contains 0, the initial state, every restoring target and every boundary temperature.
Interval compute_data_range(const Problem& problem, std::span<const double> initial_state) {
  const Basin& basin = problem.basin;
  const double deviation = basin.forcing.get_max_target_deviation();
  Interval range{0, 0};
  const auto include_value = [&](double value, double radius) {
    range = {std::min(range.minimum, value - radius), std::max(range.maximum, value + radius)};
  };
  for (const double value : initial_state) include_value(value, 0);
  for (const double value : basin.forcing.target_limits) include_value(value, deviation);
  for (const double value : basin.boundary.limits) include_value(value, 0);
  for (const auto& record : basin.boundary.records.get_resident_records()) {
    for (const double value : *record) include_value(value, 0);
  }
  basin.grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    include_value(problem.get_initial_temperature(x_index, y_index, level), 0);
    if (level > 0) return;
    for (const auto& record : basin.forcing.target_records.get_resident_records()) {
      include_value((*record)[basin.stencil.layout.get_column_index(x_index, y_index)], deviation);
    }
  });
  return range;
}

Error make_monotonicity_error(const Basin& basin, const ExchangeRates& rates) {
  const double duration_s = basin.step_duration_s;
  // The factor keeps the limit valid when it is printed with 4 digits.
  const double max_duration_s = 0.999 / rates.total;
  return make_error(
      ErrorCode::kInvalidArgument,
      "model.dt_s={} makes the fine step unstable: its largest coefficient sum is {:.4g} and must "
      "not exceed 1 ({:.3g} from currents, horizontal diffusion and restoring; {:.3g} with "
      "vertical "
      "diffusion; the rest from convection); expected dt_s <= {:.4g}",
      duration_s, duration_s * rates.total, duration_s * rates.horizontal,
      duration_s * rates.linear, max_duration_s);
}

}  // namespace

Result<ErrorBounds> derive_error_bounds(const Problem& problem, const ExchangeRates& rates,
                                        int64_t step_count, double tolerance,
                                        std::span<const double> initial_state) {
  const Basin& basin = problem.basin;
  const double coefficient_sum = basin.step_duration_s * rates.total * kSafetyFactor;
  if (!(coefficient_sum <= 1)) return make_monotonicity_error(basin, rates);

  // The heat flux moves a value beyond the data range by at most `drift`: restoring balances it,
  // and the run is finite.
  const double heating_rate =
      basin.forcing.get_max_heat_flux_k_m_s() * basin.stencil.levels[0].inverse_thickness;
  const double step_heating = heating_rate * basin.step_duration_s;
  const double drift = std::min(step_heating * static_cast<double>(step_count),
                                heating_rate / basin.stencil.restoring_rate);
  const auto enclose_solves = [&](const Interval& start_range) {
    const Interval exact_range = widen_interval(start_range, drift);
    return widen_interval(exact_range, kRelativeMargin * (get_magnitude(exact_range) + 1));
  };
  const Interval start_range =
      widen_interval(enclose_solves(compute_data_range(problem, initial_state)), tolerance);
  const Interval range = enclose_solves(start_range);

  const double increment_bound = coefficient_sum * (range.maximum - range.minimum) + step_heating;
  const double step_rounding_bound =
      kUnitRoundoff * (get_magnitude(range) + kIncrementRoundingCount * increment_bound);
  return ErrorBounds{start_range, step_rounding_bound * kSafetyFactor};
}

}  // namespace parareal::ocean_heat
