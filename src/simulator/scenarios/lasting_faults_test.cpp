#include "simulator/lasting_faults.h"

#include <gtest/gtest.h>

#include "common/run_id.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

ScenarioOptions make_long_run_options() {
  return {.node_count = 6, .problem = {.step_count = 4800, .slice_count = 48}, .has_input = true};
}

double measure_run_s(Scenario& scenario) {
  scenario.submit_job();
  const pb::RunStatus status = scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
  return 1e-3 * static_cast<double>(status.finished_at_ms() - status.submitted_at_ms());
}

double measure_healthy_run_s() {
  Scenario scenario(make_long_run_options());
  return measure_run_s(scenario);
}

pb::MemberStatus get_member_status(Scenario& scenario, int node_index) {
  return scenario.get_cluster()
      .execute_request(make_cluster_request())
      .cluster()
      .members(node_index);
}

using LinkDefectTest = testing::TestWithParam<LinkDefect>;

// The chain enters and leaves n1 on different links, so it needs a defective one in every cycle.
TEST_P(LinkDefectTest, RunPaysOnlyForTheDetection) {
  Scenario scenario(make_long_run_options());
  for (int index = 2; index < 6; ++index) {
    break_link(scenario.get_cluster(), 1, index, GetParam());
    if (GetParam() == LinkDefect::kNoBlobs)
      break_link(scenario.get_cluster(), index, 1, GetParam());
  }
  EXPECT_LT(measure_run_s(scenario), measure_healthy_run_s() + 60);
  EXPECT_TRUE(get_member_status(scenario, 1).has_bad_links());
  wait_for_recovery(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

// Two defective links of five do not exclude n1. Some of these pairs include a link of the chain.
TEST_P(LinkDefectTest, RelayedRunPaysOnlyForTheDetection) {
  const double healthy_s = measure_healthy_run_s();
  int relayed_link_count = 0;
  for (const auto& peer_indexes : {std::array{0, 2}, std::array{3, 4}, std::array{5, 0}}) {
    Scenario scenario(make_long_run_options());
    for (const int index : peer_indexes) {
      break_link(scenario.get_cluster(), 1, index, GetParam());
      if (GetParam() == LinkDefect::kNoBlobs)
        break_link(scenario.get_cluster(), index, 1, GetParam());
    }
    EXPECT_LT(measure_run_s(scenario), healthy_s + 60);
    relayed_link_count += get_member_status(scenario, 1).unreachable_names_size();
    EXPECT_FALSE(get_member_status(scenario, 1).has_bad_links());
    wait_for_recovery(scenario.get_cluster());
    EXPECT_EQ(scenario.get_violation(), "");
  }
  EXPECT_GT(relayed_link_count, 0);
}

INSTANTIATE_TEST_SUITE_P(AllDefects, LinkDefectTest, testing::ValuesIn(kLinkDefects));

TEST(RelayTest, RepairedLinkIsUsedAgain) {
  Scenario scenario;
  break_link(scenario.get_cluster(), 1, 2, LinkDefect::kOneWay);
  scenario.get_loop().run_for(10s);
  ASSERT_EQ(get_member_status(scenario, 1).unreachable_names_size(), 1);
  EXPECT_EQ(get_member_status(scenario, 1).unreachable_names(0), "n2");
  scenario.get_cluster().get_network().set_link_fault(1, 2, {});
  scenario.get_loop().run_for(10s);
  for (const int index : {1, 2})
    EXPECT_EQ(get_member_status(scenario, index).unreachable_names_size(), 0);
}

// The order of the heartbeats decides from which node n0 pulls, so every peer is tried.
TEST(RelayTest, MissedRefutationArrivesDespiteAOneWayLink) {
  for (int peer_index = 1; peer_index < 5; ++peer_index) {
    Scenario scenario;
    SimulatedCluster& cluster = scenario.get_cluster();
    break_link(cluster, 0, peer_index, LinkDefect::kOneWay);
    isolate_node(cluster, 0);
    scenario.get_loop().run_for(20s);
    cluster.get_network().unblock_all();
    cluster.get_network().set_filter([](const NetworkMessage& message) {
      const pb::Envelope envelope = parse_envelope(message);
      return message.destination_index != 0 || !envelope.has_rumors() || envelope.is_reply();
    });
    scenario.get_loop().run_for(30s);
    const pb::ClientResponse response =
        cluster.execute_request(scenario.get_node(0), make_cluster_request());
    EXPECT_TRUE(response.cluster().members(peer_index).is_alive()) << "peer_index=" << peer_index;
  }
}

TEST(RelayTest, RefutedSuspicionIsRepeatedOnlyAfterAWholeTimeout) {
  Scenario scenario;
  std::set<uint64_t> incarnations;
  scenario.get_cluster().get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    for (const pb::Member& member : envelope.rumors().members()) {
      if (member.name() == "n1") incarnations.insert(member.process().incarnation());
    }
    return !envelope.has_heartbeat() || message.source_index != 1 || message.destination_index != 0;
  });
  scenario.get_loop().run_for(35s);
  EXPECT_GT(incarnations.size(), 2);
  EXPECT_LE(incarnations.size(), 11);
}

