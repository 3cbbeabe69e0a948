// Drains and removals of nodes, and the order of mode changes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/run_id.h"
#include "protocol/requests/mode_outcome.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

// Returns the error message of node 0.
std::string remove_nodes(Scenario& scenario, const std::vector<std::string>& names) {
  return scenario.get_cluster()
      .execute_request(scenario.get_node(0), make_removal_request(names))
      .error_message();
}

// Also ends the filter of messages.
void wait_until_removed(Scenario& scenario, const std::vector<std::string>& names) {
  scenario.get_cluster().get_network().set_filter([](const NetworkMessage&) { return true; });
  scenario.get_cluster().wait_until_clear([&] { return remove_nodes(scenario, names); }, 2min);
  EXPECT_EQ(scenario.get_violation(), "");
  scenario.get_loop().run_for(5s);
  for (const std::string& name : names) {
    EXPECT_FALSE(scenario.get_cluster().get_node(name).is_running());
  }
}

pb::ClusterStatus get_cluster_status(Scenario& scenario, int observer_index) {
  return scenario.get_cluster()
      .execute_request(scenario.get_node(observer_index), make_cluster_request())
      .cluster();
}

void stop_nodes(Scenario& scenario, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    scenario.get_cluster().get_node(name).crash(CrashKind::kProcess);
  }
  scenario.get_loop().run_for(20s);
}

// Returns once the run is complete, and its unsaved blobs have expired.
void store_run(Scenario& scenario) {
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
}

void block_transfers(Scenario& scenario) {
  scenario.get_cluster().get_network().set_filter(
      [](const NetworkMessage& message) { return !parse_envelope(message).has_blob_request(); });
}

// Isolates node 0 as it sends an entry that satisfies `predicate`, which only it then has.
void isolate_before_write(Scenario& scenario,
                          const std::function<bool(const pb::Member&)>& predicate) {
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.get_network().set_filter(
      [predicate, is_isolated = false](const NetworkMessage& message) mutable {
        is_isolated |=
            message.source_index == 0 &&
            std::ranges::any_of(parse_envelope(message).mode_exchange().members(), predicate);
        return !is_isolated || (message.source_index != 0 && message.destination_index != 0);
      });
}

void end_isolation(Scenario& scenario) {
  scenario.get_cluster().get_network().set_filter([](const NetworkMessage&) { return true; });
  scenario.get_loop().run_for(30s);
}

const Digest& get_input_digest(const Scenario& scenario) {
  return scenario.get_job().problem().model().inputs(0).blob().digest();
}

void corrupt_input(Scenario& scenario, SimulatedNode& node) {
  if (!node.get_disk().has_durable_blob(get_input_digest(scenario))) return;
  node.get_disk().corrupt_blob(get_input_digest(scenario));
}

int count_running_copies(Scenario& scenario, const Digest& digest) {
  return std::ranges::count_if(scenario.get_cluster().get_nodes(), [&](SimulatedNode& node) {
    return node.is_running() && node.get_disk().has_durable_blob(digest);
  });
}

struct SavedOutput {
  Digest digest;
  std::vector<std::string> names;  // Of its two copies.
};

// Stores a run, and returns an output of which node 0 has no copy.
SavedOutput store_output(Scenario& scenario) {
  store_run(scenario);
  const pb::RunStatus status = scenario.get_status();
  for (const pb::SavedSlice& slice : status.slices()) {
    const Digest& digest = slice.certificate().output().digest();
    if (count_running_copies(scenario, digest) == 2 &&
        !scenario.get_node(0).get_disk().has_durable_blob(digest)) {
      return {digest, {slice.output_copies(0).name(), slice.output_copies(1).name()}};
    }
  }
  CHECK(false, "node 0 has every output");
}

