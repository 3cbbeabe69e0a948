#include "model_check/prediction.h"

#include <algorithm>

#include "common/cost_model.h"
#include "scheme/model/model_instance.h"
#include "scheme/oracles/idle_cluster_replay.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/problem_completion.h"

namespace parareal::model_check {
namespace {

Result<void> truncate_problem(const PararealModel& model, const InputValues& inputs,
                              int slice_count, pb::Problem& problem) {
  const StepRange last = get_step_range(problem, slice_count - 1);
  problem.set_tolerance(problem.tolerance() * slice_count / problem.slice_count());
  problem.set_step_count(last.first_step_index + last.step_count - problem.first_step_index());
  problem.set_slice_count(slice_count);
  const auto instance = ModelInstance::create(model, problem, inputs);
  RETURN_IF_ERROR(instance);
  return complete_problem(**instance, problem);
}

// An idle cluster has one slot per slice.
int get_max_gang_size(const pb::Problem& problem, bool is_coarse) {
  const bool can_split =
      !is_coarse || std::ranges::count(problem.split_solver_indexes(),
                                       problem.scheme().coarse_solver_index()) > 0;
  return can_split ? std::clamp<int>(problem.max_tile_count(), 1, problem.slice_count()) : 1;
}

ClusterTiming make_expected_timing(const pb::Problem& problem, double step_duration_s) {
  const auto estimate_speedup = [&](bool is_coarse) {
    const int size = estimate_useful_gang_size(get_max_gang_size(problem, is_coarse),
                                               step_duration_s, is_coarse);
    return size * estimate_gang_efficiency(size, step_duration_s, is_coarse);
  };
  ClusterTiming timing = make_cluster_timing(problem.state_size_bytes(), step_duration_s);
  timing.fine_sweep_speedup = estimate_speedup(/*is_coarse=*/false);
  timing.coarse_sweep_speedup = estimate_speedup(/*is_coarse=*/true);
  return timing;
}

ClusterTiming make_ideal_timing(const pb::Problem& problem) {
  ClusterTiming timing;
  timing.fine_sweep_speedup = get_max_gang_size(problem, /*is_coarse=*/false);
  timing.coarse_sweep_speedup = get_max_gang_size(problem, /*is_coarse=*/true);
  return timing;
}

}  // namespace

Result<Prediction> predict_performance(
    const PararealModel& model, pb::Problem problem, const InputValues& inputs, int slice_count,
    double step_duration_s, const std::function<Result<void>(int accepted_count)>& on_progress) {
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
                    .speedup = compute_speedup(make_expected_timing(problem, step_duration_s)),
                    .ideal_speedup = compute_speedup(make_ideal_timing(problem))};
}

}  // namespace parareal::model_check
