// Predicts the work ratio and the speed-up of a job.
#pragma once

#include <functional>
#include <span>

#include "common/result.h"
#include "model_check/report.h"
#include "parareal/model.h"
#include "scheme/model/input_store.h"
#include "scheme/scheme.pb.h"

namespace parareal::model_check {

// Runs the scheme in this process on the first `slice_count` slices of `problem`, with the same
// error budget per slice, and replays it with `step_duration_s` of computing time per fine step.
// Creates instances of `model` one at a time. A failed run gives kModelFailure.
Result<Prediction> predict_performance(
    const PararealModel& model, pb::Problem problem, const InputValues& inputs, int slice_count,
    double step_duration_s, const std::function<Result<void>(int accepted_count)>& on_progress);

}  // namespace parareal::model_check
