// Measures the coarse solvers and checks that they are deterministic.
#pragma once

#include <span>
#include <vector>

#include "model_check/report.h"
#include "model_check/sample.h"

namespace parareal::model_check {

struct CoarseFinding {
  Finding finding;
  std::vector<CoarseSolverReport> solvers;
};

// `slice_duration_s` is the time of one fine solve.
CoarseFinding check_coarse_solvers(ModelInstance& model, const pb::Problem& problem,
                                   std::span<const Sample> samples, double slice_duration_s);

}  // namespace parareal::model_check
