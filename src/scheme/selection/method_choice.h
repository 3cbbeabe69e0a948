// Policy: which method a job gets. journal/scheme-choice.md has the measurements.
#pragma once

#include "common/result.h"
#include "scheme/model/model_instance.h"

namespace parareal {

// The predicted critical path, over the serial time, up to which a model that cannot be split gets
// the least work. Real ones are up to a quarter longer, so a run of 30 hours ends within a night.
inline constexpr double kMaxCriticalPathRatio = 0.2;

// `problem` is complete but for its scheme, and its budgets allow the whole tolerance from slice 0
// on. The choice runs no solver.
Result<pb::SchemeParameters> choose_scheme_parameters(ModelInstance& model,
                                                      const pb::Problem& problem);

}  // namespace parareal
