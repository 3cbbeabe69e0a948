#include <gtest/gtest.h>

#include "common/run_id.h"
#include "scheme/oracles/in_process_executor.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(FullDiskTest, IdleNodesWithoutSpaceAdmitNoRunUntilTheyHaveSpaceAgain) {
  Scenario scenario({.node_count = 3});
  for (const int index : {1, 2}) scenario.get_node(index).get_disk().set_full(true);
  scenario.get_loop().run_for(5s);
  const pb::ClientResponse response = scenario.get_cluster().execute_request(
      scenario.get_node(0), make_submit_request("refused", scenario.get_job()));
  EXPECT_TRUE(has_error(response, ErrorCode::kResourceExhausted)) << response.error_message();
  for (const int index : {1, 2}) scenario.get_node(index).get_disk().set_full(false);
  scenario.submit_job();
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(FullDiskTest, NodeWithSpaceAgainSolvesNoSliceThatAnotherHasSaved) {
  Scenario scenario({.node_count = 3,
                     .problem = {.step_count = 200, .slice_count = 20, .tolerance = 0},
                     .solve_duration = 1500ms});
  int owner_index = -1;
  int solve_count = 0;
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
    if (start.task.kind() != pb::TASK_KIND_FINE || start.task.slice_index() != 2) return;
    if (++solve_count == 1) owner_index = start.node_index;
  });
  scenario.submit_job();
  while (owner_index < 0) scenario.get_loop().run_for(100ms);
  scenario.get_node(owner_index).get_disk().set_full(true);
  scenario.get_loop().run_for(6s);
  ASSERT_GT(scenario.get_status().accepted_count(), 2);
  const int saved_solve_count = solve_count;
  scenario.get_node(owner_index).get_disk().set_full(false);
  scenario.wait_until_complete();
  EXPECT_EQ(solve_count, saved_solve_count);
}

TEST(FullDiskTest, JobWithInputsIsRefusedWithTheNamesOfAFullMajority) {
  Scenario scenario({.has_input = true});
  for (const int index : {2, 3, 4}) scenario.get_node(index).get_disk().set_full(true);
  scenario.get_loop().run_for(5s);
  const pb::ClientResponse response = scenario.get_cluster().execute_request(
      scenario.get_node(0), make_submit_request("refused", scenario.get_job()));
  EXPECT_TRUE(has_error(response, ErrorCode::kResourceExhausted));
  EXPECT_NE(response.error_message().find("n2, n3, n4 are full"), std::string::npos)
      << response.error_message();
}

TEST(FullDiskTest, DrainingHolderStaysUntilAnInputHasTwoOtherCopies) {
  Scenario scenario({.node_count = 3, .has_input = true});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_node(0).get_disk().set_free_bytes(0);
  scenario.get_loop().run_for(5s);
  cluster.execute_request(scenario.get_node(1),
                          make_submit_request("scenario", scenario.get_job()));
  scenario.wait_until_complete();
  const Digest& digest = scenario.get_job().problem().model().inputs(0).blob().digest();
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    return parse_envelope(message).blob_request().digest() != digest;
  });
  cluster.execute_request(make_mode_request("n2", pb::NODE_MODE_DRAINING));
  cluster.add_node();
  pb::ClientRequest request = make_get_request(scenario.get_run_id());
  request.mutable_get_run()->set_referenced_node_name("n2");
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(cluster.execute_request(request).run().node_reference_count(), 1);

  cluster.get_network().set_filter({});
  scenario.get_loop().run_for(1min);
  EXPECT_TRUE(scenario.get_node(3).get_disk().has_durable_blob(digest));
  EXPECT_EQ(cluster.execute_request(request).run().node_reference_count(), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(FullDiskTest, FetchFailsUntilANodeHasSpaceForTheRecomputation) {
  Scenario scenario(
      {.problem = {.step_count = 10,
                   .slice_count = 1,
                   .tolerance = 0,
                   .model_parameters = {make_number_parameter("value_count", 1 << 14)}}});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  const pb::SavedSlice slice = scenario.wait_until_complete().slices(0);
  scenario.get_loop().run_for(2min);
  const pb::Blob& output = slice.certificate().output();
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.get_disk().set_free_bytes(output.size_bytes() - 1);
  }
  for (const pb::NodeReference& copy : slice.output_copies()) {
    cluster.get_node(copy.name()).crash(CrashKind::kPowerLoss);
  }
  scenario.get_loop().run_for(30s);
  const pb::ClientRequest request = make_fetch_request(scenario.get_run_id(), output.digest());
  SimulatedNode& survivor = *std::ranges::find_if(cluster.get_nodes(), &SimulatedNode::is_running);
  const std::string message = cluster.execute_request(survivor, request).error_message();
  EXPECT_TRUE(message.ends_with("disk space")) << message;

  for (SimulatedNode& node : cluster.get_nodes()) node.get_disk().set_free_bytes(int64_t{1} << 30);
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(cluster.execute_request(survivor, request).error_message(), "");
  EXPECT_EQ(scenario.get_violation(), "");
}

