#include "worker/solver_sampling.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <vector>

#include "common/cpu_time.h"
#include "scheme/model/model_instance.h"
#include "scheme/output/output_plan.h"
#include "scheme/problem/problem.h"
#include "worker/process/process_tree.h"

namespace parareal {
namespace {

constexpr double kMinSampleTimeS = 0.02;
constexpr double kMaxCoarseSampleTimeS = 0.1;
// Two thirds of the time that the node allows for a sample.
constexpr double kMaxTotalSampleTimeS = 20;
constexpr double kMaxStepTimeDeviation = 0.15;
// Below this ratio of the steps' time to the start-up time, the latter's noise dominates the fit.
constexpr double kMinStepWeight = 0.35;
constexpr double kMaxGrowthFactor = 8;
constexpr double kMinStepTimeS = 1e-12;

// Omits the time for which the node's solves held the core, but not that for which the model
// blocked, on a file or on another program.
class ComputeTimer {
 public:
  double get_elapsed_s() const {
    const std::chrono::duration<double> wall_time = std::chrono::steady_clock::now() - start_time_;
    if (count_voluntary_switches() > switch_count_) {
      const double wait_s = measure_process_tree().run_queue_time_s - start_run_queue_time_s_;
      // The waits of processes that run concurrently can add up to more than the wall time.
      return wall_time.count() - (wait_s > 0 && wait_s < wall_time.count() ? wait_s : 0);
    }
    return std::min(wall_time.count(), get_cpu_time_s(RUSAGE_SELF) - start_cpu_time_s_);
  }

 private:
  static int64_t count_voluntary_switches() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
  }

  double start_run_queue_time_s_ = measure_process_tree().run_queue_time_s;
  int64_t switch_count_ = count_voluntary_switches();
  double start_cpu_time_s_ = get_cpu_time_s(RUSAGE_SELF);
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

// The fine solver is called anew after each sample of [output].
double estimate_calls_per_slice(const pb::Problem& problem) {
  int64_t call_count = problem.slice_count();
  for (int slice_index = 0; slice_index < problem.slice_count(); ++slice_index) {
    const StepRange steps = get_step_range(problem, slice_index);
    for (const PlannedRecord& record : list_planned_records(problem, slice_index)) {
      if (record.is_mean || record.end_step_index != steps.first_step_index + steps.step_count)
        call_count += record.sample_count;
    }
  }
  return static_cast<double>(std::min(call_count, problem.step_count())) / problem.slice_count();
}

}  // namespace

Result<CallCost> fit_call_cost(const std::function<Result<double>(int64_t)>& time_call,
                               int64_t max_step_count) {
  struct Timing {
    double step_count;
    double time_s;
  };
  std::vector<Timing> timings;
  double total_time_s = 0;
  for (int64_t step_count = 1;;) {
    const Result<double> time_s = time_call(step_count);
    RETURN_IF_ERROR(time_s);
    total_time_s += *time_s;
    const Timing last{static_cast<double>(step_count), *time_s};
    const Timing previous = timings.empty() ? last : timings.back();
    timings.push_back(last);
    // Noise only lengthens a call.
    const Timing shortest = std::ranges::min(timings, {}, &Timing::time_s);
    const auto compute_step_s = [shortest](const Timing& timing) {
      return timing.step_count > shortest.step_count
                 ? (timing.time_s - shortest.time_s) / (timing.step_count - shortest.step_count)
                 : 0;
    };
    double step_s = compute_step_s(last);
    const bool is_confirmed =
        std::abs(step_s - compute_step_s(previous)) <= kMaxStepTimeDeviation * step_s;
    const bool is_repeated = timings.size() > 1 && previous.step_count == last.step_count;
    if (is_repeated) step_s = std::min(step_s, compute_step_s(previous));
    // From 1 on, the steps outweigh the start-up time and its noise.
    const double weight =
        (last.time_s - shortest.time_s) / std::max(kMinSampleTimeS, shortest.time_s);
    const double growth_factor = 2 / std::clamp(weight, 2 / kMaxGrowthFactor, 1.0);
    const double next_time_s = shortest.time_s + growth_factor * (last.time_s - shortest.time_s);
    // Otherwise the calls continue until the node's timeout, which is better than a wrong estimate.
    const bool is_usable = weight >= kMinStepWeight || step_count == max_step_count;
    if (is_repeated || weight >= (is_confirmed ? 1 : kMaxGrowthFactor) ||
        (is_usable && total_time_s + next_time_s > kMaxTotalSampleTimeS)) {
      step_s = std::min(step_s, last.time_s / last.step_count);
      return CallCost{std::max(shortest.time_s - shortest.step_count * step_s, 0.0),
                      std::max(step_s, kMinStepTimeS)};
    }
    step_count = std::min(static_cast<int64_t>(growth_factor * last.step_count), max_step_count);
  }
}

Result<SolverSample> sample_solvers(ModelInstance& model, const pb::Problem& problem) {
  const StepRange slice = get_step_range(problem, 0);
  std::vector<double> initial_state(model.get_info().value_count);
  RETURN_IF_ERROR(model.write_initial_state(initial_state));
  std::vector<double> state;
  const auto time_call = [&](int64_t step_count) -> Result<double> {
    state = initial_state;
    const ComputeTimer timer;
    RETURN_IF_ERROR(model.advance_fine(state, slice.first_step_index, step_count));
    return timer.get_elapsed_s();
  };
  const Result<CallCost> cost = fit_call_cost(time_call, slice.step_count);
  RETURN_IF_ERROR(cost);
  const auto step_count = static_cast<double>(slice.step_count);
  const double coarse_work = problem.scheme().predicted_chain_ratio() * step_count;
  SolverSample sample{
      cost->step_s + cost->startup_s * estimate_calls_per_slice(problem) / step_count,
      cost->step_s + cost->startup_s / std::max(coarse_work, 1.0)};

  const int solver_index = problem.scheme().coarse_solver_index();
  const double predicted_s = coarse_work * sample.coarse_work_s;
  if (solver_index < 0 || model.get_reduced_value_count(solver_index) > 0 ||
      predicted_s > kMaxCoarseSampleTimeS) {
    return sample;
  }
  const ComputeTimer timer;
  const Result<double> work =
      model.advance_coarse(solver_index, initial_state, slice.first_step_index, slice.step_count);
  // A run survives the failure of a coarse solver.
  if (work && *work > 0)
    sample.coarse_work_s = std::max(timer.get_elapsed_s() / *work, kMinStepTimeS);
  return sample;
}

}  // namespace parareal
