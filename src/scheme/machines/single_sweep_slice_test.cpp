// The single sweep's controller, on a model whose levels have a chosen defect and cost.

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "scheme/machines/slice_machine.h"
#include "scheme/model/model_instance.h"
#include "scheme/oracles/idle_cluster_replay.h"
#include "scheme/oracles/in_process_executor.h"
#include "scheme/oracles/test_model.h"
#include "scheme/problem/segments.h"
#include "scheme/problem/task.h"
#include "scheme/selection/problem_completion.h"

namespace parareal {
namespace {

constexpr int kSliceCount = 512;
constexpr int kSliceStepCount = 100;
constexpr double kTolerance = 1e-3;
constexpr int kFirstLevelSolverIndex = 2;
constexpr int kTransientSliceCount = 4;
// Of the probes and the vector algebra.
constexpr double kOverheadWorkRatio = 0.01;

// Levels 0 to 4 cost 0.4 to 0.025. Level 2 is predicted to use 60% of the budget.
double get_relative_cost(int solver_index) {
  return std::ldexp(0.4, kFirstLevelSolverIndex - solver_index);
}

// Those of the job that runs. The model's functions cannot capture them.
struct JobOptions {
  int slice_count = kSliceCount;
  double max_work_ratio = 1.5;
  double coarse_time_factor = 0;
  double cost_factor = 1;  // The counted cost over the predicted one.
  bool has_work_limit = true;
} job_options;

double predict_defect(int solver_index) {
  return std::ldexp(0.6 * kTolerance / job_options.slice_count,
                    2 * (solver_index - kFirstLevelSolverIndex - 2));
}

class SingleSweepTest : public testing::Test, private TaskSource {
 protected:
  // A slice's defect is the predicted one times DefectFactor()(slice_index).
  template <typename DefectFactor>
  void run_job(DefectFactor /*get_defect_factor*/, int segment_slice_count = 1,
               JobOptions options = {}) {
    job_options = options;
    PararealModel model = get_test_model();
    model.create = [](const PararealConfig* config, PararealModelInfo* info, void** instance) {
      info->accuracy_level_count = 5;
      info->coarse_time_factor = job_options.coarse_time_factor;
      return get_test_model().create(config, info, instance);
    };
    model.estimate_coarse = [](void*, int32_t solver_index, int64_t first_step_index,
                               int64_t step_count, double* work, double* defect) {
      const bool is_transient = first_step_index / kSliceStepCount < kTransientSliceCount;
      *work =
          static_cast<double>(step_count) * (is_transient ? 1 : get_relative_cost(solver_index));
      *defect = predict_defect(solver_index);
      return 0;
    };
    model.advance_coarse = [](void* instance, int32_t solver_index, double* state,
                              int64_t first_step_index, int64_t step_count, double* work) {
      const int32_t status =
          get_test_model().advance_fine(instance, state, first_step_index, step_count);
      state[0] += predict_defect(solver_index) * DefectFactor()(first_step_index / kSliceStepCount);
      *work = static_cast<double>(step_count) * get_relative_cost(solver_index) *
              job_options.cost_factor;
      return status;
    };
    problem_ = make_incomplete_test_problem(
        {.step_count = int64_t{options.slice_count} * kSliceStepCount,
         .slice_count = options.slice_count,
         .tolerance = kTolerance,
         .model_parameters = {make_number_parameter("rate", 0.01)},
         .scheme_options = {make_text_parameter("method", "single-sweep"),
                            make_number_parameter("segment_slices", segment_slice_count),
                            make_number_parameter("max_work_ratio", options.max_work_ratio)}});
    ASSERT_TRUE(complete_problem(**ModelInstance::create(model, problem_, {}), problem_));
    if (options.slice_count < kSliceCount) {  // The probes' work would hide that of the sweep.
      problem_.mutable_scheme()->clear_probes_growth_bound();
      problem_.mutable_scheme()->clear_screens_growth_bound();
    }
    if (!options.has_work_limit)
      problem_.mutable_scheme()->mutable_single_sweep()->clear_max_work_ratio();
    run_ = *run_in_process(model, problem_);
    ASSERT_EQ(run_.certificates.size(), options.slice_count);
  }

  double get_work_ratio() const { return compute_work_ratio(problem_, run_.certificates); }
  int64_t count_slices_without_jump() const {
    return std::ranges::count(run_.certificates, 0.0, &pb::Certificate::jump);
  }
  int64_t count_repeated_slices() const {
    return std::ranges::count(run_.certificates, 2, &pb::Certificate::fine_solve_count);
  }

