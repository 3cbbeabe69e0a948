// Computes the result of a Task.
#pragma once

#include <span>
#include <vector>

#include "scheme/model/model_instance.h"
#include "scheme/output/sampling.h"
#include "scheme/problem/task.h"
#include "scheme/scheme.pb.h"

namespace parareal {

struct TaskOutput {
  // Complete: outputs(i) holds the digest and size of arrays[i].
  pb::TaskResult result;
  std::vector<std::vector<double>> arrays;
  // That of ModelInstance::check_results. After an error, `result` is a failure that must not be
  // taken for the task's value.
  Result<void> validity{};
};

// `inputs[i]` holds the values of task.inputs(i). A rejection by the model, an out-of-range state
// and a malformed task all give a failed value. `advance_fine`, if set, replaces the model's.
TaskOutput execute_task(ModelInstance& model, const pb::Problem& problem, const pb::Task& task,
                        std::span<const std::span<const double>> inputs,
                        const StepFunction& advance_fine = nullptr);

// The checks that a whole solve and a tile's solve share.
Result<void> check_slice_index(const pb::Problem& problem, const pb::Task& task);
Result<void> check_start_state(const ModelInstance& model, std::span<const double> state);
Result<void> check_finite(std::span<const double> state, std::string_view description);

}  // namespace parareal
