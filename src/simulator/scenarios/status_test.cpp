// A run's status against what the simulated processors do, for each way of executing a run.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kSliceCount = 48;
constexpr auto kPollPeriod = 10s;

// The parameters are the method, and whether its solves are split.
class StatusTest : public testing::TestWithParam<std::tuple<std::string, bool>> {
 protected:
  static ScenarioOptions make_options() {
    const auto& [method, is_split] = GetParam();
    ScenarioOptions options{.node_count = 4,
                            .problem = {.step_count = int64_t{100} * kSliceCount,
                                        .slice_count = kSliceCount,
                                        .scheme_options = {make_text_parameter("method", method)}},
                            .max_tile_count = is_split ? 64 : 0,
                            .solve_duration = 20s};
    if (method != "sequential")
      options.problem.scheme_options.push_back(make_number_parameter("segment_slices", 8));
    return options;
  }

  StatusTest() {
    cluster_.set_task_observer([this](const TaskStart& start) {
      if (start.run_id != scenario_.get_run_id()) return;
      task_ids_.emplace_back(start.node_index, start.task_id);
      if (start.task_id == 0) tiles_end_s_ = std::max(tiles_end_s_, get_time_s() + start.work_s);
    });
  }

  double get_time_s() { return to_seconds(cluster_.get_loop().get_time()); }

  bool is_computing() {
    return get_time_s() < tiles_end_s_ || std::ranges::any_of(
                                              task_ids_,
                                              [&](const auto& entry) {
                                                const SimulatedProcessor& processor =
                                                    scenario_.get_node(entry.first).get_processor();
                                                return processor.has_task(entry.second) &&
                                                       !processor.is_task_suspended(entry.second);
                                              });
  }

  pb::RunStatus poll_status() {
    cluster_.get_loop().run_for(kPollPeriod);
    pb::ClientRequest request = make_get_request(scenario_.get_run_id());
    request.mutable_get_run()->set_include_activity(true);
    return cluster_.execute_request(request).run();
  }

  void start_run() {
    scenario_.submit_job();
    scenario_.wait_until_accepted(2);
  }

  // Each of their solves lasts longer than the tested run's stall timeout.
  void fill_cluster(const pb::Problem& problem, pb::Priority priority) {
    pb::Job job = make_job(problem, /*solve_duration=*/1h);
    job.set_priority(priority);
    for (int index = 0; index < make_options().node_count; ++index)
      cluster_.execute_request(make_submit_request(std::to_string(index), job));
  }

  // Returns the number of polls before and at which nothing of the run computed.
  int expect_waiting_to_be_shown() {
    int idle_count = 0;
    for (int index = 0; index < 20min / kPollPeriod && !HasFailure(); ++index) {
      const bool was_computing = is_computing();
      const size_t started_count = task_ids_.size();
      const pb::RunStatus status = poll_status();
      EXPECT_EQ(status.stall_cause(), "");
      if (status.state() != pb::RUN_STATE_RUNNING) break;
      if (was_computing || is_computing() || task_ids_.size() > started_count) continue;
      ++idle_count;
      for (const pb::SliceActivity& slice : status.activity()) {
        EXPECT_NE(slice.phase(), pb::SliceActivity::PHASE_SOLVING) << "time_s=" << get_time_s();
        EXPECT_NE(slice.phase(), pb::SliceActivity::PHASE_CORRECTING) << "time_s=" << get_time_s();
      }
    }
    EXPECT_EQ(scenario_.get_violation(), "");
    return idle_count;
  }

  void expect_lasting_stall() {
    cluster_.get_loop().run_for(15min);
    for (int index = 0; index < 3min / kPollPeriod; ++index)
      ASSERT_NE(poll_status().stall_cause(), "") << "time_s=" << get_time_s();
    EXPECT_EQ(scenario_.get_violation(), "");
  }

  void set_worker_defects(WorkerDefect defect) {
    for (SimulatedNode& node : cluster_.get_nodes()) node.set_worker_defect(defect);
  }

  Scenario scenario_{make_options()};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  std::vector<std::pair<int, TaskId>> task_ids_;  // With their node indexes.
  double tiles_end_s_ = 0;
};

INSTANTIATE_TEST_SUITE_P(
    Methods, StatusTest,
    testing::Combine(testing::Values("sequential", "single-sweep", "multilevel"), testing::Bool()));

TEST_P(StatusTest, PreemptedRunIsNeitherSolvingNorStalled) {
  start_run();
  fill_cluster(scenario_.get_job().problem(), pb::PRIORITY_URGENT);
  EXPECT_GT(expect_waiting_to_be_shown(), 0);
}

TEST_P(StatusTest, RunBehindUrgentUnsplitRunsIsNeitherSolvingNorStalled) {
  start_run();
  fill_cluster(scenario_.add_problem({.tolerance = 0}), pb::PRIORITY_URGENT);
  EXPECT_GT(expect_waiting_to_be_shown(), 0);
}

TEST_P(StatusTest, NewRunBehindLongSolvesIsNeitherSolvingNorStalled) {
  fill_cluster(scenario_.add_problem({.tolerance = 0}), pb::PRIORITY_NORMAL);
  cluster_.get_loop().run_for(65min);
  scenario_.submit_job();
  EXPECT_GT(expect_waiting_to_be_shown(), 0);
}

TEST_P(StatusTest, NewRunBehindLongGangsIsNeitherSolvingNorStalled) {
  fill_cluster(scenario_.get_job().problem(), pb::PRIORITY_NORMAL);
  cluster_.get_loop().run_for(65min);
  scenario_.submit_job();
  expect_waiting_to_be_shown();
}

TEST_P(StatusTest, RunThatHangsOnEveryNodeIsStalled) {
  start_run();
  set_worker_defects(WorkerDefect::kHangs);
  expect_lasting_stall();
}

TEST_P(StatusTest, RunWhoseWorkersCannotStartIsStalled) {
  set_worker_defects(WorkerDefect::kCannotStart);
  scenario_.submit_job();
  expect_lasting_stall();
}

TEST_P(StatusTest, RunWhoseStatesCannotBeTransferredIsStalled) {
  start_run();
  for (const SimulatedNode& first : cluster_.get_nodes()) {
    for (const SimulatedNode& second : cluster_.get_nodes())
      cluster_.get_network().set_link_fault(first.get_index(), second.get_index(),
                                            {.drops_blobs = true});
  }
  expect_lasting_stall();
}

TEST_P(StatusTest, RunWhoseStatesCannotBeSyncedIsStalled) {
  start_run();
  for (SimulatedNode& node : cluster_.get_nodes()) node.get_faults().sync_failure_probability = 1;
  expect_lasting_stall();
}

}  // namespace
}  // namespace parareal::simulator
