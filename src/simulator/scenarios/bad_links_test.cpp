// A node whose links are mostly bad is excluded, and nothing else is blamed.
#include <gtest/gtest.h>

#include "common/run_id.h"
#include "simulator/lasting_faults.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;
using Names = std::set<std::string>;

constexpr char kRequestId[] = "scenario";

struct Blame {
  Names excluded_names;
  Names relaying_names;
};

// In the view of any node that answers.
Blame get_blame(Scenario& scenario) {
  Blame blame;
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    if (!node.is_ready()) continue;
    const auto response = scenario.get_cluster().execute_request(node, make_cluster_request());
    for (const pb::MemberStatus& member : response.cluster().members()) {
      if (member.has_bad_links()) blame.excluded_names.insert(member.name());
      if (!member.unreachable_names().empty()) blame.relaying_names.insert(member.name());
    }
  }
  return blame;
}

void expect_no_blame(Scenario& scenario, Duration duration) {
  for (const Instant end = scenario.get_loop().get_time() + duration;
       scenario.get_loop().get_time() < end; scenario.get_loop().run_for(1s)) {
    const Blame blame = get_blame(scenario);
    ASSERT_EQ(blame.excluded_names, Names());
    ASSERT_EQ(blame.relaying_names, Names());
    ASSERT_EQ(scenario.get_violation(), "");
  }
}

ScenarioOptions make_options(bool has_gang, int node_count = 8) {
  return {.node_count = node_count,
          .problem = {.step_count = 6400, .slice_count = 64, .tolerance = has_gang ? 0 : 1e-3},
          .has_input = true,
          .max_tile_count = has_gang ? 64 : 0,
          .solve_duration = has_gang ? 30s : 8s};
}

double measure_run_s(bool has_gang, const std::function<void(Scenario&)>& inject_fault) {
  Scenario scenario(make_options(has_gang));
  scenario.submit_job();
  scenario.wait_until_accepted(4);
  inject_fault(scenario);
  const pb::RunStatus status = scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
  return 1e-3 * static_cast<double>(status.finished_at_ms() - status.submitted_at_ms());
}

using NodeLinkDefectTest = testing::TestWithParam<std::tuple<NodeLinkDefect, bool>>;

// One of the nodes leads the gang, and one is the record's first holder.
TEST_P(NodeLinkDefectTest, RunTakesAtMostAMinuteLongerThanWithoutTheNode) {
  const auto [defect, has_gang] = GetParam();
  for (int index = 0; index < make_options(has_gang).node_count; ++index) {
    const double lost_s = measure_run_s(has_gang, [&](Scenario& scenario) {
      scenario.get_node(index).crash(CrashKind::kPowerLoss);
    });
    const double defective_s = measure_run_s(has_gang, [&](Scenario& scenario) {
      break_node_links(scenario.get_cluster(), index, defect, /*reachable_index=*/index ^ 1);
    });
    EXPECT_LT(defective_s, lost_s + 60) << "node_index=" << index;
  }
}

INSTANTIATE_TEST_SUITE_P(AllDefects, NodeLinkDefectTest,
                         testing::Combine(testing::ValuesIn(kNodeLinkDefects), testing::Bool()));

