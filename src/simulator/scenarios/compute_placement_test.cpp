// Work moves to compute nodes, and only storage nodes save it. The cluster's checker compares every
// certificate to the in-process run.
#include <gmock/gmock.h>

#include "protocol/slices/saved_blobs.h"
#include "simulator/fleet_scenario.h"
#include "simulator/method_cases.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr int kSliceCount = 32;
constexpr int kStorageNodeCount = FleetScenario::kStorageNodeCount;

void expect_storage_copies(FleetScenario& scenario, const pb::RunStatus& status) {
  for (const pb::SavedSlice& slice : status.slices()) {
    for (const BlobRole role : list_blob_roles(slice)) {
      const Digest& digest = get_blob(slice, role).digest();
      EXPECT_GE(get_copies(slice, role).size(), 2);
      for (const pb::NodeReference& copy : get_copies(slice, role)) {
        SimulatedNode& node = scenario.get_cluster().get_node(copy.name());
        EXPECT_EQ(node.get_config().role, pb::NODE_ROLE_STORAGE);
        EXPECT_TRUE(node.get_disk().has_durable_blob(digest));
      }
    }
  }
}

// The second parameter is whether solves are split.
class FleetMethodTest : public testing::TestWithParam<std::tuple<MethodCase, bool>> {
 protected:
  FleetScenario scenario_{
      {.problem = make_problem_options(std::get<MethodCase>(GetParam()), kSliceCount),
       .has_input = true,
       .max_tile_count = std::get<bool>(GetParam()) ? 8 : 0,
       .solve_duration = 8s}};
};

TEST_P(FleetMethodTest, RunResumesFromItsLastSavedSliceOnANewFleet) {
  scenario_.submit_job();
  const std::vector<SimulatedNode*> nodes = scenario_.add_compute_nodes(6);
  scenario_.wait_until_accepted(5);
  for (SimulatedNode* node : nodes) node->crash(CrashKind::kPowerLoss);
  scenario_.get_loop().run_for(3min);
  const pb::RunStatus saved = scenario_.get_status();
  ASSERT_EQ(saved.state(), pb::RUN_STATE_RUNNING);
  EXPECT_THAT(saved.stall_cause(), HasSubstr("waits for slots"));
  EXPECT_EQ(saved.degraded_slice_count(), 0);
  expect_storage_copies(scenario_, saved);

  scenario_.get_cluster().set_task_observer(
      [&](const TaskStart& start) { EXPECT_GE(start.task.slice_index(), saved.accepted_count()); });
  scenario_.add_compute_nodes(3, /*slot_count=*/4);
  expect_storage_copies(scenario_, scenario_.wait_until_complete());
}

TEST_P(FleetMethodTest, RunCompletesWhileNodesAreReplacedEveryFewSeconds) {
  std::vector<SimulatedNode*> nodes = scenario_.add_compute_nodes(8);
  scenario_.submit_job();
  for (size_t index = 0; index < 24 && scenario_.get_status().state() == pb::RUN_STATE_RUNNING;
       ++index) {
    scenario_.get_loop().run_for(5s);
    index % 2 == 0 ? nodes[index]->terminate() : nodes[index]->crash(CrashKind::kPowerLoss);
    nodes.push_back(scenario_.add_compute_nodes(1).front());
  }
  expect_storage_copies(scenario_, scenario_.wait_until_complete());
}

INSTANTIATE_TEST_SUITE_P(Methods, FleetMethodTest,
                         testing::Combine(testing::ValuesIn(kMethodCases), testing::Bool()),
                         format_case);

ScenarioOptions make_sequential_options(int slice_count, Duration solve_duration) {
  return {.problem = {.step_count = int64_t{100} * slice_count,
                      .slice_count = slice_count,
                      .tolerance = 0},
          .max_tile_count = 16,
          .solve_duration = solve_duration};
}

TEST(ComputePlacementTest, RunWaitsForHoursWithoutSlotsAndStartsWithinTenSecondsOfAJoin) {
  FleetScenario scenario(make_sequential_options(4, 8s));
  scenario.submit_job();
  scenario.get_loop().run_for(3h);
  EXPECT_EQ(scenario.get_status().state(), pb::RUN_STATE_RUNNING);
  EXPECT_THAT(scenario.get_status().stall_cause(), HasSubstr("waits for slots"));
  bool has_started = false;
  scenario.get_cluster().set_task_observer([&](const TaskStart&) { has_started = true; });
  scenario.add_compute_nodes(1);
  scenario.get_loop().run_for(10s);
  EXPECT_TRUE(has_started);
  EXPECT_EQ(scenario.get_status().stall_cause(), "");
  scenario.wait_until_complete();
}

