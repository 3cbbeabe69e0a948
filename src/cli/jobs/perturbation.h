// Seeded noise in the initial state of a job (docs/ensembles.md).
#pragma once

#include <cstdint>

#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

struct Perturbation {
  double amplitude = 0;  // In the units of the state.
  uint32_t seed = 0;
  uint32_t realization_index = 0;
};

// Adds independent noise, uniform in [-amplitude, amplitude), to each defined value of the initial
// state, and stores the sum as the input `initial_state`. Fails if the sum is outside the range of
// the model's error bounds. Creates the model, under the conditions of create_model.
// A resubmission with a stored request ID needs the same noise in every release.
Result<void> perturb_initial_state(const Perturbation& perturbation, LoadedJob& job);

}  // namespace parareal::cli
