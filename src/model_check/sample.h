// Slices of the serial trajectory, on which the checks run.
#pragma once

#include <span>
#include <vector>

#include "common/result.h"
#include "scheme/model/growth_probe.h"
#include "scheme/model/model_instance.h"
#include "scheme/problem/problem.h"

namespace parareal::model_check {

using State = std::vector<double>;

struct Sample {
  int slice_index;
  StepRange steps;
  State start_state;
  State output;
};

// Fails if the model does, or if the output is not finite.
Result<State> solve_fine(ModelInstance& model, State state, StepRange steps);

bool is_bitwise_equal(std::span<const double> left, std::span<const double> right);

}  // namespace parareal::model_check
