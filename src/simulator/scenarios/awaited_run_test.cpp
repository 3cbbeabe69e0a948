// A run does not expire while an acknowledged continuation awaits its final state.
#include <gtest/gtest.h>

#include "common/run_id.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(AwaitedRunTest, HoldersThatLackTheContinuationsSummaryKeepItsPredecessor) {
  Scenario scenario({.node_count = 48, .solve_duration = 10s, .max_started_run_count = 1});
  SimulatedCluster& cluster = scenario.get_cluster();
  pb::Job job = scenario.get_job();
  job.set_retention_days(1e-6);
  const pb::RunStatus predecessor =
      cluster.execute_request(make_submit_request("first", job)).run();
  const auto& holder_names = predecessor.record_holder_names();
  const auto is_holder = [&](const std::string& name) {
    return std::ranges::count(holder_names, name) > 0;
  };
  SimulatedNode& other_node = *std::ranges::find_if(
      cluster.get_nodes(), [&](SimulatedNode& node) { return !is_holder(node.get_config().name); });
  const std::string run_id = compute_run_id("second");
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    return !is_holder(scenario.get_node(message.destination_index).get_config().name) ||
           envelope.run_id() == predecessor.run_id() || envelope.has_vote_request() ||
           envelope.has_vote() || (envelope.has_record_sync() && envelope.is_reply()) ||
           message.bytes.find(run_id) == std::string::npos;
  });
  job = scenario.get_job();
  job.set_predecessor_run_id(predecessor.run_id());
  job.set_awaits_predecessor(true);
  const pb::ClientResponse continuation =
      cluster.execute_request(other_node, make_submit_request("second", job));
  ASSERT_EQ(continuation.error_message(), "");
  cluster.execute_request(other_node, make_hold_request(continuation.run(), /*is_held=*/true));

  const auto read_predecessor = [&] {
    return cluster.execute_request(other_node, make_get_request(predecessor.run_id()));
  };
  scenario.get_loop().run_for(2min);
  EXPECT_EQ(read_predecessor().run().state(), pb::RUN_STATE_COMPLETE);
  cluster.get_network().set_filter(nullptr);
  cluster.execute_request(make_cancel_request(run_id));
  scenario.get_loop().run_for(2min);
  EXPECT_TRUE(read_predecessor().is_run_deleted());
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
