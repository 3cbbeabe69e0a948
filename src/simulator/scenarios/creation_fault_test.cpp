// Faults during and just after a run's creation.
#include <gtest/gtest.h>

#include <limits>

#include "common/run_id.h"
#include "protocol/wire.pb.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr char kRequestId[] = "scenario";

// The holders depend only on the request ID and the roster.
std::vector<int> find_holder_indexes(int node_count) {
  Scenario scenario({.node_count = node_count});
  scenario.submit_job();
  const pb::RunStatus status = scenario.get_status();
  std::vector<int> indexes;
  for (const std::string& name : status.record_holder_names()) {
    indexes.push_back(scenario.get_cluster().get_node(name).get_index());
  }
  return indexes;
}

// Leaves the creation accepted by one node alone. Returns the answer to the submission.
pb::ClientResponse interrupt_creation_at_node(Scenario& scenario, int node_index,
                                              const pb::ClientRequest& request) {
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.get_network().set_filter([node_index](const NetworkMessage& message) {
    return !parse_envelope(message).vote_request().has_value() ||
           message.destination_index == node_index;
  });
  pb::ClientResponse response = cluster.execute_request(scenario.get_node(node_index), request);
  cluster.get_network().set_filter(nullptr);
  return response;
}

// Separates `side` from the other nodes once a creation is decided. `side` outlives the filter.
// The votes of the nodes from `first_uncounted_index` on are dropped.
void partition_after_decision(SimulatedCluster& cluster, const std::set<int>& side,
                              int first_uncounted_index = std::numeric_limits<int>::max()) {
  cluster.get_network().set_filter(
      [&side, first_uncounted_index, is_decided = false](const auto& message) mutable {
        const pb::Envelope envelope = parse_envelope(message);
        if (envelope.has_vote() && message.source_index >= first_uncounted_index) return false;
        is_decided |= envelope.has_record_sync();
        return !is_decided ||
               side.contains(message.source_index) == side.contains(message.destination_index);
      });
}

void restore_old_disk(SimulatedNode& node, const DiskImage& image) {
  node.crash(CrashKind::kPowerLoss);
  node.get_disk().restore_image(image);
  node.start();
}

// The next submission through `node_index` decides a value whose holders are the present nodes,
// although the added nodes vote on it too.
void grow_cluster_after_proposal(Scenario& scenario, int node_index, int node_count) {
  const pb::ClientRequest request = make_submit_request(kRequestId, scenario.get_job());
  EXPECT_TRUE(is_retryable(interrupt_creation_at_node(scenario, node_index, request)));
  scenario.get_node(node_index).pause();
  SimulatedCluster& cluster = scenario.get_cluster();
  while (std::ssize(cluster.get_nodes()) < node_count) cluster.add_node();
  scenario.get_loop().run_for(30s);
  scenario.get_node(node_index).resume();
  scenario.get_loop().run_for(30s);
}

class OldHolderDiskTest : public testing::TestWithParam<std::tuple<int, bool, bool>> {};

