// Times a job's own solvers briefly, before any of its slices has been solved.
#pragma once

#include <functional>

#include "common/cost_model.h"
#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

class ModelInstance;

struct CallCost {
  double startup_s;
  double step_s;  // Positive.
};

// `time_call` returns the seconds that a call of so many steps takes. Lengthens the calls until
// their steps outweigh the start-up time and two of them agree.
Result<CallCost> fit_call_cost(const std::function<Result<double>(int64_t)>& time_call,
                               int64_t max_step_count);

// `problem` is complete, and `model` was created from it. Takes about 0.1 s, or seven fine steps or
// start-up times if that is longer, plus one coarse solve if that is predicted to take under 0.1 s.
Result<SolverSample> sample_solvers(ModelInstance& model, const pb::Problem& problem);

}  // namespace parareal
