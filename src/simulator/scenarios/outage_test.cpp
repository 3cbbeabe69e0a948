// Most nodes stop together, and return with their disks.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kNodeCount = 24;

ScenarioOptions make_options(double tolerance) {
  return {.node_count = kNodeCount,
          .problem = {.step_count = 4800, .slice_count = 48, .tolerance = tolerance}};
}

// The parameters are whether the nodes are paused rather than killed, and how many.
class OutageTest : public testing::TestWithParam<std::tuple<bool, int>> {
 protected:
  // Returns how many tasks start for the first `slice_count` slices.
  static int count_tasks_in_outage(Scenario& scenario, int slice_count) {
    const auto [is_pause, stopped_count] = GetParam();
    int task_count = 0;
    scenario.get_cluster().set_task_observer(
        [&](const TaskStart& start) { task_count += start.task.slice_index() < slice_count; });
    for (int index = 0; index < stopped_count; ++index) {
      SimulatedNode& node = scenario.get_node(index);
      is_pause ? node.pause() : node.crash(CrashKind::kProcess);
      scenario.get_loop().schedule(40s + index * 1s,
                                   [&] { is_pause ? node.resume() : node.start(); });
    }
    scenario.get_loop().run_for(2min);
    scenario.wait_until_complete();
    wait_for_recovery(scenario.get_cluster());
    scenario.get_cluster().set_task_observer({});
    EXPECT_EQ(scenario.get_violation(), "");
    return task_count;
  }
};

TEST_P(OutageTest, CompleteRunIsNotRecomputed) {
  Scenario scenario(make_options(1e-3));
  scenario.submit_job();
  const int slice_count = scenario.wait_until_complete().accepted_count();
  scenario.get_loop().run_for(30s);
  EXPECT_EQ(count_tasks_in_outage(scenario, slice_count), 0);
}

TEST_P(OutageTest, RunningRunIsNotReplayed) {
  for (const double tolerance : {0.0, 1e-3}) {
    Scenario scenario(make_options(tolerance));
    scenario.submit_job();
    scenario.wait_until_accepted(20);
    const int saved_count = scenario.get_status().accepted_count();
    // Progress spreads periodically, and a survivor takes over a slice that it believes unsaved.
    if (std::get<int>(GetParam()) < kNodeCount) scenario.get_loop().run_for(2s);
    EXPECT_EQ(count_tasks_in_outage(scenario, saved_count), 0) << "tolerance=" << tolerance;
  }
}

INSTANTIATE_TEST_SUITE_P(MostNodes, OutageTest,
                         testing::Combine(testing::Bool(), testing::Values(13, 18, kNodeCount)));

