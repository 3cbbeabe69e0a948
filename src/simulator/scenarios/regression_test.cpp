// Each test scripts a fault sequence that a random seed once found.
#include <gtest/gtest.h>

#include <algorithm>

#include "common/limits.h"
#include "common/run_id.h"
#include "protocol/wire.pb.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(RegressionTest, NodeThatMissedASubmissionListsIt) {
  Scenario scenario({.node_count = 8});
  SimulatedCluster& cluster = scenario.get_cluster();
  isolate_node(cluster, 2);
  cluster.execute_request(scenario.get_node(0), make_submit_request("listed", scenario.get_job()));
  scenario.get_loop().run_for(100ms);
  cluster.get_network().unblock_all();
  EXPECT_EQ(cluster.execute_request(scenario.get_node(2), make_list_request()).runs_size(), 1);
  EXPECT_EQ(scenario.get_violation(), "");
}

// Member 0 hangs, and the hedge takes another member's slot.
TEST(RegressionTest, HedgeOutlivesTheRestartOfItsGang) {
  Scenario scenario({.node_count = 4,
                     .problem = {.step_count = 1200, .slice_count = 12, .tolerance = 0.1},
                     .max_tile_count = 8,
                     .solve_duration = 10s});
  scenario.get_node(0).set_worker_defect(WorkerDefect::kHangs);
  scenario.submit_job();
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, BlobThatReplacesACorruptCopyIsSynced) {
  Scenario scenario;
  scenario.submit_job();
  const pb::SavedSlice slice = scenario.wait_until_complete().slices().at(7);
  SimulatedNode& holder = scenario.get_cluster().get_node(slice.output_copies(0).name());
  holder.get_disk().corrupt_blob(slice.certificate().output().digest());
  holder.receive_blob(slice.certificate().output());
  wait_for_recovery(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, LaterModeChangeWinsOnANodeThatMissedTheEarlierOne) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  isolate_node(cluster, 1);
  const auto set_mode = [&](int node_index, pb::NodeMode mode) {
    return cluster.execute_request(scenario.get_node(node_index), make_mode_request("n2", mode));
  };
  ASSERT_EQ(set_mode(0, pb::NODE_MODE_DRAINING).error_message(), "");
  EXPECT_TRUE(has_error(set_mode(1, pb::NODE_MODE_ACTIVE), ErrorCode::kUnavailable));
  cluster.get_network().unblock_all();
  ASSERT_EQ(set_mode(1, pb::NODE_MODE_ACTIVE).error_message(), "");
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(cluster.execute_request(make_cluster_request()).cluster().members().at(2).mode(),
            pb::NODE_MODE_ACTIVE);
}

