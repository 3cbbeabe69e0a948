// Checks that the fine solver is a pure function of its arguments.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "model_check/report.h"
#include "model_check/sample.h"

namespace parareal::model_check {

// A model that picks one of two results at random in each process passes once in 256 checks.
inline constexpr int kNewProcessCount = 8;

// Repeats the initial state and the solves of the job's first slice in new instances, each of which
// is a new process for a plug-in.
Result<Finding> check_new_processes(
    const pb::Problem& problem, const Sample& first_sample,
    const std::function<Result<std::unique_ptr<ModelInstance>>()>& create_instance);

// Repeats the samples in reverse order, then the initial state. `model` should be a new instance.
Result<Finding> check_repeatability(ModelInstance& model, std::span<const Sample> samples);

Result<Finding> check_split_solves(ModelInstance& model, std::span<const Sample> samples);

}  // namespace parareal::model_check
