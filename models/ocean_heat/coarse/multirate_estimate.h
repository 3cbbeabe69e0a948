// Predicts a multirate solve without running it. journal/scheme-choice.md has its accuracy.
#pragma once

#include <span>
#include <vector>

#include "ocean_heat/coarse/coarse_solver.h"
#include "ocean_heat/coarse/multirate_settings.h"
#include "ocean_heat/coarse/step_interval.h"

namespace parareal::ocean_heat {

// Each level's fraction of the wet cells.
std::vector<double> compute_level_shares(const Grid& grid);

// `level_rates` is the result of compute_level_rates.
SolveEstimate estimate_multirate_solve(const Basin& basin,
                                       std::span<const HorizontalRates> level_rates,
                                       std::span<const double> level_shares,
                                       const MultirateSettings& settings, StepInterval steps);

}  // namespace parareal::ocean_heat