TEST_P(OldHolderDiskTest, RepeatedSubmissionUndoesNeitherACancelNorACertificate) {
  const auto [node_count, should_cancel, has_five_holders] = GetParam();
  const int initial_count = has_five_holders ? 5 : node_count;
  const std::vector<int> holders = find_holder_indexes(initial_count);
  Scenario scenario({.node_count = initial_count, .solve_duration = should_cancel ? 1min : 2s});
  SimulatedCluster& cluster = scenario.get_cluster();
  if (has_five_holders) grow_cluster_after_proposal(scenario, holders[0], node_count);
  scenario.get_loop().run_for(10s);
  const size_t majority_size = holders.size() / 2 + 1;
  const DiskImage image = scenario.get_node(holders[2]).get_disk().get_image();
  std::set<int> side(holders.begin(), holders.begin() + majority_size);
  // A minimal quorum must include the proposer, which alone has accepted the five holders.
  partition_after_decision(cluster, side, has_five_holders ? (node_count + 3) / 2 : node_count);
  const pb::ClientRequest request = make_submit_request(kRequestId, scenario.get_job());
  SimulatedNode& first_holder = scenario.get_node(holders[0]);
  ASSERT_EQ(cluster.execute_request(first_holder, request).run().record_holder_names_size(),
            holders.size());
  if (should_cancel) {
    ASSERT_EQ(cluster.execute_request(first_holder, make_cancel_request(scenario.get_run_id()))
                  .run()
                  .state(),
              pb::RUN_STATE_CANCELLED);
  } else {
    scenario.get_loop().run_for(20s);
    ASSERT_GT(cluster.execute_request(first_holder, make_get_request(scenario.get_run_id()))
                  .run()
                  .accepted_count(),
              0);
  }
  // Above 17 nodes, the catch-up needs the failure of the other holders to be suspected.
  scenario.get_loop().run_for(10s);
  side.erase(holders[2]);
  restore_old_disk(scenario.get_node(holders[2]), image);
  scenario.get_loop().run_for(5min);
  const pb::ClientResponse response =
      cluster.execute_request(scenario.get_node(holders[majority_size]), request);
  EXPECT_TRUE(is_retryable(response)) << pb::RunState_Name(response.run().state());
  cluster.get_network().set_filter(nullptr);
  wait_for_recovery(cluster);
  EXPECT_EQ(scenario.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, OldHolderDiskTest,
                         testing::Combine(testing::Values(5, 6, 7, 10, 16, 24), testing::Bool(),
                                          testing::Values(false)));
INSTANTIATE_TEST_SUITE_P(FiveHolders, OldHolderDiskTest,
                         testing::Combine(testing::Values(7, 10), testing::Bool(),
                                          testing::Values(true)));

TEST(CreationFaultTest, RefusedVoteDoesNotMakeAHolderWithAnOldDiskCaughtUp) {
  const std::vector<int> holders = find_holder_indexes(5);
  Scenario scenario({.node_count = 5, .solve_duration = 1min});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_loop().run_for(10s);
  const DiskImage image = scenario.get_node(holders[2]).get_disk().get_image();
  std::set<int> side(holders.begin(), holders.begin() + 3);
  // The fourth holder learns the decision, but cannot confirm and publish it.
  bool is_decided = false;
  bool is_sync_blocked = false;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    is_decided |= envelope.has_record_sync();
    if (envelope.has_record_sync() && is_sync_blocked) return false;
    if (message.destination_index == holders[3] && envelope.record_sync().version() == 1 &&
        envelope.record_sync().has_decided() && side.size() == 3) {
      return !envelope.record_sync().has_acceptor();
    }
    return !is_decided ||
           side.contains(message.source_index) == side.contains(message.destination_index);
  });
  const pb::ClientRequest request = make_submit_request(kRequestId, scenario.get_job());
  SimulatedNode& first_holder = scenario.get_node(holders[0]);
  ASSERT_EQ(cluster.execute_request(first_holder, request).error_message(), "");
  cluster.execute_request(first_holder, make_cancel_request(scenario.get_run_id()));
  side.erase(holders[2]);
  is_sync_blocked = true;
  restore_old_disk(scenario.get_node(holders[2]), image);
  scenario.get_loop().run_for(10s);
  cluster.execute_request(scenario.get_node(holders[2]), request);
  is_sync_blocked = false;
  scenario.get_loop().run_for(10s);
  EXPECT_TRUE(is_retryable(cluster.execute_request(scenario.get_node(holders[3]), request)));
  EXPECT_EQ(scenario.get_violation(), "");
}

// Nodes that are too few to answer a client show their decision only in their messages.
void record_decision(const NetworkMessage& message, std::set<int64_t>& decided_times_ms) {
  const pb::Register decided = parse_envelope(message).record_sync().decided();
  if (decided.summary().version() > 0)
    decided_times_ms.insert(decided.definition().submitted_at_ms());
}

