// What the secant method costs. slice_machine_test.cpp covers its correctness.

#include <gtest/gtest.h>

#include <cmath>
#include <span>
#include <string>

#include "scheme/oracles/idle_cluster_replay.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/test_model.h"

namespace parareal {
namespace {

constexpr int kSliceCount = 128;
constexpr int64_t kStepCount = int64_t{100} * kSliceCount;
constexpr int kValueCount = 16;

struct Cost {
  double work_ratio;
  double critical_path_ratio;
  double mean_link_state_count;
};

// The coarse solver costs half of the fine one.
Cost measure_cost(const PararealModel& model, const std::string& method,
                  std::vector<pb::ModelParameter> options = {}) {
  options.insert(options.end(), {make_text_parameter("method", method),
                                 make_text_parameter("coarse_solver", "small-step"),
                                 make_number_parameter("segment_slices", 4)});
  pb::Problem problem =
      make_test_problem({.step_count = kStepCount,
                         .slice_count = kSliceCount,
                         .tolerance = 1e-3,
                         .model_parameters = {make_boolean_parameter("middle_solver", true),
                                              make_number_parameter("value_count", kValueCount)},
                         .scheme_options = options});
  problem.mutable_scheme()->clear_probes_growth_bound();
  const InProcessRun run = *run_in_process(model, problem);
  EXPECT_EQ(run.certificates.size(), kSliceCount);
  const Replay replay = replay_on_idle_cluster(problem, run, {1, 0, 0, 0, 0, 0});
  return {compute_work_ratio(problem, run.certificates),
          replay.acceptance_times_s.back() / kStepCount, replay.mean_link_state_count};
}

// Each value relaxes towards a moving target, at a rate that depends strongly on that value and on
// the time. A step is monotone, so L = 1.
void advance_nonlinear_state(std::span<double> state, int64_t first_step_index, int64_t step_count,
                             int stride) {
  for (int64_t step = first_step_index; step < first_step_index + step_count; step += stride) {
    const auto target = static_cast<double>(std::abs(step % 1700 - 850)) / 50;
    const double rate = 1e-5 * static_cast<double>(1 + step / 700 % 5 * 4) * stride;
    for (double& value : state) value += rate * (target - value) * std::abs(target - value);
  }
}

PararealModel make_nonlinear_model() {
  PararealModel model = get_test_model();
  model.advance_fine = [](void*, double* state, int64_t first_step_index, int64_t step_count) {
    advance_nonlinear_state({state, kValueCount}, first_step_index, step_count, /*stride=*/1);
    return 0;
  };
  model.advance_coarse = [](void*, int32_t, double* state, int64_t first_step_index,
                            int64_t step_count, double* work) {
    advance_nonlinear_state({state, kValueCount}, first_step_index, step_count, /*stride=*/2);
    *work = static_cast<double>(step_count) / 2;
    return 0;
  };
  return model;
}

TEST(SecantMethodTest, MapTakesCostlySolverOfLinearModelOffTheCriticalPath) {
  const Cost chain = measure_cost(get_test_model(), "multilevel");
  const Cost secant = measure_cost(get_test_model(), "secant");
  EXPECT_GT(chain.critical_path_ratio, 0.5);
  EXPECT_LT(secant.critical_path_ratio, 0.25);
  EXPECT_LT(secant.work_ratio, chain.work_ratio + 0.1);
}

TEST(SecantMethodTest, ModelThatNoMapFitsFallsBackOnTheChain) {
  const Cost chain = measure_cost(make_nonlinear_model(), "multilevel");
  const Cost secant = measure_cost(make_nonlinear_model(), "secant");
  EXPECT_LT(secant.critical_path_ratio, 1.2 * chain.critical_path_ratio);
  EXPECT_LT(secant.work_ratio, 1.4 * chain.work_ratio);
}

TEST(SecantMethodTest, CostlySweepAcceptsALessAccurateMap) {
  const Cost cost = measure_cost(get_test_model(), "secant",
                                 {make_number_parameter("map_error_factor", 0),
                                  make_number_parameter("map_relative_error", 0)});
  EXPECT_LT(cost.critical_path_ratio, 0.3);
}

TEST(SecantMethodTest, PairLimitBoundsTheStatesOnALink) {
  const auto count_states = [](int max_pair_count) {
    return measure_cost(make_nonlinear_model(), "secant",
                        {make_number_parameter("max_pairs", max_pair_count)})
        .mean_link_state_count;
  };
  EXPECT_LT(count_states(1), count_states(12));
}

}  // namespace
}  // namespace parareal
