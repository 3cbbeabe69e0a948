#include "model_check/prediction.h"

#include "scheme/model/model_instance.h"
#include "scheme/oracles/idle_cluster_replay.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/problem_completion.h"

namespace parareal::model_check {
namespace {

Result<void> truncate_problem(const PararealModel& model,
                              std::span<const std::span<const double>> inputs, int slice_count,
                              pb::Problem& problem) {
  const StepRange last = get_step_range(problem, slice_count - 1);
  problem.set_tolerance(problem.tolerance() * slice_count / problem.slice_count());
  problem.set_step_count(last.first_step_index + last.step_count - problem.first_step_index());
  problem.set_slice_count(slice_count);
  const auto instance = ModelInstance::create(model, problem, inputs);
  RETURN_IF_ERROR(instance);
  return complete_problem(**instance, problem);
}

ClusterTiming scale_timing(const pb::Problem& problem, double step_duration_s) {
  constexpr double kDefaultStateSizeBytes = 16e6;
  const double size_ratio =
      static_cast<double>(problem.state_size_bytes()) / kDefaultStateSizeBytes;
  ClusterTiming timing{.step_s = step_duration_s};
  timing.read_s_per_state *= size_ratio;
  timing.write_s_per_state *= size_ratio;
  timing.transfer_s_per_state *= size_ratio;
  return timing;
}

}  // namespace

Result<Prediction> predict_performance(
    const PararealModel& model, pb::Problem problem,
    std::span<const std::span<const double>> inputs, int slice_count, double step_duration_s,
    const std::function<Result<void>(int accepted_count)>& on_progress) {
  RETURN_IF_ERROR(truncate_problem(model, inputs, slice_count, problem));
  InProcessOptions options;
  options.on_accepted = [&](const pb::Certificate& certificate, auto, auto) {
    return on_progress(certificate.slice_index() + 1);
  };
  const Result<InProcessRun> run = run_in_process(model, problem, inputs, options);
  RETURN_IF_ERROR(run);
  if (run->failure) return Error{ErrorCode::kModelFailure, run->failure->message()};
  const auto compute_speedup = [&](const ClusterTiming& timing) {
    return static_cast<double>(problem.step_count()) * timing.step_s /
           replay_on_idle_cluster(problem, *run, timing).acceptance_times_s.back();
  };
  return Prediction{.slice_count = slice_count,
                    .work_ratio = compute_work_ratio(problem, run->certificates),
                    .speedup = compute_speedup(scale_timing(problem, step_duration_s)),
                    .ideal_speedup = compute_speedup({.step_s = 1,
                                                      .task_overhead_s = 0,
                                                      .read_s_per_state = 0,
                                                      .write_s_per_state = 0,
                                                      .message_delay_s = 0,
                                                      .transfer_s_per_state = 0})};
}

}  // namespace parareal::model_check
