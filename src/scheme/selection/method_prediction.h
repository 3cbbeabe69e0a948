// Predicts a method's work and critical path from the model's estimates.
#pragma once

#include <span>

#include "scheme/selection/solver_estimates.h"

namespace parareal {

// Each is relative to one serial solve, and no task is split.
struct MethodPrediction {
  double work_ratio = 1;
  double chain_ratio = 1;
  double critical_path_ratio = 1;  // With an idle core for each slice.
};

MethodPrediction predict_method(const pb::Problem& problem, const pb::SchemeParameters& scheme,
                                std::span<const SolverEstimate> estimates);

}  // namespace parareal