// `side` and the voter accept a creation, which the voter then forgets and submits again.
void check_old_voter_disk(Scenario& scenario, std::set<int> side, int voter_index,
                          bool should_add_node) {
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_loop().run_for(10s);
  const DiskImage image = scenario.get_node(voter_index).get_disk().get_image();
  side.insert(voter_index);
  // Only `side` accepts the value, and the message with the decision is delayed.
  std::vector<NetworkMessage> delayed_messages;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (envelope.has_forwarded_request()) delayed_messages.push_back(message);
    return !envelope.has_forwarded_request() &&
           (!envelope.vote_request().has_value() || side.contains(message.destination_index));
  });
  const pb::ClientRequest request = make_submit_request(kRequestId, scenario.get_job());
  EXPECT_TRUE(is_retryable(cluster.execute_request(scenario.get_node(voter_index), request)));
  restore_old_disk(scenario.get_node(voter_index), image);
  scenario.get_loop().run_for(10s);
  side.erase(voter_index);
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    return side.contains(message.source_index) == side.contains(message.destination_index) ||
           parse_envelope(message).has_forwarded_request();
  });
  if (!delayed_messages.empty()) cluster.get_network().deliver_message(delayed_messages.front());
  std::set<int64_t> decided_times_ms;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    record_decision(message, decided_times_ms);
    return side.contains(message.source_index) == side.contains(message.destination_index);
  });
  if (should_add_node) {
    cluster.add_node({.seed_address = scenario.get_node(voter_index).get_config().address});
  }
  scenario.get_loop().run_for(20s);
  const pb::ClientResponse first =
      cluster.execute_request(scenario.get_node(*side.begin()), request);
  const pb::ClientResponse second =
      cluster.execute_request(scenario.get_node(voter_index), request);
  EXPECT_LE(decided_times_ms.size(), 1);
  EXPECT_TRUE(is_retryable(first) || is_retryable(second))
      << first.run().submitted_at_ms() << " " << second.run().submitted_at_ms();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(CreationFaultTest, VoterWithAnOldDiskDoesNotRecreateADecidedRun) {
  const std::vector<int> holders = find_holder_indexes(7);
  for (const bool should_add_node : {false, true}) {
    Scenario scenario({.node_count = 7, .solve_duration = 1min});
    check_old_voter_disk(scenario, {holders[0], holders[1], holders[2]}, holders.back(),
                         should_add_node);
  }
}

TEST(CreationFaultTest, DrainingVoterWithAnOldDiskDoesNotRecreateADecidedRun) {
  const std::vector<int> holders = find_holder_indexes(5);
  Scenario scenario({.node_count = 5, .solve_duration = 1min});
  SimulatedCluster& cluster = scenario.get_cluster();
  const SimulatedNode& voter = scenario.get_node(holders[0]);
  // n5 must not replace the draining node as a holder, since it is no voter.
  cluster.add_node({.failure_domain = voter.get_config().failure_domain});
  cluster.wait_until_formed();
  cluster.execute_request(make_mode_request(voter.get_name(), pb::NODE_MODE_DRAINING));
  check_old_voter_disk(scenario, {5, holders[1], holders[2]}, holders[0],
                       /*should_add_node=*/false);
}