  // Replays the run one slice after another, which fills sweep_requests_.
  void record_sweep_requests() {
    SliceOutput output;
    for (int slice_index = 0; slice_index < kSliceCount; ++slice_index) {
      const auto machine = create_slice_machine(problem_, slice_index);
      for (const pb::SliceMessage& message : output.messages) machine->add_input(message);
      for (const pb::SliceMessage& state : output.segment_states) machine->add_segment_state(state);
      machine->advance(*this);
      ASSERT_EQ(machine->get_output().certificate->SerializeAsString(),
                run_.certificates[slice_index].SerializeAsString());
      output = machine->get_output();
    }
  }

  pb::Problem problem_;
  InProcessRun run_;
  std::map<int, std::pair<pb::Task, int>> sweep_requests_;  // With sweep_end_index, by slice.

 private:
  const pb::TaskResult* request_task(const pb::Task& task) override {
    return &run_.task_results.at(task.SerializeAsString());
  }

  const pb::TaskResult* request_sweep_task(const pb::Task& task, int sweep_end_index) override {
    sweep_requests_[task.slice_index()] = {task, sweep_end_index};
    return request_task(task);
  }
};

TEST_F(SingleSweepTest, CorrectPredictionTakesOneFineSolvePerSliceAndNeverStallsChain) {
  run_job([](int64_t) { return 1.0; });
  EXPECT_EQ(count_repeated_slices(), 0);
  EXPECT_EQ(count_slices_without_jump(), kTransientSliceCount + 1);
  EXPECT_NEAR(get_work_ratio(), problem_.scheme().predicted_work_ratio(), kOverheadWorkRatio);
  const Replay replay = replay_on_idle_cluster(problem_, run_, {1, 0, 0, 0, 0, 0});
  // The probes take about three fine solves, and the last slice one.
  EXPECT_LT(replay.acceptance_times_s.back(),
            (0.1 * kSliceCount + kTransientSliceCount + 4) * kSliceStepCount);
  EXPECT_LE(replay.max_link_message_count, 16);
}

TEST_F(SingleSweepTest, EachSweepContinuesAsAnnounced) {
  run_job([](int64_t) { return 6.0; });
  record_sweep_requests();
  ASSERT_EQ(sweep_requests_.size(), kSliceCount - 1);
  int sweep_count = 0;
  for (const auto& [slice_index, request] : sweep_requests_) {
    auto [expected_task, sweep_end_index] = request;
    if (sweep_end_index == slice_index + 1) {
      ++sweep_count;
      continue;
    }
    *expected_task.mutable_inputs(0) =
        run_.task_results.at(request.first.SerializeAsString()).outputs(0);
    expected_task.set_slice_index(slice_index + 1);
    EXPECT_EQ(sweep_requests_.at(slice_index + 1).first.SerializeAsString(),
              expected_task.SerializeAsString());
  }
  EXPECT_LT(sweep_count, kSliceCount / 12);
}

TEST_F(SingleSweepTest, LargerDefectsSelectMoreAccurateLevel) {
  run_job([](int64_t) { return 6.0; });
  EXPECT_EQ(count_repeated_slices(), 0);
  EXPECT_EQ(count_slices_without_jump(), kTransientSliceCount + 1);
  EXPECT_GT(get_work_ratio(), 1.2);
}

TEST_F(SingleSweepTest, SmallerDefectsSelectCheaperLevel) {
  run_job([](int64_t) { return 0.01; });
  record_sweep_requests();
  EXPECT_EQ(sweep_requests_.at(kSliceCount - 2).first.solver_index(), kFirstLevelSolverIndex + 4);
  EXPECT_LT(get_work_ratio(), problem_.scheme().predicted_work_ratio());
}

TEST_F(SingleSweepTest, WrongPredictionWastesOnlyFirstWindow) {
  run_job([](int64_t) { return 1e4; });
  EXPECT_EQ(run_.certificates.back().error_bound(), 0);
  EXPECT_LT(get_work_ratio(),
            1 + 1.1 * problem_.scheme().initial_window() / kSliceCount + kOverheadWorkRatio);
}

TEST_F(SingleSweepTest, WrongPredictionStaysWithinWorkLimitWithFewSlices) {
  for (const int slice_count : {12, 16, 32, 64}) {
    const JobOptions options{.slice_count = slice_count, .max_work_ratio = 1.2};
    run_job([](int64_t) { return 1e4; }, /*segment_slice_count=*/1, options);
    EXPECT_GT(count_repeated_slices(), 0) << slice_count;
    EXPECT_LE(get_work_ratio(), 1.2) << slice_count;
    run_job([](int64_t) { return 20.0; }, /*segment_slice_count=*/1, options);
    EXPECT_LE(get_work_ratio(), 1.2) << slice_count;
  }
}

TEST_F(SingleSweepTest, CorrectPredictionSweepsAllOfFewSlices) {
  run_job([](int64_t) { return 1.0; }, /*segment_slice_count=*/1,
          {.slice_count = 16, .max_work_ratio = 1.2});
  EXPECT_EQ(count_repeated_slices(), 0);
  EXPECT_EQ(count_slices_without_jump(), kTransientSliceCount + 1);
}

TEST_F(SingleSweepTest, SweepEndsWhenItsCpuTimeReachesWorkLimit) {
  run_job([](int64_t) { return 1.0; }, /*segment_slice_count=*/1,
          {.slice_count = 128, .max_work_ratio = 1.2, .coarse_time_factor = 2, .cost_factor = 2});
  EXPECT_LT(count_slices_without_jump(), 100);
  // The last window costs more than estimated. Without the limit, the ratio would be above 1.35.
  EXPECT_NEAR(1 + 2 * (get_work_ratio() - 1), 1.2, kOverheadWorkRatio);
}

TEST_F(SingleSweepTest, StoredProblemWithoutWorkLimitKeepsItsWindow) {
  run_job([](int64_t) { return 1e4; }, /*segment_slice_count=*/1,
          {.slice_count = 32, .max_work_ratio = 1.2, .has_work_limit = false});
  EXPECT_EQ(count_repeated_slices(), problem_.scheme().initial_window() - 1);
}

// promise-110
TEST_F(SingleSweepTest, DISABLED_LaterLossOfAccuracyStaysWithinWorkLimit) {
  run_job([](int64_t slice_index) { return slice_index < 20 ? 1.0 : 1e4; },
          /*segment_slice_count=*/1, {.slice_count = 64, .max_work_ratio = 1.2});
  EXPECT_LE(get_work_ratio(), 1.2) << "W exceeds max_work_ratio";
}

TEST_F(SingleSweepTest, LaterLossOfAccuracyWastesAtMostOneWindow) {
  run_job([](int64_t slice_index) { return slice_index < 150 ? 1.0 : 1e4; });
  EXPECT_GT(count_repeated_slices(), 0);
  EXPECT_LE(count_repeated_slices(), problem_.scheme().max_window());
}

TEST_F(SingleSweepTest, OneLargeDefectKeepsLaterSolves) {
  run_job([](int64_t slice_index) { return slice_index == 150 ? 200.0 : 1.0; });
  EXPECT_EQ(count_repeated_slices(), 1);
}

TEST_F(SingleSweepTest, FailedCoarseSolveContinuesInSequence) {
  run_job([](int64_t slice_index) { return slice_index == 100 ? std::nan("") : 1.0; });
  EXPECT_EQ(count_repeated_slices(), 0);
  EXPECT_EQ(count_slices_without_jump(), kTransientSliceCount + kSliceCount - 100);
}

TEST_F(SingleSweepTest, OnlyTheFirstSliceOfASegmentHasAJumpAndACoarseSolve) {
  run_job([](int64_t) { return 1.0; }, /*segment_slice_count=*/16);
  EXPECT_EQ(count_repeated_slices(), 0);
  record_sweep_requests();
  pb::Task task = sweep_requests_.at(kTransientSliceCount).first;
  for (int index = kTransientSliceCount + 1; index < kSliceCount; ++index) {
    const Segment segment = get_segment(problem_, index);
    EXPECT_EQ(run_.certificates[index].jump() > 0, index == segment.begin_index) << index;
    const bool has_coarse_solve = index == segment.begin_index && segment.end_index < kSliceCount;
    ASSERT_EQ(sweep_requests_.contains(index), has_coarse_solve) << index;
    if (!has_coarse_solve) continue;
    task = make_next_sweep_task(problem_, task,
                                run_.task_results.at(task.SerializeAsString()).outputs(0));
    // An extension of the window may change the level.
    task.set_solver_index(sweep_requests_.at(index).first.solver_index());
    EXPECT_EQ(sweep_requests_.at(index).first.SerializeAsString(), task.SerializeAsString());
  }
}

TEST_F(SingleSweepTest, LargeJumpRepeatsItsSegmentOnlyUntilItHasDecayed) {
  run_job([](int64_t slice_index) { return slice_index / 16 == 10 ? 100.0 : 1.0; },
          /*segment_slice_count=*/16);
  EXPECT_GT(count_repeated_slices(), 0);
  EXPECT_LT(count_repeated_slices(), 8);
}

}  // namespace
}  // namespace parareal
