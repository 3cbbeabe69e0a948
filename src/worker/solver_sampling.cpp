#include "worker/solver_sampling.h"

#include <algorithm>
#include <chrono>
#include <vector>

#include "common/cpu_time.h"
#include "scheme/model/model_instance.h"
#include "scheme/problem/problem.h"

namespace parareal {
namespace {

constexpr double kMinSampleTimeS = 0.02;
constexpr double kMaxCoarseSampleTimeS = 0.1;
constexpr double kMinStepTimeS = 1e-12;

// Omits the time for which the node's solves held the core. A model that blocks, on a file or on
// another program, is timed by the wall clock alone.
class ComputeTimer {
 public:
  double get_elapsed_s() const {
    const std::chrono::duration<double> wall_time = std::chrono::steady_clock::now() - start_time_;
    if (count_voluntary_switches() > switch_count_) return wall_time.count();
    return std::min(wall_time.count(), get_cpu_time_s(RUSAGE_SELF) - start_cpu_time_s_);
  }

 private:
  static int64_t count_voluntary_switches() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_nvcsw;
  }

  int64_t switch_count_ = count_voluntary_switches();
  double start_cpu_time_s_ = get_cpu_time_s(RUSAGE_SELF);
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

// Doubles the steps of a call until they outweigh its fixed cost, which a slice pays only once.
Result<double> sample_fine_step_s(ModelInstance& model, const std::vector<double>& initial_state,
                                  StepRange slice) {
  std::vector<double> state;
  double shortest_time_s = 0;
  int64_t shortest_step_count = 0;
  for (int64_t step_count = 1;; step_count = std::min(2 * step_count, slice.step_count)) {
    state = initial_state;
    const ComputeTimer timer;
    RETURN_IF_ERROR(model.advance_fine(state, slice.first_step_index, step_count));
    double time_s = timer.get_elapsed_s();
    if (step_count == 1 || time_s < shortest_time_s) {
      shortest_time_s = time_s;
      shortest_step_count = step_count;
    }
    if (step_count < slice.step_count) {
      const double added_time_s = time_s - shortest_time_s;
      if (added_time_s < std::max(kMinSampleTimeS, shortest_time_s / 2)) continue;
      time_s += added_time_s * static_cast<double>(slice.step_count - step_count) /
                static_cast<double>(step_count - shortest_step_count);
    }
    return std::max(time_s / static_cast<double>(slice.step_count), kMinStepTimeS);
  }
}

}  // namespace

Result<SolverSample> sample_solvers(ModelInstance& model, const pb::Problem& problem) {
  const StepRange slice = get_step_range(problem, 0);
  std::vector<double> state(model.get_info().value_count);
  RETURN_IF_ERROR(model.write_initial_state(state));
  const Result<double> step_s = sample_fine_step_s(model, state, slice);
  RETURN_IF_ERROR(step_s);
  SolverSample sample{*step_s, *step_s};

  const int solver_index = problem.scheme().coarse_solver_index();
  const double predicted_s =
      problem.scheme().predicted_chain_ratio() * *step_s * static_cast<double>(slice.step_count);
  if (solver_index < 0 || model.get_reduced_value_count(solver_index) > 0 ||
      predicted_s > kMaxCoarseSampleTimeS) {
    return sample;
  }
  const ComputeTimer timer;
  const Result<double> work =
      model.advance_coarse(solver_index, state, slice.first_step_index, slice.step_count);
  // A run survives the failure of a coarse solver.
  if (work && *work > 0)
    sample.coarse_work_s = std::max(timer.get_elapsed_s() / *work, kMinStepTimeS);
  return sample;
}

}  // namespace parareal