TEST(BadLinksTest, RunsCompleteIfTheirFirstHolderSharesNoRelayWithTheComputeNodes) {
  constexpr int kStorageNodeCount = 4;
  constexpr int kRunCount = 16;
  Scenario scenario({.node_count = kStorageNodeCount,
                     .problem = {.step_count = 40, .slice_count = 4, .tolerance = 0},
                     .solve_duration = 200ms,
                     .solve_slot_count = 2});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (int count = 0; count < 2; ++count)
    cluster.add_node({.solve_slot_count = 2, .role = pb::NODE_ROLE_COMPUTE});
  scenario.get_loop().run_for(10s);
  break_link(cluster, 0, 1, LinkDefect::kBroken);
  for (const int compute_index : {kStorageNodeCount, kStorageNodeCount + 1}) {
    for (int index = 1; index < kStorageNodeCount; ++index)
      break_link(cluster, compute_index, index, LinkDefect::kBroken);
  }
  for (int index = 0; index < kRunCount; ++index) {
    cluster.execute_request(scenario.get_node(2),
                            make_submit_request(std::to_string(index), scenario.get_job()));
  }
  scenario.get_loop().run_for(3min);
  for (int index = 0; index < kRunCount; ++index) {
    const pb::ClientRequest request = make_get_request(compute_run_id(std::to_string(index)));
    EXPECT_EQ(cluster.execute_request(scenario.get_node(2), request).run().state(),
              pb::RUN_STATE_COMPLETE)
        << "index=" << index;
  }
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(BadLinksTest, NodeIsExcludedUntilItsLinksAreRepaired) {
  for (const int node_count : {3, 24}) {
    Scenario scenario({.node_count = node_count});
    break_node_links(scenario.get_cluster(), 1, NodeLinkDefect::kLowBandwidth);
    scenario.get_loop().run_for(40s);
    EXPECT_EQ(get_blame(scenario).excluded_names, Names{"n1"});
    scenario.get_cluster().get_network().clear_link_faults();
    scenario.get_loop().run_for(30s);
    expect_no_blame(scenario, 10s);
  }
}

TEST(BadLinksTest, FewBadLinksAreRelayedAndExcludeNoNode) {
  const double healthy_s = measure_run_s(/*has_gang=*/false, [](Scenario&) {});
  for (const LinkDefect defect : kLinkDefects) {
    const double defective_s = measure_run_s(/*has_gang=*/false, [&](Scenario& scenario) {
      for (int index = 0; index < 8; ++index)
        break_link(scenario.get_cluster(), index, (index + 1) % 8, defect);
      scenario.get_loop().run_for(1min);
      const Blame blame = get_blame(scenario);
      EXPECT_EQ(blame.excluded_names, Names());
      EXPECT_NE(blame.relaying_names, Names());
    });
    EXPECT_LT(defective_s, healthy_s + 60);
  }
}

void slow_all_links(Scenario& scenario) {
  SimulatedCluster& cluster = scenario.get_cluster();
  for (int first = 0; first < std::ssize(cluster.get_nodes()); ++first) {
    for (int second = 0; second < std::ssize(cluster.get_nodes()); ++second)
      cluster.get_network().set_link_fault(first, second, {.blob_delay = 3s});
  }
}

void exclude_last_node(Scenario& scenario) {
  SimulatedCluster& cluster = scenario.get_cluster();
  const int last_index = static_cast<int>(cluster.get_nodes().size()) - 1;
  for (int index = 0; index < last_index; ++index) {
    cluster.get_network().set_link_fault(index, last_index, {.blob_delay = 3s});
    cluster.get_network().set_link_fault(last_index, index, {.blob_delay = 3s});
  }
  scenario.get_loop().run_for(2min);
  EXPECT_EQ(get_blame(scenario).excluded_names.size(), 1);
}

TEST(BadLinksTest, NodeWithBadLinksGetsTheCopiesForWhichTheOthersLackSpace) {
  constexpr int kValueCount = 1 << 16;
  Scenario scenario(
      {.node_count = 3,
       .problem = {.step_count = 20,
                   .slice_count = 2,
                   .tolerance = 0,
                   .model_parameters = {make_number_parameter("value_count", kValueCount)}}});
  scenario.get_node(0).get_disk().set_capacity_bytes(kValueCount * sizeof(double) * 3 / 4);
  exclude_last_node(scenario);
  scenario.submit_job();
  const pb::ClientResponse outcome =
      scenario.get_cluster().wait_for_outcome(compute_run_id(kRequestId), 10min);
  EXPECT_EQ(outcome.run().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(BadLinksTest, SliceWhoseWorkersDieMovesToANodeWithBadLinks) {
  Scenario scenario({.node_count = 3,
                     .problem = {.step_count = 20, .slice_count = 2, .tolerance = 0},
                     .solve_slot_count = 0});
  for (int index = 0; index < 2; ++index)
    scenario.get_cluster().add_node({.solve_slot_count = 1, .role = pb::NODE_ROLE_COMPUTE});
  exclude_last_node(scenario);
  scenario.get_node(3).set_worker_defect(WorkerDefect::kDies);
  scenario.submit_job();
  const pb::ClientResponse outcome =
      scenario.get_cluster().wait_for_outcome(compute_run_id(kRequestId), 5min);
  EXPECT_EQ(outcome.run().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(BadLinksTest, FleetWithBadLinksStartsTheQueuedRuns) {
  constexpr int kStorageNodeCount = 3;
  Scenario scenario({.node_count = kStorageNodeCount,
                     .problem = {.step_count = 20, .slice_count = 2, .tolerance = 0},
                     .solve_slot_count = 0,
                     .max_started_run_count = 1});
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.add_node({.solve_slot_count = 2, .role = pb::NODE_ROLE_COMPUTE});
  exclude_last_node(scenario);
  std::string run_id;
  for (const std::string request_id : {"started", "queued"})
    run_id =
        cluster.execute_request(make_submit_request(request_id, scenario.get_job())).run().run_id();
  EXPECT_EQ(cluster.wait_for_outcome(run_id, 10min).run().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(BadLinksTest, UniformlySlowNetworkExcludesNoNode) {
  Scenario scenario(make_options(/*has_gang=*/false));
  slow_all_links(scenario);
  scenario.submit_job();
  scenario.get_loop().run_for(40s);
  expect_no_blame(scenario, 5min);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

// A blob takes 1.5 s in each direction, which fails every bulk probe.
void exclude_slow_node(Scenario& scenario, int node_index) {
  SimulatedCluster& cluster = scenario.get_cluster();
  for (int index = 0; index < std::ssize(cluster.get_nodes()); ++index) {
    cluster.get_network().set_link_fault(index, node_index, {.blob_delay = 1500ms});
    cluster.get_network().set_link_fault(node_index, index, {.blob_delay = 1500ms});
  }
  scenario.get_loop().run_for(40s);
  EXPECT_EQ(get_blame(scenario).excluded_names, Names{scenario.get_node(node_index).get_name()});
}

TEST(BadLinksTest, ExcludedNodeAcceptsAJobWithAnInput) {
  Scenario scenario({.has_input = true});
  exclude_slow_node(scenario, 1);
  const pb::ClientResponse response = scenario.get_cluster().execute_request(
      scenario.get_node(1), make_submit_request(kRequestId, scenario.get_job()));
  ASSERT_EQ(response.error_message(), "");
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(BadLinksTest, ExcludedNodeSolvesAJobThatFitsNoOtherNode) {
  Scenario scenario({.problem = {.slots_per_solve = 4}, .solve_duration = 20s});
  const int node_index = scenario.get_cluster().add_node({.solve_slot_count = 4}).get_index();
  scenario.get_cluster().wait_until_formed();
  scenario.submit_job();
  exclude_slow_node(scenario, node_index);
  ASSERT_EQ(scenario.get_status().state(), pb::RUN_STATE_RUNNING);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

// After the first node's report, the others have only one link to a node without a report.
TEST(BadLinksTest, UniformlySlowNetworkOfThreeNodesExcludesNone) {
  Scenario scenario({.node_count = 3});
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    node.crash(CrashKind::kProcess);  // The restarts desynchronize the probes.
    node.start();
    scenario.get_loop().run_for(6s);
  }
  slow_all_links(scenario);
  scenario.get_loop().run_for(40s);
  expect_no_blame(scenario, 1min);
}

TEST(BadLinksTest, PartitionBlamesNothing) {
  Scenario scenario(make_options(/*has_gang=*/false, /*node_count=*/24));
  scenario.submit_job();
  scenario.wait_until_accepted(2);
  separate_nodes(scenario.get_cluster(), 5);
  expect_no_blame(scenario, 40s);
  scenario.get_cluster().get_network().unblock_all();
  expect_no_blame(scenario, 40s);
}

// With 20 nodes, some of the peers are not neighbours of the isolated one.
TEST(BadLinksTest, PartitionHealsThroughAnySingleLink) {
  constexpr int kNodeCount = 20;
  Scenario scenario({.node_count = kNodeCount});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (int peer_index = 1; peer_index < kNodeCount; ++peer_index) {
    isolate_node(cluster, 0);
    cluster.wait_until_clear(
        [&] {
          return scenario.get_node(0).get_statistics().live_member_count > 1 ? "n0 has a live peer"
                                                                             : "";
        },
        2min);
    cluster.get_network().clear_link_faults();
    break_node_links(cluster, 0, NodeLinkDefect::kOnePeer, peer_index);
    cluster.get_network().unblock_all();
    cluster.wait_until_formed();
    ASSERT_EQ(scenario.get_violation(), "") << "peer_index=" << peer_index;
  }
}

// Each node keeps live neighbours, so none searches for peers as an isolated one does.
TEST(BadLinksTest, PartitionOfTwoHalvesHealsThroughAnySingleLink) {
  constexpr int kSideCount = 10;
  for (int peer_index = kSideCount; peer_index < 2 * kSideCount; ++peer_index) {
    Scenario scenario({.node_count = 2 * kSideCount});
    SimulatedCluster& cluster = scenario.get_cluster();
    const auto count_live_members = [&] {
      return scenario.get_node(kSideCount - 1).get_statistics().live_member_count;
    };
    separate_nodes(cluster, kSideCount);
    scenario.get_loop().run_for(40s);
    ASSERT_EQ(count_live_members(), kSideCount);
    cluster.get_network().unblock_direction(kSideCount - 1, peer_index);
    cluster.get_network().unblock_direction(peer_index, kSideCount - 1);
    cluster.wait_until_clear(
        [&] { return count_live_members() > kSideCount ? "" : "the partition lasts"; }, 1min);
    ASSERT_EQ(scenario.get_violation(), "") << "peer_index=" << peer_index;
  }
}

TEST(BadLinksTest, KilledAndPausedNodesLeaveNoBlame) {
  for (const Duration outage : {3s, 5s, 40s}) {
    Scenario scenario(make_options(/*has_gang=*/false));
    scenario.submit_job();
    scenario.wait_until_accepted(2);
    for (int index = 0; index < 8; index += 2) {
      scenario.get_node(index).crash(CrashKind::kProcess);
      scenario.get_node(index + 1).pause();
      expect_no_blame(scenario, outage);
      scenario.get_node(index).start();
      scenario.get_node(index + 1).resume();
      expect_no_blame(scenario, 15s);
    }
  }
}

TEST(BadLinksRosterTest, RestartedNodeLearnsTheRosterFromLateReplies) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_node(2).crash(CrashKind::kPowerLoss);
  SimulatedNode& new_node = cluster.add_node();
  scenario.get_loop().run_for(30s);
  new_node.crash(CrashKind::kPowerLoss);
  for (const int index : {0, 1}) break_link(cluster, index, 2, LinkDefect::kHighLatency);
  scenario.get_loop().run_for(30s);
  scenario.get_node(2).start();
  scenario.get_loop().run_for(60s);
  const pb::ClientResponse response =
      cluster.execute_request(scenario.get_node(2), make_cluster_request());
  EXPECT_EQ(response.cluster().members_size(), 4);
}

}  // namespace
}  // namespace parareal::simulator
