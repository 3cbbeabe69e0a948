// Policy: which method a job gets. journal/scheme-choice.md has the measurements.
#pragma once

#include "common/result.h"
#include "scheme/model/model_instance.h"

namespace parareal {

// A run's share of a full cluster: 512 one-core nodes for 40 runs.
inline constexpr double kNodeCountPerRun = 12.8;

// `problem` is complete but for its scheme, and its budgets allow the whole tolerance from slice 0
// on. The choice runs no solver.
Result<pb::SchemeParameters> choose_scheme_parameters(ModelInstance& model,
                                                      const pb::Problem& problem);

}  // namespace parareal