TEST(RemovalTest, MostNodesAreRemovedTogetherWhileARunIsActive) {
  Scenario scenario({.solve_duration = 60s});
  scenario.submit_job();
  scenario.wait_until_accepted(2);
  wait_until_removed(scenario, {"n1", "n2", "n3"});
  EXPECT_EQ(scenario.wait_until_complete().retired_holder_count(), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, NodeThatMissedASubmissionLosesNoHolders) {
  Scenario scenario({.solve_duration = 60s});
  SimulatedCluster& cluster = scenario.get_cluster();
  isolate_node(cluster, 0);
  cluster.execute_request(scenario.get_node(1),
                          make_submit_request("scenario", scenario.get_job()));
  scenario.get_loop().run_for(100ms);
  cluster.get_network().unblock_all();
  wait_until_removed(scenario, {"n1", "n2", "n3"});
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, NodeIsRemovedDuringContinuousSubmissions) {
  Scenario scenario({.has_input = true, .solve_duration = 10ms});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (int index = 0; index < 200; ++index) {
    scenario.get_loop().schedule(index * 200ms, [&, index] {
      cluster.retry_request(make_submit_request(std::to_string(index), scenario.get_job()),
                            [](const pb::ClientResponse&) {});
    });
  }
  scenario.get_loop().run_for(2s);
  cluster.wait_until_clear([&] { return remove_nodes(scenario, {"n1"}); }, 30s);
  scenario.get_loop().run_for(1min);
  wait_for_outcomes(cluster, /*timeout_scale=*/1);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, LiveNodeIsRemovedOnlyAfterTheLostOnesThatWouldBlockSubmissions) {
  Scenario scenario({.node_count = 7});
  stop_nodes(scenario, {"n5", "n6"});
  EXPECT_THAT(remove_nodes(scenario, {"n1"}), testing::EndsWith(": n5 n6"));
  wait_until_removed(scenario, {"n1", "n5", "n6"});
  scenario.submit_job();
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, HalfOfTheRosterRemovesNoNode) {
  Scenario scenario({.node_count = 4});
  separate_nodes(scenario.get_cluster(), 2);
  scenario.get_loop().run_for(20s);
  for (const auto& names : std::vector<std::vector<std::string>>{{"n2"}, {"n2", "n3"}}) {
    EXPECT_THAT(remove_nodes(scenario, names),
                AllOf(StartsWith(kUnchangedModePrefix), HasSubstr("cluster recover")));
  }
}

TEST(RemovalTest, MajorityOfTheRosterDoesNotRemoveHalfOfARecordsHolders) {
  Scenario scenario({.node_count = 2});
  scenario.get_cluster().add_node({.failure_domain = "n0"});
  store_run(scenario);
  stop_nodes(scenario, {"n1"});
  EXPECT_THAT(remove_nodes(scenario, {"n1"}),
              AllOf(StartsWith(kUnchangedModePrefix), HasSubstr(scenario.get_run_id()),
                    HasSubstr("cluster recover")));
}

TEST(RemovalTest, LargestDomainDoesNotRemoveNodesThatCanCreateRuns) {
  Scenario scenario({.node_count = 1});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (const char* domain : {"n0", "n0", "b", "c"}) cluster.add_node({.failure_domain = domain});
  scenario.get_loop().run_for(20s);
  separate_nodes(cluster, 3);
  scenario.get_loop().run_for(20s);
  store_run(scenario);
  EXPECT_THAT(remove_nodes(scenario, {"n3", "n4"}), HasSubstr("cluster recover"));
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, SecondFailureDomainIsRemovedOnlyOnceAnotherHasJoined) {
  Scenario scenario({.node_count = 2});
  store_run(scenario);
  const pb::ClientResponse refusal =
      scenario.get_cluster().execute_request(make_removal_request({"n1"}));
  EXPECT_TRUE(has_error(refusal, ErrorCode::kConflict));
  EXPECT_THAT(refusal.error_message(), HasSubstr(scenario.get_run_id()));
  EXPECT_EQ(get_cluster_status(scenario, 0).members(1).mode(), pb::NODE_MODE_ACTIVE);
  scenario.get_cluster().add_node();
  wait_until_removed(scenario, {"n1"});
  EXPECT_EQ(scenario.wait_until_complete().degraded_slice_count(), 0);
}

TEST(RemovalTest, LastHoldersWithAnInputAreRemovedOnlyOnceThatIsCopied) {
  Scenario scenario({.node_count = 3, .has_input = true, .solve_duration = 1h});
  scenario.submit_job();
  scenario.get_loop().run_for(10s);
  block_transfers(scenario);
  corrupt_input(scenario, scenario.get_node(0));
  for (int count = 0; count < 2; ++count) scenario.get_cluster().add_node();
  scenario.get_loop().run_for(20s);
  for (int count = 0; count < 10; ++count) {
    EXPECT_THAT(remove_nodes(scenario, {"n1", "n2"}), HasSubstr(scenario.get_run_id()));
  }
  EXPECT_THAT(remove_nodes(scenario, {"n2"}), HasSubstr("model.inputs."));
  wait_until_removed(scenario, {"n1", "n2"});
  EXPECT_GE(count_running_copies(scenario, get_input_digest(scenario)), 2);
}

TEST(RemovalTest, FormerHolderWithTheLastIntactInputIsRemovedOnlyOnceThatIsCopied) {
  Scenario scenario({.has_input = true});
  SimulatedCluster& cluster = scenario.get_cluster();
  store_run(scenario);
  cluster.execute_request(make_mode_request("n4", pb::NODE_MODE_DRAINING));
  scenario.get_loop().run_for(1min);
  ASSERT_EQ(cluster.execute_request(make_drain_check_request("n4")).departure().obstacle(), "");
  block_transfers(scenario);
  for (int index = 0; index < 4; ++index) corrupt_input(scenario, scenario.get_node(index));
  EXPECT_THAT(remove_nodes(scenario, {"n4"}), HasSubstr(scenario.get_run_id()));
  wait_until_removed(scenario, {"n4"});
  EXPECT_GE(count_running_copies(scenario, get_input_digest(scenario)), 2);
}

TEST(RemovalTest, NodeWithTheLastIntactOutputIsRemovedOnlyOnceThatIsCopied) {
  Scenario scenario({.problem = {.step_count = 4000, .slice_count = 40}});
  const SavedOutput output = store_output(scenario);
  scenario.get_cluster().set_task_observer([](const TaskStart&) { ADD_FAILURE(); });
  block_transfers(scenario);
  scenario.get_cluster().get_node(output.names[0]).get_disk().corrupt_blob(output.digest);
  EXPECT_THAT(remove_nodes(scenario, {output.names[1]}),
              AllOf(StartsWith(kPendingRemovalPrefix), HasSubstr(scenario.get_run_id())));
  wait_until_removed(scenario, {output.names[1]});
  EXPECT_GE(count_running_copies(scenario, output.digest), 2);
}

// The nodes find the damage as they start.
void destroy_copies(Scenario& scenario, const Digest& digest) {
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    if (!node.get_disk().has_durable_blob(digest)) continue;
    node.crash(CrashKind::kProcess);
    node.get_disk().corrupt_blob(digest);
    node.start();
  }
}

