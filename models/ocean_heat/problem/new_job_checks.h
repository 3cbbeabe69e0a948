// Checks that `create` cannot apply, because stored jobs that fail them must stay readable.
#pragma once

#include "common/result.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

// Refuses an ambiguous start_date unless `inherits_date`, and a run that outlasts its records.
// Reads only the inputs NAME_times.
Result<void> check_new_job_times(const PararealConfig& config, bool inherits_date);

// Refuses given currents whose divergence would change the heat content, unless
// velocity_potential has only zeros.
Result<void> check_current_divergence(const PararealConfig& config);

}  // namespace parareal::ocean_heat