TEST(CreationFaultTest, VoterThatCatchesUpBeforeOthersAcceptDoesNotRecreateTheRun) {
  const std::vector<int> holders = find_holder_indexes(7);
  Scenario scenario({.node_count = 7, .solve_duration = 1min});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_loop().run_for(10s);
  const int voter_index = holders.back();
  const DiskImage image = scenario.get_node(voter_index).get_disk().get_image();
  const std::set<int> side(holders.begin(), holders.begin() + 3);
  // Only the proposer and the voter accept at once, and the proposer then omits its handover.
  std::vector<NetworkMessage> delayed_messages;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (envelope.has_handover()) return message.source_index != holders[0];
    if (!envelope.vote_request().has_value()) return true;
    if (side.contains(message.destination_index)) delayed_messages.push_back(message);
    return message.destination_index == voter_index;
  });
  const pb::ClientRequest request = make_submit_request(kRequestId, scenario.get_job());
  SimulatedNode& proposer = scenario.get_node(holders[0]);
  cluster.send_request(proposer, request, [](const pb::ClientResponse& /*response*/) {});
  scenario.get_loop().run_for(300ms);
  restore_old_disk(scenario.get_node(voter_index), image);
  scenario.get_loop().run_for(2s);
  std::set<int64_t> decided_times_ms;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    record_decision(message, decided_times_ms);
    return side.contains(message.source_index) == side.contains(message.destination_index);
  });
  for (const auto& message : delayed_messages) cluster.get_network().deliver_message(message);
  scenario.get_loop().run_for(20s);
  const pb::ClientResponse first = cluster.execute_request(proposer, request);
  const pb::ClientResponse second = cluster.execute_request(scenario.get_node(holders[3]), request);
  EXPECT_LE(decided_times_ms.size(), 1);
  EXPECT_TRUE(is_retryable(first) || is_retryable(second));
  EXPECT_EQ(scenario.get_violation(), "");
}

