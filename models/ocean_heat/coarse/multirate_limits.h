// The limits on the multirate solver's steps, which the solver and its cost estimate share.
#pragma once

#include <cstdint>

#include "ocean_heat/coarse/multirate_settings.h"
#include "ocean_heat/coarse/step_interval.h"
#include "ocean_heat/kernels/kernels.h"

namespace parareal::ocean_heat {

// The mixed layer's levels in a state without inversions.
int count_strongly_mixed_levels(const Basin& basin);

// False if the macro steps would be too short to pay. Every level then joins the mixed layer.
bool has_deep_levels(const Basin& basin, const MultirateSettings& settings, StepInterval steps);

// The remaining results are in fine steps.
double compute_max_macro_step_count(const Basin& basin, const MultirateSettings& settings,
                                    int mixed_level_count, int64_t step_index);

// Without the limits at the start and the end of a solve. `rates` are the mixed layer's maxima.
double compute_max_mixed_step_count(const Basin& basin, const MultirateSettings& settings,
                                    int mixed_level_count, const HorizontalRates& rates,
                                    double mean_current_scale, int64_t step_index);

}  // namespace parareal::ocean_heat
