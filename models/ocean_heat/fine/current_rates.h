// The largest rates of exchange between cells over all records of the currents. The error bounds
// and the coarse steps derive from them, so every instance of a job must have the same ones.
#pragma once

#include <vector>

#include "common/result.h"
#include "ocean_heat/kernels/kernels.h"
#include "ocean_heat/problem/problem.h"

namespace parareal::ocean_heat {

struct CurrentRates {
  ExchangeRates exchange;
  std::vector<HorizontalRates> levels;
};

// Loads every record.
CurrentRates compute_current_rates(const Basin& basin,
                                   const Kernels& kernels = get_fastest_kernels());

// Returns the values of Inputs::velocity_rates for a job.
Result<std::vector<double>> compute_velocity_rates_input(const PararealConfig& config);

// Computes the rates, unless the currents are a series, or are split and `inputs` states them.
// `problem` then checks each record against the stated rates when it loads it, and must no longer
// be moved.
Result<CurrentRates> resolve_current_rates(const Inputs& inputs, Problem& problem);

}  // namespace parareal::ocean_heat