TEST(RegressionTest, DrainEndsAlthoughBothCopiesOfAStartStateAreCorrupt) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  const pb::SavedSlice slice = scenario.wait_until_complete().slices().at(0);
  scenario.get_loop().run_for(1min);
  std::set<std::string> drained_names;
  for (const pb::NodeReference& copy : slice.start_state_copies()) {
    cluster.get_node(copy.name())
        .get_disk()
        .corrupt_blob(slice.certificate().start_state().digest());
    cluster.execute_request(make_mode_request(copy.name(), pb::NODE_MODE_DRAINING));
    drained_names.insert(copy.name());
  }
  scenario.get_loop().run_for(2s);
  wait_for_recovery(cluster, drained_names);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, CorruptCopiesOnDrainingNodesAreUnlistedBeforeTheirReplay) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  const pb::SavedSlice slice = scenario.wait_until_complete().slices().at(0);
  ASSERT_EQ(slice.start_state_copies_size(), 2);
  scenario.get_loop().run_for(1min);
  // A replay would replace the copies, even if no node verified them.
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    return !parse_envelope(message).copy_request().may_replay();
  });
  for (const pb::NodeReference& copy : slice.start_state_copies()) {
    cluster.get_node(copy.name())
        .get_disk()
        .corrupt_blob(slice.certificate().start_state().digest());
    cluster.execute_request(make_mode_request(copy.name(), pb::NODE_MODE_DRAINING));
  }
  scenario.get_loop().run_for(1min);
  const pb::RunStatus status = scenario.get_status();
  for (const pb::NodeReference& copy : status.slices(0).start_state_copies()) {
    for (const pb::NodeReference& corrupt_copy : slice.start_state_copies()) {
      EXPECT_NE(copy.name(), corrupt_copy.name());
    }
  }
  cluster.get_network().set_filter(nullptr);
  scenario.get_loop().run_for(5min);
  EXPECT_EQ(scenario.get_status().slices(0).start_state_copies_size(), 2);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, NodesThatHaveNotJoinedDoNotFormAClusterByRestarting) {
  Scenario scenario({.node_count = 3});
  scenario.submit_job();
  for (const int index : {0, 1, 2}) scenario.get_node(index).crash(CrashKind::kProcess);
  scenario.get_cluster().add_node();
  scenario.get_cluster().add_node();
  scenario.get_loop().run_for(5s);
  scenario.get_node(3).crash(CrashKind::kProcess);
  scenario.get_node(3).start();
  scenario.get_loop().run_for(5s);
  query_every_node(scenario.get_cluster());
  EXPECT_FALSE(scenario.get_node(4).is_ready());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, SliceIsNotToldThatItIsSavedWhileOnlyOneHolderHasIt) {
  Scenario scenario;
  scenario.submit_job();
  int report_count = 0;
  int announced_count = 0;
  scenario.get_cluster().get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    report_count += envelope.record_report().has_saved_slice();
    announced_count = std::max(announced_count, envelope.progress().saved_count());
    return !envelope.has_record_sync();
  });
  scenario.get_loop().run_for(1min);
  scenario.get_cluster().get_network().set_filter(nullptr);
  EXPECT_GT(report_count, 0);
  EXPECT_EQ(announced_count, 0);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, SavedInputOutlivesFailingFsyncs) {
  Scenario scenario({.node_count = 2, .has_input = true, .solve_duration = 1min});
  scenario.submit_job();
  scenario.get_loop().run_for(5s);
  auto& nodes = scenario.get_cluster().get_nodes();
  for (SimulatedNode& node : nodes) node.get_faults().sync_failure_probability = 1;
  // A repeated transfer makes each node fsync its copy again.
  for (SimulatedNode& node : nodes)
    node.receive_blob(scenario.get_job().problem().model().inputs(0).blob());
  scenario.get_loop().run_for(1min);
  for (SimulatedNode& node : nodes) node.get_faults() = {};
  scenario.wait_until_complete();
  wait_for_recovery(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, HolderThatCannotRequestAnInputDoesNotFailTheRun) {
  Scenario scenario({.node_count = 3, .has_input = true, .solve_duration = 5min});
  SimulatedCluster& cluster = scenario.get_cluster();
  // n2 hears the others, so it believes that they are alive.
  for (const int index : {0, 1}) cluster.get_network().block_direction(2, index);
  cluster.execute_request(scenario.get_node(0), make_submit_request("input", scenario.get_job()));
  scenario.get_loop().run_for(1min);
  // All its pending requests fail at once when the others count as dead.
  isolate_node(cluster, 2);
  scenario.get_loop().run_for(20s);
  cluster.get_network().unblock_all();
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(
      cluster.execute_request(make_get_request(compute_run_id("input"))).run().failure().code(),
      "");
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, HolderWhoseInputRequestsAreLostDoesNotFailTheRun) {
  Scenario scenario({.node_count = 3, .has_input = true, .solve_duration = 5min});
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    return message.source_index != 2 || !parse_envelope(message).has_blob_request();
  });
  cluster.execute_request(scenario.get_node(0),
                          make_submit_request("scenario", scenario.get_job()));
  scenario.get_loop().run_for(1min);
  isolate_node(cluster, 2);
  scenario.get_loop().run_for(20s);
  cluster.get_network().unblock_all();
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(scenario.get_status().failure().code(), "");
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RegressionTest, ReadReportsNoSliceThatItCannotWriteBack) {
  // One of these slices belongs to the holder that answers, which then learns nothing in the read.
  for (const int slice_index : {3, 4}) {
    Scenario scenario;
    SimulatedNetwork& network = scenario.get_cluster().get_network();
    const auto is_withheld = [&](const pb::SavedSlice& slice) {
      return slice.certificate().slice_index() == slice_index;
    };
    // Only the slice's owner has its certificate, and passes it on in one reply to the read.
    int owner_index = -1;
    bool may_reply = false;
    network.set_filter([&](const NetworkMessage& message) {
      const pb::Envelope envelope = parse_envelope(message);
      if (std::ranges::none_of(envelope.record_sync().slices(), is_withheld))
        return !is_withheld(envelope.record_report().saved_slice());
      owner_index = message.source_index;
      return envelope.is_reply() && std::exchange(may_reply, false);
    });
    scenario.submit_job();
    ASSERT_TRUE(scenario.get_loop().run_until([&] { return owner_index >= 0; }, 2min));
    // The owner's reply is the first.
    for (int source = 0; source < 5; ++source) {
      for (int destination = 0; source != owner_index && destination < 5; ++destination)
        network.set_link_fault(source, destination, {.message_delay = 50ms});
    }
    may_reply = true;
    const pb::ClientResponse response = scenario.get_cluster().execute_request(
        scenario.get_node(0), make_get_request(scenario.get_run_id()));
    EXPECT_LE(response.run().accepted_count(), slice_index);
    network.set_filter({});
    scenario.wait_until_complete();
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(RegressionTest, InputsFollowTheRecordToNewHolders) {
  Scenario scenario({.node_count = 3, .has_input = true});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  scenario.wait_until_complete();
  for (int count = 0; count < 3; ++count) cluster.add_node();
  // The input now takes 4 s to reach a new holder.
  cluster.get_network().set_conditions({.blob_byte_duration_s = 0.25});
  const std::set<std::string> drained_names = {"n0", "n1", "n2"};
  for (const std::string& name : drained_names) {
    cluster.execute_request(make_mode_request(name, pb::NODE_MODE_DRAINING));
  }
  scenario.get_loop().run_for(2s);
  const auto holder_names = scenario.get_status().record_holder_names();
  EXPECT_TRUE(std::ranges::any_of(holder_names,
                                  [&](const auto& name) { return drained_names.contains(name); }));
  cluster.get_network().set_conditions({});
  wait_for_recovery(cluster, drained_names);
  EXPECT_EQ(scenario.get_violation(), "");
}

// The parameter tells whether the surviving holder has stored the run's first register.
class LostRecordTest : public testing::TestWithParam<bool> {};

TEST_P(LostRecordTest, RunFailsExplicitlyIfItsLatestRegisterIsOnNoDisk) {
  const ScenarioOptions options{.node_count = kMaxRecordHolderCount + 1, .solve_duration = 10ms};
  Scenario rehearsal(options);
  rehearsal.submit_job();
  const auto holder_names = rehearsal.get_status().record_holder_names();

  Scenario scenario(options);
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.get_checker().allow_record_loss();
  SimulatedNode& survivor = cluster.get_node(holder_names.at(4));
  if (!GetParam()) survivor.crash(CrashKind::kProcess);
  scenario.submit_job();
  scenario.get_loop().run_for(10ms);
  survivor.crash(CrashKind::kProcess);
  cluster.execute_request(make_cancel_request(scenario.get_run_id()));
  scenario.get_loop().run_for(1s);
  for (const std::string& name : holder_names) {
    SimulatedNode& holder = cluster.get_node(name);
    holder.crash(CrashKind::kPowerLoss);
    if (&holder != &survivor) holder.get_disk().restore_image({});
    holder.start();
  }
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(cluster.wait_for_outcome(scenario.get_run_id(), 1min).run().failure().code(),
            "record_lost");
  EXPECT_EQ(scenario.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutRegister, LostRecordTest, testing::Bool());

// A former owner solves its slice until a poll shows that it is saved.
TEST(RegressionTest, EveryHolderAnswersRepeatedPollsWithTheSavedCount) {
  Scenario scenario({.problem = {.tolerance = 0}, .solve_duration = 60s});
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  std::optional<NetworkMessage> poll;
  std::map<int, int> saved_counts;  // By node index.
  network.set_observer([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (envelope.run_query().has_submitted_at_ms() && !poll) poll = message;
    if (poll && envelope.is_reply() && envelope.call_id() == parse_envelope(*poll).call_id())
      saved_counts[message.source_index] = envelope.progress().saved_count();
  });
  scenario.submit_job();
  // A status request would update the holder that answers it.
  scenario.get_loop().run_for(150s);
  ASSERT_TRUE(poll.has_value());
  for (int index = 0; index < 5; ++index) {
    if (index == poll->source_index) continue;
    for (int count = 0; count < 2; ++count) {
      scenario.get_node(index).receive_message(poll->bytes);
      scenario.get_loop().run_for(1s);
    }
    EXPECT_EQ(saved_counts[index], 2) << "node_index=" << index;
  }
}

}  // namespace
}  // namespace parareal::simulator
