// `update`, `hold`, `release` and `retry`. The cluster's checker compares every certificate, with
// its counted work and its means, to the in-process run.
#include <gmock/gmock.h>

#include "common/run_id.h"
#include "simulator/method_cases.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr int kSliceCount = 24;
constexpr double kDayS = 86400;

int count_tasks(SimulatedCluster& cluster) {
  int task_count = 0;
  for (SimulatedNode& node : cluster.get_nodes())
    task_count += node.get_processor().get_task_count();
  return task_count;
}

void restart_all_nodes(SimulatedCluster& cluster) {
  for (SimulatedNode& node : cluster.get_nodes()) node.crash(CrashKind::kPowerLoss);
  for (SimulatedNode& node : cluster.get_nodes()) node.start();
  cluster.wait_until_formed();
}

// The second parameter is whether solves are split.
class InterruptedRunTest : public testing::TestWithParam<std::tuple<MethodCase, bool>> {
 protected:
  void SetUp() override {
    cluster_.set_task_observer([this](const TaskStart& start) {
      // A node tests itself with slice 0.
      if (start.task.slice_index() > 0 && start.task.slice_index() < saved_count_)
        repeated_indexes_.insert(start.task.slice_index());
    });
    scenario_.submit_job();
    scenario_.wait_until_accepted(4);
  }

  void TearDown() override { EXPECT_EQ(scenario_.get_violation(), ""); }

  // Returns the ID of the retry.
  std::string cancel_and_retry(Duration pause) {
    const pb::RunStatus cancelled = cluster_.execute_request(make_cancel_request(run_id_)).run();
    EXPECT_EQ(cancelled.state(), pb::RUN_STATE_CANCELLED);
    scenario_.get_loop().run_for(pause);
    saved_count_ = scenario_.get_status().accepted_count();
    const pb::RunStatus retry = cluster_.execute_request(make_retry_request(run_id_)).run();
    EXPECT_EQ(retry.retry_source().reused_slice_count(), saved_count_);
    return retry.run_id();
  }

  void expect_complete(const std::string& run_id) {
    const pb::RunStatus status = cluster_.wait_for_outcome(run_id, 2000s).run();
    EXPECT_EQ(status.state(), pb::RUN_STATE_COMPLETE);
    EXPECT_EQ(status.slices_size(), kSliceCount);
  }

  Scenario scenario_{
      {.node_count = 4,
       .problem = make_problem_options(std::get<MethodCase>(GetParam()), kSliceCount),
       .max_tile_count = std::get<bool>(GetParam()) ? 4 : 0,
       .solve_duration = 8s}};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  const std::string& run_id_ = scenario_.get_run_id();
  int saved_count_ = 0;
  std::set<int> repeated_indexes_;
};

TEST_P(InterruptedRunTest, HoldFreesAllSlotsAndReleaseRepeatsNoSavedSlice) {
  ASSERT_TRUE(cluster_.execute_request(make_hold_request(scenario_.get_status(), true)).has_run());
  scenario_.get_loop().run_for(4s);
  EXPECT_EQ(count_tasks(cluster_), 0);
  saved_count_ = scenario_.get_status().accepted_count();
  restart_all_nodes(cluster_);
  scenario_.get_loop().run_for(100s);
  const pb::RunStatus held = scenario_.get_status();
  ASSERT_TRUE(held.control().is_held());
  EXPECT_EQ(held.accepted_count(), saved_count_);
  EXPECT_EQ(count_tasks(cluster_), 0);
  cluster_.execute_request(make_hold_request(held, false));
  expect_complete(run_id_);
  EXPECT_THAT(repeated_indexes_, IsEmpty());
}

TEST_P(InterruptedRunTest, RetryRepeatsNoSavedSliceAndOutlivesItsSource) {
  const std::string retry_id = cancel_and_retry(/*pause=*/100s);
  scenario_.get_loop().run_for(1s);
  cluster_.execute_request(make_delete_request(run_id_));
  expect_complete(retry_id);
  EXPECT_THAT(repeated_indexes_, IsEmpty());
  wait_for_recovery(cluster_, {}, /*timeout_scale=*/1);
  EXPECT_EQ(cluster_.execute_request(make_retry_request(run_id_)).run().run_id(), retry_id);
  wait_for_cleanup(cluster_);
}

TEST_P(InterruptedRunTest, RetryComputesTheSlicesOfASourceThatIsDeletedDuringTheImport) {
  cluster_.get_network().set_filter([this](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    return envelope.run_id() != run_id_ || !envelope.run_query().include_saved_slices() ||
           envelope.slice_index() < 2;
  });
  const std::string retry_id = cancel_and_retry(/*pause=*/0s);
  cluster_.execute_request(make_delete_request(run_id_));
  expect_complete(retry_id);
}

INSTANTIATE_TEST_SUITE_P(Methods, InterruptedRunTest,
                         testing::Combine(testing::ValuesIn(kMethodCases), testing::Bool()),
                         format_case);

