// Tells the service which steps read each record of a series, so that nodes can fetch it in
// advance.
#pragma once

#include "ocean_heat/problem/inputs.h"
#include "ocean_heat/problem/parameters.h"

namespace parareal::ocean_heat {

// Omits an annual cycle, whose records are read in every year.
void declare_record_steps(const PararealConfig& config, const Parameters& parameters,
                          const Inputs& inputs);

}  // namespace parareal::ocean_heat
