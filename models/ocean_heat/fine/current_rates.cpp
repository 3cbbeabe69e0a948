#include "ocean_heat/fine/current_rates.h"

#include <algorithm>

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

// The certificate depends on no other rate.
Result<void> check_total_rate(const BasinView& view, double stated_rate) {
  const double rate = get_fastest_kernels().compute_exchange_rates(view).total;
  if (rate <= stated_rate) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.{} states a total rate of {} per second; expected at least {}, "
                    "which a record of the currents has: remove that input",
                    kVelocityRatesName, stated_rate, rate);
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
  include_record(basin.velocities);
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
  if (inputs.velocity_rates.empty() || basin.later_velocities.is_resident()) {
    return compute_current_rates(basin);
  }
  Result<CurrentRates> rates = decode_current_rates(inputs.velocity_rates, basin.step_duration_s);
  RETURN_IF_ERROR(rates);
  const double stated_rate = rates->exchange.total;
  RETURN_IF_ERROR(check_total_rate({basin, basin.stencil, basin.velocities}, stated_rate));
  basin.later_velocities = basin.later_velocities.transform_records(
      [&basin, stated_rate, parts = inputs.parts](FaceVelocities record) {
        const Result<void> status = check_total_rate({basin, basin.stencil, record}, stated_rate);
        if (status) return record;
        parts->report_error(status.error());
        return FaceVelocities(basin.grid);
      });
  return rates;
}

}  // namespace parareal::ocean_heat