TEST(RunControlTest, DelayedRequestDoesNotUndoALaterOne) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  // The release changes no value, since the hold has not arrived.
  const pb::ClientRequest delayed_hold = make_hold_request(scenario.get_status(), true);
  const pb::ClientRequest release = make_hold_request(scenario.get_status(), false);
  ASSERT_TRUE(cluster.execute_request(release).has_run());
  EXPECT_TRUE(has_error(cluster.execute_request(delayed_hold), ErrorCode::kConflict));
  EXPECT_EQ(cluster.execute_request(release).run().control().version(), 1);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RunControlTest, AcknowledgedRetentionIsNeverLostToTheEarlierOnesExpiry) {
  int kept_count = 0;
  int expired_count = 0;
  for (Duration delay = 4s; delay < 8s; delay += 100ms) {
    Scenario scenario({.node_count = 3, .solve_duration = 10ms});
    SimulatedCluster& cluster = scenario.get_cluster();
    scenario.submit_job();
    pb::RunControl change;
    change.set_retention_days(5 / kDayS);
    cluster.execute_request(make_update_request(scenario.get_run_id(), change));
    scenario.get_loop().run_for(delay);
    change.set_version(1);
    change.set_retention_days(kLongRetentionDays);
    const bool is_acknowledged =
        cluster.execute_request(make_update_request(scenario.get_run_id(), change)).has_run();
    scenario.get_loop().run_for(30s);
    EXPECT_EQ(cluster.execute_request(make_get_request(scenario.get_run_id())).has_run(),
              is_acknowledged);
    ++(is_acknowledged ? kept_count : expired_count);
    EXPECT_EQ(scenario.get_violation(), "");
  }
  EXPECT_GT(kept_count, 0);
  EXPECT_GT(expired_count, 0);
}

TEST(RunControlTest, UpdatedPriorityOvertakesAnEarlierRun) {
  for (const int max_tile_count : {0, 4}) {
    Scenario scenario({.node_count = 3,
                       .problem = make_problem_options({Method::kWindowed}, kSliceCount),
                       .max_tile_count = max_tile_count});
    SimulatedCluster& cluster = scenario.get_cluster();
    scenario.submit_job();
    pb::Job job = scenario.get_job();
    job.set_priority(pb::PRIORITY_LOW);
    const std::string run_id =
        cluster.execute_request(make_submit_request("later", job)).run().run_id();
    scenario.get_loop().run_for(4s);
    pb::RunControl change;
    change.set_priority(pb::PRIORITY_URGENT);
    cluster.execute_request(make_update_request(run_id, change));
    EXPECT_EQ(cluster.wait_for_outcome(run_id, 2000s).run().state(), pb::RUN_STATE_COMPLETE);
    EXPECT_LT(scenario.get_status().accepted_count(), kSliceCount / 2);
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(RunControlTest, RetryOfAThinnedRunRegeneratesNoReleasedState) {
  Scenario scenario(
      {.node_count = 3, .problem = make_problem_options({Method::kSequential}, kSliceCount)});
  SimulatedCluster& cluster = scenario.get_cluster();
  pb::Job job = scenario.get_job();
  job.set_keep_every_slices(5);
  cluster.execute_request(make_submit_request("thinned", job));
  const std::string run_id = compute_run_id("thinned");
  scenario.get_loop().run_for(30s);
  cluster.execute_request(make_cancel_request(run_id));
  scenario.get_loop().run_for(100s);
  const pb::RunStatus source = cluster.execute_request(make_get_request(run_id)).run();
  ASSERT_GT(source.thinned_slice_count(), 5);
  cluster.set_task_observer([&](const TaskStart& start) {
    const int slice_index = start.task.slice_index();
    EXPECT_TRUE(slice_index == 0 || slice_index >= source.accepted_count()) << slice_index;
  });
  const std::string retry_id = cluster.execute_request(make_retry_request(run_id)).run().run_id();
  EXPECT_EQ(cluster.wait_for_outcome(retry_id, 200s).run().state(), pb::RUN_STATE_COMPLETE);
  cluster.set_task_observer({});
  wait_for_recovery(cluster, {}, /*timeout_scale=*/1);
  wait_for_cleanup(cluster);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RunControlTest, ReleasedRunsWaitForTheLimitOfStartedRuns) {
  Scenario scenario({.node_count = 3, .solve_duration = 100s});
  SimulatedCluster& cluster = scenario.get_cluster();
  const auto get_queue = [&] {
    return cluster.execute_request(make_cluster_request()).cluster().queue();
  };
  const int started_limit = get_queue().started_limit();
  std::vector<pb::RunStatus> held_runs;
  for (int index = 0; index < started_limit + 10; ++index) {
    const pb::RunStatus run =
        cluster.execute_request(make_submit_request(std::to_string(index), scenario.get_job()))
            .run();
    scenario.get_loop().run_for(200ms);
    held_runs.push_back(cluster.execute_request(make_hold_request(run, true)).run());
  }
  for (const pb::RunStatus& run : held_runs) {
    cluster.execute_request(make_hold_request(run, false));
    scenario.get_loop().run_for(200ms);  // The limit is exact only while the catalogs agree.
  }
  scenario.get_loop().run_for(5s);
  const pb::ClientResponse list = cluster.execute_request(make_list_request());
  EXPECT_EQ(std::ranges::count_if(list.runs(), &pb::RunStatus::awaits_start), 10);
  EXPECT_EQ(get_queue().started_count(), started_limit);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RunControlTest, OnlyAFailedOrCancelledRunIsRetried) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  const pb::ClientRequest request = make_retry_request(scenario.get_run_id());
  EXPECT_TRUE(has_error(cluster.execute_request(request), ErrorCode::kConflict));
  scenario.wait_until_complete();
  EXPECT_TRUE(has_error(cluster.execute_request(request), ErrorCode::kConflict));
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
