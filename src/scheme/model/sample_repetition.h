// Extends the repeated sample, within a time budget, to more steps and more processes.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <span>
#include <string>

#include "scheme/model/model_instance.h"

namespace parareal {

struct SampleRepetition {
  // The measured times of the sample's solve and of the creation of its instance.
  double solve_time_s = 0;
  double creation_time_s = 0;
  double max_budget_s = std::numeric_limits<double>::infinity();
  // Replaces the current instance by one in a new process. Returns null if that fails.
  std::function<ModelInstance*()> replace_instance;
};

// Solves the slice of the sample `task` from `start_state` for as long as the budget allows, and
// repeats those calls in new processes. Returns the number of steps if two results differ, and
// otherwise 0. A failed call ends the test without a finding, and its instance is replaced.
int64_t find_process_dependence(ModelInstance& model, const pb::Problem& problem,
                                const pb::Task& task, std::span<const double> start_state,
                                const SampleRepetition& repetition);

}  // namespace parareal
