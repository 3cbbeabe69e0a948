// What the multilevel method costs. slice_machine_test.cpp covers its correctness.

#include <gtest/gtest.h>

#include <string>

#include "scheme/oracles/idle_cluster_replay.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/test_model.h"
#include "scheme/problem/segments.h"

namespace parareal {
namespace {

constexpr int kSliceCount = 200;
constexpr int kSliceStepCount = 100;

pb::Problem make_multilevel_problem(double tolerance, const std::string& behavior = "accurate") {
  return make_test_problem({.step_count = int64_t{kSliceCount} * kSliceStepCount,
                            .slice_count = kSliceCount,
                            .tolerance = tolerance,
                            .model_parameters = {make_boolean_parameter("middle_solver", true),
                                                 make_text_parameter("coarse_behavior", behavior)},
                            .scheme_options = {make_text_parameter("method", "multilevel")}});
}

double compute_mean_fine_solve_count(const InProcessRun& run) {
  double count = 0;
  for (const pb::Certificate& certificate : run.certificates) {
    count += certificate.fine_solve_count();
  }
  return count / kSliceCount;
}

// A fine step takes 1 s, and everything but the model is free.
double compute_latency_s(const pb::Problem& problem, const InProcessRun& run) {
  return replay_on_idle_cluster(problem, run, {1, 0, 0, 0, 0, 0}).acceptance_times_s.back();
}

TEST(MultilevelTest, AccurateMiddleSolverLeavesOneFineSolvePerSliceAndNeverStallsChain) {
  pb::Problem problem = make_multilevel_problem(1);
  problem.mutable_scheme()->clear_probes_growth_bound();
  const InProcessRun run = *run_in_process(get_test_model(), problem);
  EXPECT_EQ(compute_mean_fine_solve_count(run), 1);
  // One fine solve, one middle solve at half the cost, and two coarse solves at a tenth.
  EXPECT_NEAR(compute_work_ratio(problem, run.certificates), 1.7, 0.02);
  EXPECT_LT(compute_latency_s(problem, run), (0.1 * kSliceCount + 3) * kSliceStepCount);
}

TEST(MultilevelTest, JumpsSlightlyAboveBudgetRepeatOnlySomeFineSolves) {
  const InProcessRun loose_run = *run_in_process(get_test_model(), make_multilevel_problem(1));
  const pb::Problem problem =
      make_multilevel_problem(0.8 * loose_run.certificates.back().error_bound());
  const double count = compute_mean_fine_solve_count(*run_in_process(get_test_model(), problem));
  EXPECT_GT(count, 1);
  EXPECT_LT(count, 1.5);
}

InProcessRun run_segments(std::vector<pb::ModelParameter> options, pb::Problem& problem) {
  options.push_back(make_text_parameter("method", "multilevel"));
  options.push_back(make_number_parameter("segment_slices", 8));
  problem = make_test_problem({.step_count = int64_t{kSliceCount} * kSliceStepCount,
                               .slice_count = kSliceCount,
                               .tolerance = 1e-4,
                               .model_parameters = {make_boolean_parameter("middle_solver", true)},
                               .scheme_options = options});
  return *run_in_process(get_test_model(), problem);
}

TEST(MultilevelTest, SegmentsAreCorrectedAndSolvedConcurrently) {
  pb::Problem problem;
  const InProcessRun run = run_segments({}, problem);
  for (int index = 0; index < kSliceCount; ++index) {
    if (index == get_segment(problem, index).begin_index) continue;
    EXPECT_EQ(run.certificates.at(index).jump(), 0) << "slice_index=" << index;
  }
  EXPECT_GT(compute_mean_fine_solve_count(run), 1.5);
  EXPECT_LT(compute_mean_fine_solve_count(run), 3.5);
  EXPECT_LT(compute_latency_s(problem, run), (0.1 * kSliceCount + 3 * 8) * kSliceStepCount);
}

TEST(MultilevelTest, CountedCostAboveTheLimitSelectsTheFallbackSolver) {
  const auto measure_critical_path_ratio = [](double max_chain_cost) {
    pb::Problem problem;
    const InProcessRun run = run_segments({make_text_parameter("coarse_solver", "small-step"),
                                           make_text_parameter("fallback_solver", "large-step"),
                                           make_number_parameter("max_chain_cost", max_chain_cost)},
                                          problem);
    return compute_latency_s(problem, run) / (kSliceCount * kSliceStepCount);
  };
  EXPECT_GT(measure_critical_path_ratio(0.6), 0.5);
  EXPECT_LT(measure_critical_path_ratio(0.2), 0.3);
}

TEST(MultilevelTest, UselessSolversCloseOpenWindow) {
  for (const std::string behavior : {"noise", "nan", "error"}) {
    const pb::Problem problem = make_multilevel_problem(1e-3, behavior);
    const InProcessRun run = *run_in_process(get_test_model(), problem);
    EXPECT_LT(compute_mean_fine_solve_count(run), 12) << behavior;
    EXPECT_LT(compute_latency_s(problem, run), 1.1 * kSliceCount * kSliceStepCount) << behavior;
  }
}

}  // namespace
}  // namespace parareal