// Three of seven nodes answer a list, so the other four must not acknowledge a creation.
TEST(CreationFaultTest, MinorityListOmitsNoRunThatTheMajorityAcknowledged) {
  Scenario scenario({.node_count = 7, .solve_duration = 1min});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_loop().run_for(10s);
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    return (message.source_index < 4) == (message.destination_index < 4);
  });
  scenario.get_loop().run_for(20s);
  const pb::ClientResponse submission = cluster.execute_request(
      scenario.get_node(0), make_submit_request(kRequestId, scenario.get_job()));
  const pb::ClientResponse listing =
      cluster.execute_request(scenario.get_node(4), make_list_request());
  EXPECT_EQ(listing.error_message(), "");
  EXPECT_TRUE(is_retryable(submission));
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(CreationFaultTest, HolderWithAnOldDiskDoesNotDecideASecondValue) {
  const std::vector<int> holders = find_holder_indexes(5);
  Scenario scenario({.node_count = 5, .solve_duration = 1min});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_loop().run_for(10s);
  const DiskImage image = scenario.get_node(holders[2]).get_disk().get_image();
  // Three holders accept the value. The proposer is cut off before another learns the decision.
  std::set<int> side{holders[0]};
  bool is_decided = false;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    is_decided |= envelope.has_record_sync() || envelope.has_forwarded_request();
    if (is_decided) {
      return side.contains(message.source_index) == side.contains(message.destination_index);
    }
    return !envelope.vote_request().has_value() || message.destination_index == holders[1] ||
           message.destination_index == holders[2];
  });
  const pb::ClientRequest request = make_submit_request(kRequestId, scenario.get_job());
  EXPECT_TRUE(is_retryable(cluster.execute_request(scenario.get_node(holders[0]), request)));
  restore_old_disk(scenario.get_node(holders[2]), image);
  scenario.get_loop().run_for(10s);
  side.insert(holders[1]);
  const pb::ClientResponse first = cluster.execute_request(scenario.get_node(holders[3]), request);
  cluster.get_network().set_filter(nullptr);
  scenario.get_loop().run_for(10s);
  const int64_t expected_ms =
      (first.has_run() ? first : cluster.execute_request(request)).run().submitted_at_ms();
  for (SimulatedNode& node : cluster.get_nodes()) {
    EXPECT_EQ(cluster.execute_request(node, request).run().submitted_at_ms(), expected_ms);
  }
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(CreationFaultTest, InterruptedCreationSurvivesARestartAndALaterLossOfAMinority) {
  for (const int node_count : {3, 5}) {
    Scenario scenario({.node_count = node_count});
    SimulatedCluster& cluster = scenario.get_cluster();
    const pb::ClientRequest request = make_submit_request(kRequestId, scenario.get_job());
    ASSERT_TRUE(is_retryable(interrupt_creation_at_node(scenario, 0, request)));
    scenario.get_node(0).crash(CrashKind::kProcess);
    scenario.get_node(0).start();
    scenario.get_loop().run_for(1min);
    for (int index = node_count / 2 + 1; index < node_count; ++index) {
      scenario.get_node(index).crash(CrashKind::kProcess);
    }
    scenario.get_loop().run_for(1min);
    EXPECT_EQ(cluster.execute_request(scenario.get_node(1), request).error_message(), "");
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

TEST(CreationFaultTest, RosterChangeThatOnlyTheProposerKnewDoesNotBlockTheRequestId) {
  Scenario scenario({.node_count = 4});
  SimulatedCluster& cluster = scenario.get_cluster();
  // The proposer counts an earlier disk of its own, of which no other node has heard.
  std::vector<NetworkMessage> vote_requests;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    pb::Envelope envelope = parse_envelope(message);
    if (!envelope.has_vote_request()) return true;
    pb::Ballot& ballot = *envelope.mutable_vote_request()->mutable_ballot();
    ballot.set_roster_change_count(ballot.roster_change_count() + 1);
    vote_requests.emplace_back(message).bytes = envelope.SerializeAsString();
    return false;
  });
  const pb::ClientRequest request = make_submit_request(kRequestId, scenario.get_job());
  ASSERT_TRUE(is_retryable(cluster.execute_request(scenario.get_node(0), request)));
  cluster.get_network().set_filter(nullptr);
  for (const auto& message : vote_requests) cluster.get_network().deliver_message(message);
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(cluster.execute_request(scenario.get_node(1), request).error_message(), "");
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(CreationFaultTest, ValueAcceptedUnderAnEarlierRosterDoesNotReplaceADecidedOne) {
  constexpr int kNodeCount = 12;
  Scenario scenario({.node_count = 3, .solve_duration = 1min});
  SimulatedCluster& cluster = scenario.get_cluster();
  // Only n0 accepts the first submission, and then misses the handover.
  const pb::ClientRequest request = make_submit_request(kRequestId, scenario.get_job());
  ASSERT_TRUE(is_retryable(interrupt_creation_at_node(scenario, 0, request)));
  scenario.get_node(0).pause();
  for (int index = 3; index < kNodeCount; ++index) cluster.add_node();
  scenario.get_loop().run_for(30s);
  for (const int index : {1, 2}) scenario.get_node(index).pause();
  scenario.get_loop().run_for(30s);

  // The second submission is decided, and its proposer is cut off before another node learns that.
  int64_t decided_time_ms = 0;
  bool is_decided = false;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (!is_decided && envelope.vote_request().has_value()) {
      decided_time_ms = envelope.vote_request().value().definition().submitted_at_ms();
    }
    is_decided |= envelope.has_record_sync() || envelope.has_forwarded_request();
    return !is_decided || (message.source_index != 3 && message.destination_index != 3);
  });
  cluster.execute_request(scenario.get_node(3), request);
  ASSERT_TRUE(is_decided);
  ASSERT_GT(decided_time_ms, 0);  // An error response has submitted_at_ms=0.
  for (const int index : {0, 1, 2}) scenario.get_node(index).resume();
  scenario.get_loop().run_for(30s);
  EXPECT_EQ(cluster.execute_request(scenario.get_node(0), request).run().submitted_at_ms(),
            decided_time_ms);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(CreationFaultTest, HolderThatMissedTheDecisionAnswersWhileAnotherIsDown) {
  const std::vector<int> holders = find_holder_indexes(3);
  Scenario scenario({.node_count = 3});
  SimulatedCluster& cluster = scenario.get_cluster();
  const std::set<int> side{holders[2]};
  partition_after_decision(cluster, side);
  cluster.execute_request(scenario.get_node(holders[0]),
                          make_submit_request(kRequestId, scenario.get_job()));
  scenario.wait_until_complete();
  scenario.get_node(holders[0]).crash(CrashKind::kPowerLoss);
  cluster.get_network().set_filter(nullptr);
  scenario.get_loop().run_for(5min);
  EXPECT_EQ(
      cluster
          .execute_request(scenario.get_node(holders[1]), make_get_request(scenario.get_run_id()))
          .error_message(),
      "");
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
