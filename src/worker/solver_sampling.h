// Times a job's own solvers briefly, before any of its slices has been solved.
#pragma once

#include "common/cost_model.h"
#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

class ModelInstance;

// `problem` is complete, and `model` was created from it. Takes about 0.1 s, or three fine steps if
// that is longer, plus one coarse solve if that is predicted to be as brief.
Result<SolverSample> sample_solvers(ModelInstance& model, const pb::Problem& problem);

}  // namespace parareal