TEST(RemovalTest, RunningNodesAreRemovedOnlyOnceAnOutputWithoutCopiesIsRecomputed) {
  Scenario scenario({.solve_duration = 50s});
  const SavedOutput output = store_output(scenario);
  destroy_copies(scenario, output.digest);
  scenario.get_loop().run_for(10s);
  ASSERT_EQ(count_running_copies(scenario, output.digest), 0);
  wait_until_removed(scenario, output.names);
  EXPECT_GE(count_running_copies(scenario, output.digest), 2);
}

TEST(RemovalTest, RecomputationThatARemovalAwaitsIsHedgedLikeAClientsRequest) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  std::string owner_name;
  cluster.set_task_observer([&](const TaskStart& start) {
    if (owner_name.empty()) owner_name = scenario.get_node(start.node_index).get_name();
  });
  store_run(scenario);
  const pb::SavedSlice slice = scenario.get_status().slices(0);
  // The restarts also discard the run's solve times, on which a shorter deadline would rest.
  for (SimulatedNode& node : cluster.get_nodes()) node.crash(CrashKind::kProcess);
  cluster.get_node(owner_name).set_worker_defect(WorkerDefect::kHangs);
  destroy_copies(scenario, slice.certificate().start_state().digest());
  for (SimulatedNode& node : cluster.get_nodes()) node.start();
  scenario.get_loop().run_for(10s);
  wait_until_removed(scenario, {owner_name == "n1" ? "n2" : "n1"});
  EXPECT_GE(count_running_copies(scenario, slice.certificate().start_state().digest()), 2);
}

TEST(RemovalTest, SilentNodeWithTheLastIntactCopyIsNotRemoved) {
  Scenario scenario({.has_input = true});
  store_run(scenario);
  stop_nodes(scenario, {"n4"});
  for (int index = 0; index < 4; ++index) corrupt_input(scenario, scenario.get_node(index));
  for (int count = 0; count < 5; ++count) ASSERT_NE(remove_nodes(scenario, {"n4"}), "");
  EXPECT_THAT(remove_nodes(scenario, {"n4"}),
              AllOf(HasSubstr("last copy"), HasSubstr(scenario.get_run_id())));
  EXPECT_EQ(get_cluster_status(scenario, 0).members(4).mode(), pb::NODE_MODE_ACTIVE);
  scenario.get_cluster().execute_request(make_delete_request(scenario.get_run_id()));
  wait_until_removed(scenario, {"n4"});
}

