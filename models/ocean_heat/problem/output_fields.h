#pragma once

#include "ocean_heat/problem/problem.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

// Reports the temperature, its coordinates with their bounds, the start time, the cell areas, the
// wet mask and the weights of ocean heat content.
void describe_output_fields(const Problem& problem, PararealFieldCallback callback, void* host);

}  // namespace parareal::ocean_heat
