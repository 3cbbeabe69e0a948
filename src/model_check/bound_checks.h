// Tries to disprove the bounds that the certificate takes from the model. Passing is no proof.
#pragma once

#include <span>

#include "model_check/report.h"
#include "model_check/sample.h"

namespace parareal::model_check {

Finding check_value_range(const ModelInstance& model, const pb::Problem& problem,
                          std::span<const Sample> samples);

struct GrowthFinding {
  Finding finding;
  double max_growth;
};

// Solves from perturbed start states, and compares the differences with L * d + r.
GrowthFinding check_error_bounds(ModelInstance& model, const pb::Problem& problem,
                                 std::span<const Sample> samples);

}  // namespace parareal::model_check