TEST(RemovalTest, LostNodesWithBothCopiesAreRemovedOnceTheOutputIsRecomputed) {
  Scenario scenario({.node_count = 7, .solve_duration = 30s});
  const SavedOutput output = store_output(scenario);
  stop_nodes(scenario, output.names);
  EXPECT_THAT(remove_nodes(scenario, output.names), HasSubstr("last copy"));
  EXPECT_EQ(
      scenario.get_cluster().execute_request(make_removal_request(output.names)).error_message(),
      "");
  EXPECT_GE(count_running_copies(scenario, output.digest), 1);
}

TEST(RemovalTest, LostOutputIsRecomputedAlthoughItsRecordAwaitsTheRemoval) {
  Scenario scenario({.node_count = 3, .solve_duration = 30s});
  const SavedOutput output = store_output(scenario);
  scenario.get_node(1).get_disk().corrupt_blob(output.digest);
  stop_nodes(scenario, {"n1", "n2"});
  scenario.get_node(1).start();  // It cannot catch up without n2.
  wait_until_removed(scenario, {"n2"});
  wait_for_recovery(scenario.get_cluster(), {"n2"});
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, HolderThatMissedARunReplacesAnotherOnlyOnceItHasTheRecord) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  stop_nodes(scenario, {"n0"});
  store_run(scenario);
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    return message.destination_index != 0 || !parse_envelope(message).has_record_sync();
  });
  scenario.get_node(0).start();
  cluster.wait_until_formed();
  for (int count = 0; count < 5; ++count) {
    EXPECT_THAT(remove_nodes(scenario, {"n2"}), HasSubstr(scenario.get_run_id()));
  }
  wait_until_removed(scenario, {"n2"});
  EXPECT_EQ(scenario.wait_until_complete().state(), pb::RUN_STATE_COMPLETE);
}

TEST(RemovalTest, ConcurrentRemovalsOnDifferentNodesKeepTwoCopiesOfEachBlob) {
  Scenario scenario({.node_count = 7});
  SimulatedCluster& cluster = scenario.get_cluster();
  const SavedOutput output = store_output(scenario);
  cluster.set_task_observer([](const TaskStart&) { ADD_FAILURE(); });
  int removed_count = 0;
  for (const std::string& name : output.names) {
    cluster.retry_request(make_removal_request({name}), [&](const pb::ClientResponse& response) {
      cluster.get_node(name).crash(CrashKind::kPowerLoss);
      EXPECT_GE(count_running_copies(scenario, output.digest), 2);
      removed_count += response.error_code() == 0;
    });
  }
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(removed_count, 2);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, CopyOnANodeThatHasJustBeenDrainedDoesNotCount) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  store_run(scenario);
  cluster.execute_request(make_mode_request("n2", pb::NODE_MODE_DRAINING));
  scenario.get_loop().run_for(1min);
  // Only the replies to its CopyRequests inform n2 of the second drain.
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    return message.destination_index != 2 ||
           !(envelope.has_rumors() || envelope.has_mode_exchange());
  });
  cluster.execute_request(scenario.get_node(0), make_mode_request("n1", pb::NODE_MODE_DRAINING));
  EXPECT_THAT(cluster.execute_request(make_drain_check_request("n2")).departure().obstacle(),
              HasSubstr("two failure domains"));
}

