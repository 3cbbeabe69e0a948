// Tests a model against the contract of include/parareal/model.h, on one job.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "common/result.h"
#include "model_check/report.h"
#include "parareal/model.h"
#include "scheme/model/input_store.h"
#include "scheme/scheme.pb.h"

namespace parareal::model_check {

struct Options {
  // The leading slices to use. By default, those that take about 5 s serially, and at least 8.
  std::optional<int> slice_count = {};
  double artificial_step_cost_s = 0;  // Enters only the predicted speed-up.
  // An error stops the check and becomes its result.
  std::function<Result<void>(const std::string& stage, int completed_count, int total_count)>
      on_progress = [](const std::string&, int, int) { return Result<void>(); };
};

// `problem` and `inputs` are as for ModelInstance::create. A broken contract is a failed finding. A
// refused job or a failing fine solve of the serial trajectory is an error.
Result<Report> check_model(const PararealModel& model, const pb::Problem& problem,
                           const InputValues& inputs, const Options& options = {});

}  // namespace parareal::model_check