TEST(PowerLossTest, AllTornStatesAreFoundAtTheStart) {
  Scenario scenario(make_options(1e-3));
  scenario.submit_job();
  scenario.wait_until_accepted(8);
  auto& nodes = scenario.get_cluster().get_nodes();
  const auto count_torn_blobs = [&] {
    int count = 0;
    for (SimulatedNode& node : nodes) {
      for (const auto& [digest, blob] : node.get_disk().get_image().blobs) count += blob.is_corrupt;
    }
    return count;
  };
  for (SimulatedNode& node : nodes) node.crash(CrashKind::kPowerLoss);
  ASSERT_GT(count_torn_blobs(), 3);
  for (SimulatedNode& node : nodes) node.start();
  scenario.get_loop().run_for(100ms);
  EXPECT_EQ(count_torn_blobs(), 0);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(PowerLossTest, CallsToNodesThatStartLaterDoNotAwaitTheirTimeout) {
  Scenario scenario(make_options(1e-3));
  scenario.submit_job();
  scenario.wait_until_accepted(8);
  auto& nodes = scenario.get_cluster().get_nodes();
  for (SimulatedNode& node : nodes) node.crash(CrashKind::kPowerLoss);
  for (SimulatedNode& node : nodes) {
    node.start();
    scenario.get_loop().run_for(30ms);
  }
  const Instant start_time = scenario.get_loop().get_time();
  EXPECT_GE(scenario.get_status().accepted_count(), 8);
  EXPECT_LT(scenario.get_loop().get_time() - start_time, 1500ms);
}

// The parameters are the tolerance, whether solves are split, and the time between two nodes'
// starts.
using RestartTest = testing::TestWithParam<std::tuple<double, bool, Duration>>;

// Slices retire out of order, so a log may outlive those of both its neighbours.
TEST_P(RestartTest, RestoredSliceRecreatesNoRetiredSlice) {
  const auto [tolerance, is_split, start_interval] = GetParam();
  for (int accepted_count = 8; accepted_count < 32; accepted_count += 3) {
    Scenario scenario({.node_count = 12,
                       .problem = make_options(tolerance).problem,
                       .max_tile_count = is_split ? 64 : 0,
                       .seed = static_cast<uint64_t>(accepted_count)});
    scenario.submit_job();
    scenario.wait_until_accepted(accepted_count);
    auto& nodes = scenario.get_cluster().get_nodes();
    std::set<Digest> lost_digests;
    for (SimulatedNode& node : nodes) {
      for (const auto& [digest, blob] : node.get_disk().get_image().blobs)
        lost_digests.insert(digest);
      node.crash(CrashKind::kPowerLoss);
    }
    for (SimulatedNode& node : nodes) {
      for (const auto& [digest, blob] : node.get_disk().get_image().blobs) {
        if (!blob.is_corrupt) lost_digests.erase(digest);
      }
    }
    // The first unsaved slice may need an iterate of its predecessor that no disk had synced.
    // The predecessor may then repeat one visit: a coarse solve, a fine solve and a correction.
    bool is_iterate_lost = false;
    scenario.get_cluster().get_network().set_observer([&](const NetworkMessage& message) {
      const pb::Envelope envelope = parse_envelope(message);
      is_iterate_lost |= tolerance > 0 && envelope.slice_index() == accepted_count - 1 &&
                         envelope.blob_request().must_regenerate() &&
                         lost_digests.contains(envelope.blob_request().digest());
    });
    int repeated_count = 0;
    int predecessor_start_count = 0;
    std::set<std::string> predecessor_tasks;
    scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
      repeated_count += start.task.slice_index() < accepted_count - 1;
      if (start.task.slice_index() != accepted_count - 1) return;
      ++predecessor_start_count;
      predecessor_tasks.insert(start.task.SerializeAsString());
    });
    for (SimulatedNode& node : nodes) {
      node.start();
      scenario.get_loop().run_for(start_interval);
    }
    scenario.wait_until_complete();
    EXPECT_EQ(repeated_count, 0) << "accepted_count=" << accepted_count;
    EXPECT_LE(std::ssize(predecessor_tasks), is_iterate_lost ? 3 : 0)
        << "accepted_count=" << accepted_count;
    // One of them may start twice while the nodes return.
    EXPECT_LE(predecessor_start_count, is_iterate_lost ? 4 : 0)
        << "accepted_count=" << accepted_count;
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

// All nodes start within 30 s. After that, a node computes without knowing the progress.
INSTANTIATE_TEST_SUITE_P(AllNodes, RestartTest,
                         testing::Combine(testing::Values(0, 1e-3), testing::Bool(),
                                          testing::Values(30ms, 1s, 2500ms)));

// The node that stops first has an outdated record and outdated slice logs.
TEST(StaggeredOutageTest, RestartedNodesAwaitConfirmedProgress) {
  for (int first_index = 0; first_index < 5; ++first_index) {
    Scenario scenario({.problem = make_options(0).problem});
    SimulatedCluster& cluster = scenario.get_cluster();
    scenario.submit_job();
    scenario.wait_until_accepted(8);
    scenario.get_node(first_index).crash(CrashKind::kProcess);
    scenario.wait_until_accepted(24);
    int repeated_count = 0;
    cluster.set_task_observer(
        [&](const TaskStart& start) { repeated_count += start.task.slice_index() < 24; });
    for (SimulatedNode& node : cluster.get_nodes()) {
      if (node.is_running()) node.crash(CrashKind::kProcess);
    }
    cluster.get_network().set_filter(
        [](const NetworkMessage& message) { return !parse_envelope(message).has_record_sync(); });
    for (SimulatedNode& node : cluster.get_nodes()) node.start();
    scenario.get_loop().run_for(10s);
    cluster.get_network().set_filter({});
    scenario.wait_until_complete();
    EXPECT_EQ(repeated_count, 0) << "first_index=" << first_index;
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(LastingOutageTest, LostStatesAreRecomputedAfterTheWait) {
  Scenario scenario({.node_count = 7, .problem = {.step_count = 2400, .slice_count = 24}});
  scenario.submit_job();
  const pb::RunStatus status = scenario.wait_until_complete();
  scenario.get_loop().run_for(30s);
  for (int index = 3; index < 7; ++index) scenario.get_node(index).crash(CrashKind::kPowerLoss);
  const auto count_lost_outputs = [&] {
    return std::ranges::count_if(status.slices(), [&](const pb::SavedSlice& slice) {
      return std::ranges::none_of(scenario.get_cluster().get_nodes(), [&](SimulatedNode& node) {
        return node.is_running() &&
               node.get_disk().has_durable_blob(slice.certificate().output().digest());
      });
    });
  };
  scenario.get_loop().run_for(9min);
  EXPECT_GT(count_lost_outputs(), 0);
  scenario.get_loop().run_for(9min);
  EXPECT_EQ(count_lost_outputs(), 0);
}

}  // namespace
}  // namespace parareal::simulator