TEST(RemovalTest, FencedNodeTakesNothingNewAndCannotBeResumed) {
  for (const bool is_silent : {false, true}) {
    Scenario scenario({.has_input = true});
    SimulatedCluster& cluster = scenario.get_cluster();
    if (is_silent) stop_nodes(scenario, {"n4"});
    isolate_before_write(
        scenario, [](const pb::Member& member) { return member.mode() == pb::NODE_MODE_REMOVED; });
    ASSERT_THAT(remove_nodes(scenario, {"n4"}), StartsWith(kUncertainModePrefix));
    stop_nodes(scenario, {"n4"});
    scenario.get_node(4).start();
    scenario.get_loop().run_for(20s);
    EXPECT_TRUE(has_error(cluster.execute_request(scenario.get_node(1),
                                                  make_mode_request("n4", pb::NODE_MODE_ACTIVE)),
                          ErrorCode::kConflict));
    cluster.get_network().set_observer([](const NetworkMessage& message) {
      const pb::Envelope envelope = parse_envelope(message);
      const bool is_acceptance =
          envelope.vote().is_granted() &&
          envelope.vote().acceptor().accepted_value().summary().version() == 1;
      EXPECT_FALSE(message.source_index == 4 &&
                   (envelope.copy_result().is_stored() || is_acceptance));
    });
    store_run(scenario);
    end_isolation(scenario);
    EXPECT_FALSE(scenario.get_node(4).is_running());
    EXPECT_EQ(scenario.wait_until_complete().degraded_slice_count(), 0);
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(RemovalTest, BlobsOfARemovedNodeThatReachesNoMemberAreNoLeak) {
  Scenario scenario;
  scenario.submit_job();
  const pb::RunStatus run = scenario.wait_until_complete();
  SimulatedNode& node = scenario.get_cluster().get_node(run.slices(0).output_copies(0).name());
  wait_until_removed(scenario, {node.get_name()});
  isolate_node(scenario.get_cluster(), node.get_index());
  node.start();
  wait_for_cleanup(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RemovalTest, RemovedNodesThatRestartTogetherAreNoQuorum) {
  for (const bool are_silent : {false, true}) {
    Scenario scenario({.node_count = 7});
    SimulatedCluster& cluster = scenario.get_cluster();
    // No leaving node learns of more than the fences.
    cluster.get_network().set_filter([](const NetworkMessage& message) {
      const pb::Envelope envelope = parse_envelope(message);
      const auto& members =
          envelope.has_rumors() ? envelope.rumors().members() : envelope.mode_exchange().members();
      return message.destination_index < 2 ||
             std::ranges::count(members, pb::NODE_MODE_REMOVED, &pb::Member::mode) == 0;
    });
    if (are_silent) {
      stop_nodes(scenario, {"n5", "n6"});
      remove_nodes(scenario, {"n5", "n6"});
    } else {
      ASSERT_EQ(remove_nodes(scenario, {"n2", "n3", "n4", "n5", "n6"}), "");
    }
    ASSERT_EQ(get_cluster_status(scenario, 0).members(6).mode(), pb::NODE_MODE_REMOVED);
    separate_nodes(cluster, 2);
    stop_nodes(scenario, {"n2", "n3", "n4", "n5", "n6"});
    for (int index = 2; index < 7; ++index) scenario.get_node(index).start();
    scenario.get_loop().run_for(1min);
    for (int index = 2; index < 7; ++index) {
      for (const pb::ClientRequest& request :
           {make_get_request(scenario.get_run_id()),
            make_submit_request("other", scenario.get_job()), make_removal_request({"n0", "n1"})}) {
        EXPECT_TRUE(is_retryable(cluster.execute_request(scenario.get_node(index), request)))
            << index;
      }
    }
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(RemovalTest, LostInputPreventsNoRemovalOfARunningNode) {
  Scenario scenario({.has_input = true});
  store_run(scenario);
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) corrupt_input(scenario, node);
  wait_until_removed(scenario, {"n1"});
}

TEST(RemovalTest, LostRecordPreventsNoRemoval) {
  Scenario scenario({.node_count = 2});
  SimulatedCluster& cluster = scenario.get_cluster();
  store_run(scenario);
  cluster.add_node({.failure_domain = "n1"});
  scenario.get_loop().run_for(20s);
  cluster.get_checker().allow_record_loss();
  stop_nodes(scenario, {"n0", "n1"});
  for (const int index : {0, 1}) {
    scenario.get_node(index).get_disk().corrupt_metadata(
        [](const std::string& key) { return key.starts_with("record/"); });
    scenario.get_node(index).start();
  }
  ASSERT_EQ(scenario.get_status().failure().code(), "record_lost");
  cluster.wait_until_formed();
  wait_until_removed(scenario, {"n1"});
}

TEST(RemovalTest, ModeChangeDuringTheCheckCancelsTheRemoval) {
  for (const pb::NodeMode mode : {pb::NODE_MODE_ACTIVE, pb::NODE_MODE_DRAINING}) {
    Scenario scenario;
    SimulatedCluster& cluster = scenario.get_cluster();
    store_run(scenario);
    bool has_passed = false;
    // Only the replies to its own ModeExchange inform n0 of the mode change.
    cluster.get_network().set_filter([&](const NetworkMessage& message) {
      const pb::Envelope envelope = parse_envelope(message);
      if (envelope.client_response().has_departure() && !std::exchange(has_passed, true)) {
        EXPECT_EQ(envelope.client_response().departure().obstacle(), "");
        scenario.get_node(0).pause();
      }
      return !has_passed || message.destination_index != 0 ||
             (envelope.is_reply() && !envelope.has_rumors());
    });
    pb::ClientResponse response;
    cluster.send_request(scenario.get_node(0), make_removal_request({"n4"}),
                         [&](const pb::ClientResponse& result) { response = result; });
    ASSERT_TRUE(scenario.get_loop().run_until([&] { return has_passed; }, 10s));
    ASSERT_EQ(
        cluster.execute_request(scenario.get_node(1), make_mode_request("n4", mode)).error_code(),
        0);
    scenario.get_node(0).resume();
    scenario.get_loop().run_for(20s);
    EXPECT_TRUE(has_error(response, ErrorCode::kConflict)) << response.error_message();
    EXPECT_EQ(get_cluster_status(scenario, 0).members(4).mode(), mode);
    wait_until_removed(scenario, {"n4"});
  }
}

TEST(RemovalTest, DiskLossWhileARecordMovesLosesNoCertificate) {
  for (Duration delay = 0ms; delay < 100ms; delay += 4ms) {
    Scenario scenario({.node_count = 2});
    SimulatedCluster& cluster = scenario.get_cluster();
    store_run(scenario);
    cluster.add_node({.failure_domain = "n0"});
    scenario.get_loop().run_for(20s);
    bool is_moving = false;
    cluster.get_network().set_observer([&](const NetworkMessage& message) {
      is_moving |= parse_envelope(message).vote_request().has_value();
    });
    cluster.send_request(scenario.get_node(0), make_mode_request("n0", pb::NODE_MODE_DRAINING),
                         [](const pb::ClientResponse&) {});
    // The new holder learns of the move, but gets no certificates until well after the loss.
    cluster.get_network().set_filter([](const NetworkMessage& message) {
      return message.destination_index != 2 ||
             parse_envelope(message).record_sync().slices().empty();
    });
    ASSERT_TRUE(scenario.get_loop().run_until([&] { return is_moving; }, 10s));
    scenario.get_loop().run_for(delay);
    scenario.get_node(1).crash(CrashKind::kPowerLoss);
    scenario.get_node(1).get_disk().restore_image({});
    scenario.get_node(1).start();
    scenario.get_loop().run_for(30s);
    end_isolation(scenario);
    ASSERT_EQ(scenario.get_status().state(), pb::RUN_STATE_COMPLETE) << to_seconds(delay);
    ASSERT_EQ(scenario.get_violation(), "");
  }
}

TEST(ModeOrderTest, DelayedRequestDoesNotUndoALaterChange) {
  for (const auto& [earlier_mode, later_mode] :
       {std::pair(pb::NODE_MODE_ACTIVE, pb::NODE_MODE_DRAINING),
        std::pair(pb::NODE_MODE_DRAINING, pb::NODE_MODE_ACTIVE),
        std::pair(pb::NODE_MODE_REMOVED, pb::NODE_MODE_ACTIVE)}) {
    Scenario scenario;
    SimulatedCluster& cluster = scenario.get_cluster();
    const pb::ClientRequest earlier_request = add_expected_versions(
        make_mode_request("n4", earlier_mode), get_cluster_status(scenario, 0));
    scenario.get_node(0).pause();
    pb::ClientResponse response;
    cluster.send_request(scenario.get_node(0), earlier_request,
                         [&](const pb::ClientResponse& result) { response = result; });
    scenario.get_loop().run_for(1s);
    cluster.execute_request(scenario.get_node(1), make_mode_request("n4", later_mode));
    scenario.get_node(0).resume();
    scenario.get_loop().run_for(20s);
    EXPECT_THAT(response.error_message(), StartsWith(kVersionMismatchPrefix));
    EXPECT_EQ(get_cluster_status(scenario, 1).members(4).mode(), later_mode);
  }
}

TEST(ModeOrderTest, DelayedWriteDoesNotUndoALaterChange) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario scenario({.seed = seed});
    SimulatedCluster& cluster = scenario.get_cluster();
    const auto set_mode = [&](int node_index, pb::NodeMode mode) {
      return cluster.execute_request(scenario.get_node(node_index), make_mode_request("n4", mode))
          .error_message();
    };
    isolate_before_write(
        scenario, [](const pb::Member& member) { return member.mode() == pb::NODE_MODE_DRAINING; });
    ASSERT_THAT(set_mode(0, pb::NODE_MODE_DRAINING), StartsWith(kUncertainModePrefix));
    ASSERT_EQ(set_mode(1, pb::NODE_MODE_ACTIVE), "");
    end_isolation(scenario);
    EXPECT_EQ(get_cluster_status(scenario, 0).members(4).mode(), pb::NODE_MODE_ACTIVE) << seed;
  }
}

// Separates the first `minority_count` nodes, which become a majority of their own roster by joins.
void begin_minority_joins(Scenario& scenario, int minority_count) {
  SimulatedCluster& cluster = scenario.get_cluster();
  const int node_count = static_cast<int>(cluster.get_nodes().size());
  cluster.get_network().set_filter([=](const NetworkMessage& message) {
    const auto is_in_majority = [=](int index) {
      return index >= minority_count && index < node_count;
    };
    return is_in_majority(message.source_index) == is_in_majority(message.destination_index);
  });
  for (int count = 0; count < node_count - 2 * minority_count + 3; ++count) cluster.add_node();
}

void join_minority(Scenario& scenario, int minority_count) {
  begin_minority_joins(scenario, minority_count);
  scenario.get_loop().run_for(30s);
}

TEST(ModeOrderTest, MinorityThatNewNodesHaveJoinedRemovesNoNodeWhileTheOthersHaveARun) {
  for (const auto& [node_count, minority_count] : {std::pair(5, 2), {7, 2}, {7, 3}}) {
    for (const int removed_index : {1, node_count - 1}) {
      for (const bool has_earlier_run : {false, true}) {
        Scenario scenario({.node_count = node_count, .has_input = true, .solve_duration = 20s});
        SimulatedCluster& cluster = scenario.get_cluster();
        if (has_earlier_run) scenario.submit_job();
        join_minority(scenario, minority_count);
        const pb::ClientRequest submission = make_submit_request("scenario", scenario.get_job());
        const bool has_run =
            cluster.execute_request(scenario.get_node(minority_count), submission).has_run();
        const std::string error =
            remove_nodes(scenario, {scenario.get_node(removed_index).get_name()});
        EXPECT_FALSE((has_run || has_earlier_run) && error.empty())
            << "node_count=" << node_count << " removed_index=" << removed_index;
        end_isolation(scenario);
        wait_for_outcomes(cluster, /*timeout_scale=*/1);
        EXPECT_EQ(scenario.get_violation(), "");
      }
    }
  }
}

TEST(ModeOrderTest, MinorityThatNewNodesHaveJoinedUndoesNoLaterChange) {
  Scenario scenario({.node_count = 7});
  join_minority(scenario, /*minority_count=*/3);
  const auto set_mode = [&](int node_index, pb::NodeMode mode) {
    return scenario.get_cluster()
        .execute_request(scenario.get_node(node_index), make_mode_request("n1", mode))
        .error_message();
  };
  for (const auto mode : {pb::NODE_MODE_DRAINING, pb::NODE_MODE_ACTIVE, pb::NODE_MODE_DRAINING})
    set_mode(0, mode);
  ASSERT_EQ(set_mode(3, pb::NODE_MODE_ACTIVE), "");
  end_isolation(scenario);
  const pb::NodeMode final_mode = get_cluster_status(scenario, 3).members(1).mode();
  EXPECT_EQ(final_mode, pb::NODE_MODE_ACTIVE);
}

TEST(ModeOrderTest, MinorityThatNewNodesJoinDuringARemovalWritesNoFence) {
  Scenario scenario({.node_count = 7});
  SimulatedCluster& cluster = scenario.get_cluster();
  SimulatedNetwork& network = cluster.get_network();
  // The first rounds reach every node. The partition and the joins precede the check's answer.
  bool is_checking = false;
  network.set_filter([&](const NetworkMessage& message) {
    if (parse_envelope(message).has_departure_query() && !std::exchange(is_checking, true)) {
      network.set_link_fault(1, 0, {.message_delay = 900ms});
      scenario.get_loop().schedule(0s, [&] { begin_minority_joins(scenario, 3); });
      scenario.get_loop().schedule(800ms, [&] { network.clear_link_faults(); });
    }
    return true;
  });
  EXPECT_THAT(remove_nodes(scenario, {"n1"}), HasSubstr("too few of the earlier members"));
  ASSERT_TRUE(is_checking);
  scenario.get_loop().run_for(30s);
  const pb::ClientRequest resume = make_mode_request("n1", pb::NODE_MODE_ACTIVE);
  ASSERT_EQ(cluster.execute_request(scenario.get_node(3), resume).error_message(), "");
  end_isolation(scenario);
  EXPECT_TRUE(scenario.get_node(1).is_running());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(ModeOrderTest, MajorityInOneOfThreeDomainsUndoesNoChangeOfALaterRoster) {
  const ReferenceSet references;
  SimulatedCluster cluster(references, {.seed = 1});
  for (const char* domain : {"b", "c", "a", "a", "a"}) cluster.add_node({.failure_domain = domain});
  cluster.wait_until_formed();
  cluster.get_loop().run_for(30s);
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    const auto is_in_large_domain = [](int index) { return index >= 2 && index < 5; };
    return is_in_large_domain(message.source_index) ==
           is_in_large_domain(message.destination_index);
  });
  for (int count = 0; count < 3; ++count) cluster.add_node({.failure_domain = "a"});
  cluster.get_loop().run_for(30s);
  const auto set_mode = [&](int node_index, pb::NodeMode mode) {
    return cluster.execute_request(cluster.get_nodes()[node_index], make_mode_request("n4", mode))
        .error_message();
  };
  const bool has_drained = set_mode(0, pb::NODE_MODE_DRAINING).empty();
  const bool has_resumed = set_mode(2, pb::NODE_MODE_ACTIVE).empty();
  EXPECT_FALSE(has_drained && has_resumed);
}

TEST(ModeOrderTest, NewDiskLetsNoDelayedDrainUndoALaterResume) {
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  const pb::ClientRequest drain = add_expected_versions(
      make_mode_request("n1", pb::NODE_MODE_DRAINING), get_cluster_status(scenario, 0));
  int isolated_index = 0;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    return message.source_index != isolated_index && message.destination_index != isolated_index;
  });
  const pb::ClientRequest resume = make_mode_request("n1", pb::NODE_MODE_ACTIVE);
  ASSERT_EQ(cluster.execute_request(scenario.get_node(1), resume).error_message(), "");
  isolated_index = 1;
  SimulatedNode& node = scenario.get_node(2);
  node.crash(CrashKind::kProcess);
  node.get_disk().restore_image({});
  node.start();
  scenario.get_loop().run_for(30s);
  EXPECT_THAT(cluster.execute_request(scenario.get_node(0), drain).error_message(),
              StartsWith(kUnchangedModePrefix));
  end_isolation(scenario);
  EXPECT_EQ(get_cluster_status(scenario, 0).members(1).mode(), pb::NODE_MODE_ACTIVE);
}

