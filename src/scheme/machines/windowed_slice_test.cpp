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

pb::Problem make_segmented_problem(std::vector<pb::ModelParameter> options, double tolerance) {
  options.push_back(make_text_parameter("method", "multilevel"));
  options.push_back(make_number_parameter("segment_slices", 8));
  return make_test_problem({.step_count = int64_t{kSliceCount} * kSliceStepCount,
                            .slice_count = kSliceCount,
                            .tolerance = tolerance,
                            .model_parameters = {make_boolean_parameter("middle_solver", true)},
                            .scheme_options = options});
}

InProcessRun run_segments(std::vector<pb::ModelParameter> options, pb::Problem& problem) {
  problem = make_segmented_problem(std::move(options), /*tolerance=*/1e-4);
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

// The middle solver is as accurate as the fine one, so only the corrections leave jumps.
TEST(MultilevelTest, MeasuredChangesDecideTheNumberOfMiddleSolves) {
  PararealModel model = get_test_model();
  model.advance_coarse = [](void* instance, int32_t solver_index, double* state,
                            int64_t first_step_index, int64_t step_count, double* work) {
    const PararealModel& base = get_test_model();
    return solver_index == 2 ? base.advance_fine(instance, state, first_step_index, step_count)
                             : base.advance_coarse(instance, solver_index, state, first_step_index,
                                                   step_count, work);
  };
  for (const auto& [tolerance, expected_middle_count] :
       {std::pair(1e-1, 1), std::pair(1e-4, 2), std::pair(1e-7, 3)}) {
    const pb::Problem problem =
        make_segmented_problem({make_text_parameter("middle_solver", "small-step")}, tolerance);
    const InProcessRun run = *run_in_process(model, problem);
    double middle_slice_count = 0;
    for (const auto& [key, result] : run.task_results) {
      pb::Task task;
      ASSERT_TRUE(task.ParseFromString(key));
      if (task.solver_index() == 2) middle_slice_count += 1 + task.extra_slice_count();
    }
    EXPECT_NEAR(middle_slice_count / kSliceCount, expected_middle_count, 0.4)
        << "tolerance=" << tolerance;
    EXPECT_LT(compute_mean_fine_solve_count(run), 1.1) << "tolerance=" << tolerance;
  }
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