// The parameter is whether all copies of one output are lost, so that it is recomputed.
using NearlyFullDiskTest = testing::TestWithParam<bool>;

TEST_P(NearlyFullDiskTest, RepairsSkipNodesWithLessThanOneStateFree) {
  constexpr int kFullCount = 14;
  Scenario scenario(
      {.node_count = kFullCount,
       .problem = {.step_count = 960,
                   .slice_count = 96,
                   .tolerance = 0,
                   .model_parameters = {make_number_parameter("value_count", 1 << 14)}},
       .solve_duration = 100ms});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  const pb::RunStatus run = scenario.wait_until_complete();
  scenario.get_loop().run_for(30s);
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.get_disk().set_free_bytes(scenario.get_job().problem().state_size_bytes() - 1);
  }
  for (int count = 0; count < 2; ++count) cluster.add_node();
  scenario.get_loop().run_for(30s);
  for (int index = 0; index < (GetParam() ? 2 : 1); ++index) {
    cluster.get_node(run.slices(3).output_copies(index).name()).crash(CrashKind::kPowerLoss);
  }
  scenario.get_loop().run_for(40s);
  EXPECT_EQ(scenario.get_status().degraded_slice_count(), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(CopyAndSolve, NearlyFullDiskTest, testing::Bool());

TEST(FullDiskTest, NodeWithoutSpaceForTheInputRefusesToJoinAGang) {
  ReferenceSet references;
  pb::Problem problem = make_test_problem({});
  InProcessRun run = *run_in_process(get_test_model(), problem);
  problem.set_max_tile_count(8);
  pb::ModelInput& input = *problem.mutable_model()->add_inputs();
  input.set_name("forcing");
  input.add_shape(2'000'000);
  input.mutable_blob()->set_digest(compute_digest(input.name()));
  input.mutable_blob()->set_size_bytes(input.shape(0) * sizeof(double));
  const pb::Job job =
      make_job(references.add_reference(problem, std::move(run)).get_problem(), 20s);
  SimulatedCluster cluster(references, {});
  for (int index = 0; index < 3; ++index) cluster.add_node({.solve_slot_count = 2});
  cluster.wait_until_formed();
  cluster.get_node("n2").get_disk().set_free_bytes(8 << 20);
  cluster.execute_request(cluster.get_node("n0"), make_submit_request("gang", job));
  cluster.get_loop().run_for(5s);

  std::set<pb::MemberReport::State> states;
  cluster.get_network().set_observer([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (message.source_index == 2 && envelope.has_member_report()) {
      states.insert(envelope.member_report().state());
    }
  });
  EXPECT_EQ(cluster.wait_for_outcome(compute_run_id("gang"), 10min).run().state(),
            pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(states, std::set{pb::MemberReport::STATE_ENDED});
  EXPECT_EQ(cluster.get_loop().get_violation().value_or(""), "");
}

}  // namespace
}  // namespace parareal::simulator
