#include "ocean_heat/fine/current_rates.h"

#include <algorithm>

#include "ocean_heat/problem/face_records.h"

namespace parareal::ocean_heat {
namespace {

// No rate exceeds the total one, which is per second. Those of the levels are per step.
Result<CurrentRates> decode_current_rates(std::span<const double> values, double step_duration_s) {
  constexpr double kRoundingFactor = 1.001;
  CurrentRates rates{{values[0], values[1], values[2]}, {}};
  const ValueRange exchange_range{0, rates.exchange.total, "per second", false};
  const ValueRange level_range{0, kRoundingFactor * rates.exchange.total * step_duration_s,
                               "per step", false};
  RETURN_IF_ERROR(exchange_range.check_values(kVelocityRatesName, values.first(3)));
  RETURN_IF_ERROR(level_range.check_values(kVelocityRatesName, values.subspan(3)));
  for (size_t index = 3; index < values.size(); index += 3) {
    rates.levels.push_back({values[index], values[index + 1], values[index + 2]});
  }
  return rates;
}

// Evaluates the sums of Kernels::compute_exchange_rates and compute_horizontal_rates.
Result<CurrentRates> evaluate_summary(const Basin& basin, std::span<const double> summary) {
  // The kernel's sum of nonnegative terms has another order, and fewer than 30 roundings.
  constexpr double kRoundingFactor = 1 + 0x1p-46;
  const auto terms = parse_current_summary(basin.grid, basin.boundary, summary);
  RETURN_IF_ERROR(terms);
  CurrentRates rates{{}, std::vector<HorizontalRates>(basin.grid.nz)};
  const auto raise_maximum = [](double& maximum, double value) {
    maximum = std::max(maximum, value);
  };
  const std::vector<LevelCoefficients>& levels = basin.stencil.levels;
  for (const RateTerm& term : *terms) {
    const double diffusion = basin.mixing.horizontal_diffusivity_m2_s * term.diffusion_factor;
    const double sum = diffusion + term.advection_rate;
    raise_maximum(rates.levels[term.level].diffusion, basin.step_duration_s * diffusion);
    raise_maximum(rates.levels[term.level].advection, basin.step_duration_s * term.advection_rate);
    raise_maximum(rates.levels[term.level].total, basin.step_duration_s * sum);
    const double horizontal = sum + (term.level == 0 ? basin.stencil.restoring_rate : 0);
    const auto add_vertical_rate = [&](double LevelCoefficients::* conductance) {
      return horizontal + levels[term.level].inverse_thickness *
                              ((term.level > 0 ? levels[term.level - 1].*conductance : 0) +
                               (term.is_bottom ? 0 : levels[term.level].*conductance));
    };
    raise_maximum(rates.exchange.horizontal, horizontal);
    raise_maximum(rates.exchange.linear, add_vertical_rate(&LevelCoefficients::conductance_m_s));
    raise_maximum(
        rates.exchange.total,
        kRoundingFactor * add_vertical_rate(&LevelCoefficients::convective_conductance_m_s));
  }
  return rates;
}

// The certificate depends on no other rate.
Result<void> check_total_rate(const BasinView& view, double stated_rate,
                              const std::string& input_name) {
  const double rate = get_fastest_kernels().compute_exchange_rates(view).total;
  if (rate <= stated_rate) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.{} states a total rate of {} per second; expected at least {}, "
                    "which a record of the currents has",
                    input_name, stated_rate, rate);
}

}  // namespace

CurrentRates compute_current_rates(const Basin& basin, const Kernels& kernels) {
  CurrentRates rates{{}, std::vector<HorizontalRates>(basin.grid.nz)};
  const auto include_record = [&](const FaceVelocities& velocities) {
    const BasinView view{basin, basin.stencil, velocities};
    const ExchangeRates exchange = kernels.compute_exchange_rates(view);
    rates.exchange = {std::max(rates.exchange.horizontal, exchange.horizontal),
                      std::max(rates.exchange.linear, exchange.linear),
                      std::max(rates.exchange.total, exchange.total)};
    kernels.compute_horizontal_rates(view, rates.levels.data());
  };
  if (basin.owned_record_count > 0) include_record(basin.velocities);
  for (size_t index = 0; index < basin.later_velocities.size(); ++index) {
    include_record(*basin.later_velocities.get_record(index));
  }
  return rates;
}

Result<std::vector<double>> compute_velocity_rates_input(const PararealConfig& config) {
  const Result<Inputs> inputs = read_inputs(config);
  RETURN_IF_ERROR(inputs);
  const Result<Problem> problem = make_problem(read_parameters(config), *inputs);
  RETURN_IF_ERROR(problem);
  const CurrentRates rates = compute_current_rates(problem->basin);
  RETURN_IF_ERROR(inputs->parts->get_status());
  std::vector values = {rates.exchange.horizontal, rates.exchange.linear, rates.exchange.total};
  for (const HorizontalRates& level : rates.levels) {
    values.insert(values.end(), {level.diffusion, level.advection, level.total});
  }
  return values;
}

Result<CurrentRates> resolve_current_rates(const Inputs& inputs, Problem& problem) {
  Basin& basin = problem.basin;
  const bool is_series = inputs.is_series(kFaceVelocitiesName);
  if (!is_series && (inputs.velocity_rates.empty() || basin.later_velocities.is_resident())) {
    return compute_current_rates(basin);
  }
  Result<CurrentRates> rates =
      is_series ? evaluate_summary(basin, inputs.face_velocities_summary)
                : decode_current_rates(inputs.velocity_rates, basin.step_duration_s);
  RETURN_IF_ERROR(rates);
  const double stated_rate = rates->exchange.total;
  const std::string name =
      is_series ? std::string(kFaceVelocitiesName) + kSummarySuffix : kVelocityRatesName;
  if (!is_series)
    RETURN_IF_ERROR(check_total_rate({basin, basin.stencil, basin.velocities}, stated_rate, name));
  basin.later_velocities = basin.later_velocities.transform_records(
      [&basin, stated_rate, name, parts = inputs.parts](FaceVelocities record) {
        const Result<void> status =
            check_total_rate({basin, basin.stencil, record}, stated_rate, name);
        if (status) return record;
        parts->report_error(status.error());
        return FaceVelocities(basin.grid);
      });
  return rates;
}

}  // namespace parareal::ocean_heat