TEST(RemovalTest, TwelveOfFourteenNodesAreRemovedDuringACreation) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Scenario scenario({.node_count = 14, .has_input = true, .seed = seed});
    SimulatedCluster& cluster = scenario.get_cluster();
    EventLoop& loop = scenario.get_loop();
    std::vector<std::string> names;
    for (int index = 2; index < 14; ++index) names.push_back(scenario.get_node(index).get_name());
    loop.schedule(loop.get_random().draw_duration(0ms, 50ms), [&] {
      cluster.send_request(scenario.get_node(0), make_removal_request(names), [](const auto&) {});
    });
    loop.schedule(loop.get_random().draw_duration(0ms, 50ms), [&] {
      cluster.retry_request(make_submit_request("scenario", scenario.get_job()),
                            [](const auto&) {});
    });
    loop.run_for(1s);
    wait_until_removed(scenario, names);
    wait_for_outcomes(cluster, /*timeout_scale=*/1);
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

// tests/known_issues/test_recovery_limits.py runs this test, and expects it to fail.
TEST(RemovalTest, DISABLED_InterruptedSubmissionSurvivesTheRemovalOfMostOfItsHolders) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    return !parse_envelope(message).vote_request().has_value() || message.destination_index == 1;
  });
  const pb::ClientRequest submission = make_submit_request("scenario", scenario.get_job());
  ASSERT_FALSE(cluster.execute_request(scenario.get_node(0), submission).has_run());
  wait_until_removed(scenario, {"n2", "n3", "n4"});
  ASSERT_TRUE(cluster.execute_request(submission).has_run());
  EXPECT_EQ(cluster.wait_for_outcome(compute_run_id("scenario"), 1h).run().failure().code(), "");
}

TEST(RemovalTest, SubmissionProposesNoHoldersThatWereRemovedWhileItStoredItsInputs) {
  Scenario scenario({.has_input = true});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (int index = 1; index < 5; ++index)
    cluster.get_network().set_link_fault(0, index, {.blob_delay = 2s});
  const pb::ClientRequest submission = make_submit_request("scenario", scenario.get_job());
  cluster.send_request(scenario.get_node(0), submission, [](const auto&) {});
  scenario.get_loop().run_for(100ms);
  ASSERT_EQ(remove_nodes(scenario, {"n2", "n3", "n4"}), "");
  scenario.get_loop().run_for(30s);
  cluster.get_network().clear_link_faults();
  cluster.execute_request(submission);
  EXPECT_EQ(cluster.wait_for_outcome(compute_run_id("scenario"), 1h).run().state(),
            pb::RUN_STATE_COMPLETE);
}

}  // namespace
}  // namespace parareal::simulator