TEST(RelayTest, UniformlySlowNetworkRelaysAlmostNothing) {
  const auto count_transfers = [](double transfer_s) {
    Scenario scenario(make_long_run_options());
    SimulatedNetwork& network = scenario.get_cluster().get_network();
    scenario.submit_job();
    network.set_conditions(
        {.blob_byte_duration_s = transfer_s / scenario.get_job().problem().state_size_bytes()});
    scenario.wait_until_complete();
    EXPECT_EQ(scenario.get_violation(), "");
    return network.get_statistics().blob_count;
  };
  EXPECT_LT(count_transfers(5), 1.25 * count_transfers(0.5));
}

using WorkerDefectTest = testing::TestWithParam<WorkerDefect>;

TEST_P(WorkerDefectTest, RunCompletesOnTheOtherNodes) {
  Scenario scenario(make_long_run_options());
  scenario.get_node(1).set_worker_defect(GetParam());
  EXPECT_LT(measure_run_s(scenario), measure_healthy_run_s() + 90);
  wait_for_cleanup(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(AllDefects, WorkerDefectTest, testing::ValuesIn(kWorkerDefects));

TEST(FaultyNodeTest, NodeIsShownAndIsTriedAgain) {
  ScenarioOptions options = make_long_run_options();
  options.problem.tolerance = 0;
  options.solve_duration = 10s;
  Scenario scenario(options);
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_node(1).set_worker_defect(WorkerDefect::kDies);
  scenario.submit_job();
  const auto has_fault = [&] { return get_member_status(scenario, 1).model_faults_size() > 0; };
  cluster.wait_until_clear([&] { return has_fault() ? "" : "n1 shows no fault"; }, 5min);
  scenario.get_node(1).set_worker_defect(WorkerDefect::kNone);
  const auto get_work_s = [&] {
    return scenario.get_node(1).get_processor().get_completed_work_s();
  };
  const double earlier_work_s = get_work_s();
  scenario.get_loop().run_for(50s);
  EXPECT_EQ(get_work_s(), earlier_work_s);
  scenario.wait_until_complete();
  EXPECT_FALSE(has_fault());
  EXPECT_GT(get_work_s(), earlier_work_s);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(FaultyNodeTest, IsolatedNodeDoesNotFailTheRun) {
  Scenario scenario({.node_count = 3, .solve_duration = 10s});
  scenario.submit_job();
  scenario.wait_until_accepted(1);
  scenario.get_node(1).set_worker_defect(WorkerDefect::kDies);
  isolate_node(scenario.get_cluster(), 1);
  scenario.get_loop().run_for(3min);
  scenario.get_cluster().get_network().unblock_all();
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(FaultyNodeTest, IsolatedMinorityDoesNotFailTheRun) {
  for (const Duration partition_duration : {3min, 15min}) {
    Scenario scenario({.problem = {.step_count = 12800, .slice_count = 128, .tolerance = 0},
                       .solve_duration = 10s});
    scenario.submit_job();
    scenario.wait_until_accepted(1);
    for (const int index : {0, 1}) scenario.get_node(index).set_worker_defect(WorkerDefect::kDies);
    separate_nodes(scenario.get_cluster(), 2);
    scenario.get_loop().run_for(partition_duration);
    scenario.get_cluster().get_network().unblock_all();
    scenario.get_loop().run_for(20min);
    scenario.wait_until_complete();
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

// No third node can hedge the solve, and the thief's fault precedes the stall, so the slice stays.
TEST(FaultyNodeTest, HungThiefLosesItsSolve) {
  Scenario scenario({.node_count = 2,
                     .problem = {.step_count = 200, .slice_count = 2, .tolerance = 0},
                     .solve_duration = 200ms});
  SimulatedCluster& cluster = scenario.get_cluster();
  bool has_thief = false;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::SolveGrant grant = parse_envelope(message).solve_grant();
    if (grant.task().slice_index() == 1 && !grant.is_hedge() && !std::exchange(has_thief, true)) {
      scenario.get_node(message.destination_index).set_worker_defect(WorkerDefect::kHangs);
    }
    return true;
  });
  // Both runs of some pair have the same owner, so the idle node steals one solve.
  for (int index = 0; index < 40 && !has_thief; ++index) {
    cluster.execute_request(make_submit_request(std::to_string(index), scenario.get_job()));
    if (index % 2 == 1) scenario.get_loop().run_for(2s);
  }
  wait_for_recovery(cluster);
  EXPECT_TRUE(has_thief);
  EXPECT_EQ(scenario.get_violation(), "");
}

int find_frontier_node_index(Scenario& scenario) {
  pb::ClientRequest request = make_get_request(scenario.get_run_id());
  request.mutable_get_run()->set_include_activity(true);
  SimulatedCluster& cluster = scenario.get_cluster();
  return cluster.get_node(cluster.execute_request(request).run().activity().at(0).node_name())
      .get_index();
}

void set_worker_defects(Scenario& scenario, WorkerDefect defect) {
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) node.set_worker_defect(defect);
}

// Of two nodes, `healthy_index` recovers and the other one hangs.
void expect_completion_without_a_stall(Scenario& scenario, int healthy_index) {
  set_worker_defects(scenario, WorkerDefect::kHangs);
  scenario.get_node(healthy_index).set_worker_defect(WorkerDefect::kNone);
  scenario.get_loop().run_for(4min);
  EXPECT_EQ(scenario.get_status().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(FaultyNodeTest, HedgeReturnsToANodeThatDeclinedTheSliceIfNoOtherIsLeft) {
  Scenario scenario(
      {.node_count = 2, .problem = {.step_count = 100, .slice_count = 1, .tolerance = 0}});
  set_worker_defects(scenario, WorkerDefect::kCannotStart);
  scenario.submit_job();
  scenario.get_loop().run_for(500ms);
  const int owner_index = find_frontier_node_index(scenario);
  scenario.get_node(1 - owner_index).set_worker_defect(WorkerDefect::kHangs);
  scenario.get_loop().run_for(20s);
  ASSERT_NE(find_frontier_node_index(scenario), owner_index);
  expect_completion_without_a_stall(scenario, owner_index);
}

TEST(FaultyNodeTest, QueuedArithmeticStartsOnItsOwnerAlthoughItsHedgeHangs) {
  Scenario scenario(
      {.node_count = 2, .problem = {.step_count = 100, .slice_count = 1, .tolerance = 0}});
  SimulatedCluster& cluster = scenario.get_cluster();
  set_worker_defects(scenario, WorkerDefect::kHangs);
  // Its first task and that one's hedge take both nodes' workers for arithmetic.
  cluster.execute_request(make_submit_request("hung", scenario.get_job()));
  scenario.get_loop().run_for(70s);
  scenario.submit_job();
  scenario.get_loop().run_for(70s);
  ASSERT_EQ(scenario.sum_statistic(&NodeStatistics::hedged_task_total), 2);
  const int owner_index = find_frontier_node_index(scenario);
  cluster.retry_request(make_cancel_request(compute_run_id("hung")), [](const auto&) {});
  expect_completion_without_a_stall(scenario, owner_index);
}

TEST(FaultyNodeTest, GangFinishesItsTasksWhileItsGrantKeepsChanging) {
  Scenario scenario({.node_count = 4,
                     .problem = {.step_count = 800, .slice_count = 8, .tolerance = 0},
                     .max_tile_count = 64,
                     .solve_duration = 80s});
  scenario.submit_job();
  scenario.get_loop().run_for(5s);
  // The first slice's owner leads the gang.
  const std::string name = scenario.get_node(find_frontier_node_index(scenario) ^ 1).get_name();
  for (int index = 0; index < 300; ++index) {
    scenario.get_cluster().execute_request(
        make_mode_request(name, index % 2 == 0 ? pb::NODE_MODE_DRAINING : pb::NODE_MODE_ACTIVE));
    scenario.get_loop().run_for(500ms);
  }
  EXPECT_GE(scenario.get_status().accepted_count(), 4);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(FaultyNodeTest, OscillatingGrantRecruitsAtMostOncePerTick) {
  Scenario scenario({.node_count = 2, .problem = {.tolerance = 0}, .max_tile_count = 64});
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.set_model_costs(scenario.get_job().name(), {.create_duration = 20s});
  scenario.submit_job();
  scenario.get_loop().run_for(25s);  // The members are starting, so they are released at once.
  SimulatedNode& leader = scenario.get_node(find_frontier_node_index(scenario));
  const std::string name = scenario.get_node(1 - leader.get_index()).get_name();
  int recruit_count = 0;
  pb::Envelope notice;
  cluster.get_network().set_observer([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    recruit_count += envelope.has_recruit_request();
    notice.set_protocol_version(envelope.protocol_version());
    notice.set_cluster_id(envelope.cluster_id());
  });
  scenario.get_loop().run_for(1s);
  notice.mutable_slot_demands()->set_is_release_notice(true);
  for (int index = 0; index < 200; ++index) {
    const pb::NodeMode mode = index % 2 == 0 ? pb::NODE_MODE_DRAINING : pb::NODE_MODE_ACTIVE;
    cluster.send_request(leader, make_mode_request(name, mode),
                         [](const auto& response) { EXPECT_EQ(response.error_message(), ""); });
    // A release notice makes the leader read its grant again.
    leader.receive_message(notice.SerializeAsString());
    scenario.get_loop().run_for(10ms);
  }
  EXPECT_GT(recruit_count, 0);
  EXPECT_LE(recruit_count, 10);
}

// No run has timed a solve, so each hung task costs the stall timeout of 8 minutes.
TEST(FaultyNodeTest, HungNodeDoesNotStealTheSolveOfASliceThatItDeclined) {
  Scenario scenario(
      {.node_count = 2, .problem = {.step_count = 100, .slice_count = 1, .tolerance = 0}});
  SimulatedCluster& cluster = scenario.get_cluster();
  std::vector<int> solving_indexes;
  cluster.set_task_observer([&](const TaskStart& start) {
    const bool is_tested_solve =
        start.run_id == scenario.get_run_id() && start.task.kind() == pb::TASK_KIND_FINE;
    if (is_tested_solve) solving_indexes.push_back(start.node_index);
    const bool must_hang = is_tested_solve && start.node_index == solving_indexes[0];
    scenario.get_node(start.node_index)
        .set_worker_defect(must_hang ? WorkerDefect::kHangs : WorkerDefect::kNone);
  });
  scenario.submit_job();
  scenario.get_loop().run_for(14min);
  // The slice's next owner is busy, and offers the solve.
  pb::Job job = make_job(scenario.get_job().problem(), /*solve_duration=*/3min);
  job.set_priority(pb::PRIORITY_URGENT);
  cluster.execute_request(make_submit_request("second", job));
  scenario.wait_until_complete();
  EXPECT_EQ(solving_indexes, (std::vector{solving_indexes.at(0), 1 - solving_indexes.at(0)}));
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(StallTest, StatusNamesTheCauseUntilTheRunAdvances) {
  Scenario scenario(make_long_run_options());
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  scenario.wait_until_accepted(2);
  EXPECT_EQ(scenario.get_status().stall_cause(), "");
  for (SimulatedNode& node : cluster.get_nodes()) node.set_worker_defect(WorkerDefect::kHangs);
  std::string cause;
  cluster.wait_until_clear(
      [&] {
        cause = scenario.get_status().stall_cause();
        return cause.empty() ? "no stall is reported" : "";
      },
      3min);
  EXPECT_NE(cause.find("made no progress on node"), std::string::npos) << cause;
  // The tasks that have started stay hung.
  for (SimulatedNode& node : cluster.get_nodes()) node.set_worker_defect(WorkerDefect::kNone);
  const int accepted_count = scenario.get_status().accepted_count();
  scenario.wait_until_accepted(accepted_count + 1);
  EXPECT_EQ(scenario.get_status().stall_cause().find(cause), std::string::npos);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(StallTest, RunThatWaitsBehindAnUrgentOneIsNotStalled) {
  Scenario scenario(make_long_run_options());
  scenario.submit_job();
  scenario.wait_until_accepted(2);
  pb::Job job = make_job(scenario.get_job().problem(), /*solve_duration=*/2min);
  job.set_priority(pb::PRIORITY_URGENT);
  scenario.get_cluster().execute_request(make_submit_request("urgent", job));
  for (int count = 0; count < 30; ++count) {
    scenario.get_loop().run_for(10s);
    ASSERT_EQ(scenario.get_status().stall_cause(), "");
  }
  EXPECT_EQ(scenario.get_status().state(), pb::RUN_STATE_RUNNING);
}

TEST(RepairPriorityTest, RecomputingOldResultsDoesNotDelayANewRun) {
  Scenario scenario(make_long_run_options());
  SimulatedCluster& cluster = scenario.get_cluster();
  const pb::Job old_job =
      make_job(scenario.add_problem({.step_count = 2400, .slice_count = 48}), 1min);
  cluster.execute_request(make_submit_request("old", old_job));
  cluster.wait_for_outcome(compute_run_id("old"), 2h);
  for (SimulatedNode& node : cluster.get_nodes()) {
    for (const auto& [digest, blob] : node.get_disk().get_image().blobs)
      node.get_disk().corrupt_blob(digest);
    node.scrub_blobs();
  }
  scenario.get_loop().run_for(1min);
  ASSERT_GT(scenario.sum_statistic(&NodeStatistics::running_task_count), 0);
  EXPECT_LT(measure_run_s(scenario), 1.25 * measure_healthy_run_s());
  wait_for_recovery(cluster, {}, /*timeout_scale=*/30);
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
