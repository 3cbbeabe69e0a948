// Runs every slice machine of a problem in this process. It is the oracle: a cluster's
// certificates and outputs must equal its own bit for bit.
#pragma once

#include <parareal/model.h>

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "common/result.h"
#include "scheme/model/input_store.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// The results of tasks, without their arrays, by serialized task.
using TaskResultMap = std::unordered_map<std::string, pb::TaskResult>;

struct InProcessOptions {
  // Each thread creates an instance, so more than 1 requires a model without global state.
  int thread_count = 1;
  // Optional. Called in slice order, one call at a time. An error stops the run.
  std::function<Result<void>(const pb::Certificate& certificate,
                             std::span<const double> start_state, std::span<const double> output)>
      on_accepted;
  // The same, before `on_accepted`. A slice without diagnostics has no values.
  std::function<Result<void>(std::span<const double> diagnostics)> on_diagnostics{};
};

struct InProcessRun {
  // Of every slice, unless `failure` is set.
  std::vector<pb::Certificate> certificates;
  // That of the first slice in time order that has no certificate.
  std::optional<pb::Failure> failure;
  TaskResultMap task_results;
};

// `problem` is complete; `inputs` is as for ModelInstance::create. Memory holds a few states for
// each slice between the frontier and the chain.
Result<InProcessRun> run_in_process(const PararealModel& model, const pb::Problem& problem,
                                    const InputValues& inputs = {},
                                    const InProcessOptions& options = {});

// W: the work of `certificates`, divided by the steps of the whole run.
double compute_work_ratio(const pb::Problem& problem,
                          std::span<const pb::Certificate> certificates);

}  // namespace parareal
