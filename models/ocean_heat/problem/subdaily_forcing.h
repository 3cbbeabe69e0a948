#pragma once

#include "ocean_heat/problem/inputs.h"
#include "ocean_heat/problem/parameters.h"

namespace parareal::ocean_heat {

// Whether the job has the daily cycle of `weather`, or two records less than a day apart.
bool has_subdaily_forcing(const Parameters& parameters, const Inputs& inputs);

}  // namespace parareal::ocean_heat
