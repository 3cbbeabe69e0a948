// The plain serial fine solve, against which every result is certified.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/result.h"
#include "scheme/model/model_instance.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// An error stops the solve and becomes its result.
using SliceEndCallback =
    std::function<Result<void>(int slice_index, std::span<const double> state)>;

// The functions fail with kModelFailure on a model error or a non-finite state.

// Advances one state through all steps, and reports it at the end of each slice.
Result<void> solve_serially(ModelInstance& model, const pb::Problem& problem,
                            const SliceEndCallback& callback);

// The serial state at `step_index`, computed in one call of the model.
Result<std::vector<double>> solve_to_step(ModelInstance& model, const pb::Problem& problem,
                                          int64_t step_index);

// Advances `state` from the start of slice find_slice_index(problem, step_index) to `step_index`.
Result<void> advance_within_slice(ModelInstance& model, const pb::Problem& problem,
                                  std::span<double> state, int64_t step_index);

// Fails with kInvalidArgument unless `step_index` is the run's first step, its end or in between.
Result<void> validate_step_index(const pb::Problem& problem, int64_t step_index);

}  // namespace parareal