// Returns the nodes that have owned a slice or led the run's gang since the fleet joined.
std::set<std::string> move_run_to_fleet(const ScenarioOptions& options) {
  FleetScenario scenario(options, /*storage_slot_count=*/1);
  scenario.submit_job();
  scenario.wait_until_accepted(3);
  scenario.add_compute_nodes(12);
  scenario.get_loop().run_for(30s);
  const int first_index = scenario.get_status().accepted_count() + 1;
  std::set<std::string> owner_names;
  while (scenario.get_status().accepted_count() < 60 && scenario.get_violation().empty()) {
    for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
      if (node.get_statistics().active_slice_count > 0) owner_names.insert(node.get_name());
    }
    if (options.max_tile_count > 0) {
      owner_names.insert(
          scenario.get_node(0).get_cost_snapshot().demands.at(scenario.get_run_id()).leader_name());
    }
    scenario.get_loop().run_for(1s);
  }
  EXPECT_THAT(owner_names, testing::Each(testing::Not(testing::AnyOf("n0", "n1", "n2"))));

  const pb::RunStatus status = scenario.wait_until_complete();
  for (int index = first_index; index < status.slices_size(); ++index) {
    int copy_count = 0;
    for (int node_index = 0; node_index < kStorageNodeCount; ++node_index) {
      copy_count += scenario.get_node(node_index)
                        .get_disk()
                        .has_durable_blob(status.slices(index).certificate().output().digest());
    }
    EXPECT_EQ(copy_count, 2) << "slice_index=" << index;
  }
  return owner_names;
}

TEST(ComputePlacementTest, SlicesAndTheLeaderLeaveTheStorageNodesOnceAFleetJoins) {
  ScenarioOptions options = make_sequential_options(64, 30s);
  // The first node that joins may lead the gang, and another one own the slices.
  EXPECT_LE(move_run_to_fleet(options).size(), 2);
  options.max_tile_count = 0;
  options.solve_duration = 5s;
  EXPECT_GE(move_run_to_fleet(options).size(), 10);
}

TEST(ComputePlacementTest, ChainRunsAheadOfUnreachableStorageUpToTheBacklogLimit) {
  FleetScenario scenario(make_sequential_options(320, 1s));
  scenario.add_compute_nodes(4);
  scenario.submit_job();
  scenario.wait_until_accepted(16);
  const int saved_count = scenario.get_status().accepted_count();
  int last_index = 0;
  scenario.get_cluster().set_task_observer(
      [&](const TaskStart& start) { last_index = std::max(last_index, start.task.slice_index()); });
  for (const int index : {0, 1}) scenario.get_node(index).crash(CrashKind::kProcess);
  scenario.get_loop().run_for(4min);
  EXPECT_NEAR(last_index, saved_count + 256, 16);
  for (const int index : {0, 1}) scenario.get_node(index).start();
  expect_storage_copies(scenario, scenario.wait_until_complete());
}

TEST(ComputePlacementTest, SaturatedStorageNodesGetEachStateTwice) {
  constexpr int kRunCount = 12;
  constexpr int kRunSliceCount = 24;
  FleetScenario scenario({});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.add_compute_nodes(24);
  cluster.wait_until_formed();
  cluster.get_network().set_conditions(
      {.blob_byte_duration_s = 1.0 / scenario.get_job().problem().state_size_bytes()});
  std::vector<std::string> run_ids;
  for (int index = 0; index < kRunCount; ++index) {
    const pb::Problem& problem =
        scenario.add_problem({.step_count = int64_t{kRunSliceCount} * (100 + index),
                              .slice_count = kRunSliceCount,
                              .tolerance = 0});
    const auto request = make_submit_request(std::to_string(index), make_job(problem, 1s));
    run_ids.push_back(cluster.execute_request(request).run().run_id());
  }
  std::multiset<Digest> digests;
  for (const std::string& run_id : run_ids) {
    const pb::RunStatus status = cluster.wait_for_outcome(run_id, 1h).run();
    for (const pb::SavedSlice& slice : status.slices())
      digests.insert(slice.certificate().output().digest());
  }
  ASSERT_EQ(digests.size(), kRunCount * kRunSliceCount);
  for (const Digest& digest : digests) {
    size_t copy_count = 0;
    for (int index = 0; index < kStorageNodeCount; ++index)
      copy_count += scenario.get_node(index).get_disk().is_pinned(digest);
    // A few slices of different runs end at the same step.
    EXPECT_LE(copy_count, 2 * digests.count(digest));
  }
}

TEST(ComputePlacementTest, ComputeNodeRecomputesALostOutputOfACompleteRun) {
  FleetScenario scenario(make_sequential_options(4, 2s));
  SimulatedNode& first_node = *scenario.add_compute_nodes(1).front();
  scenario.submit_job();
  const Digest digest = scenario.wait_until_complete().slices(3).certificate().output().digest();
  first_node.crash(CrashKind::kPowerLoss);
  scenario.get_loop().run_for(3min);
  scenario.add_compute_nodes(2);
  scenario.get_loop().run_for(10s);
  for (int index = 0; index < kStorageNodeCount; ++index) {
    SimulatedNode& node = scenario.get_node(index);
    if (node.get_disk().find_blob(digest)) node.get_disk().corrupt_blob(digest);
    node.scrub_blobs();
  }
  scenario.get_loop().run_for(2min);
  expect_storage_copies(scenario, scenario.get_status());
}

}  // namespace
}  // namespace parareal::simulator
