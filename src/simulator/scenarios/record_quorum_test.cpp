// No minority of a run's holders decides as a majority, and no change of holders weakens the
// record.
#include <gtest/gtest.h>

#include "protocol/core/metadata_writer.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;
using NodeIndexes = std::vector<int>;

class RecordQuorumTest : public testing::Test {
 protected:
  // Node i is in the failure domain i % domain_count.
  void form_cluster(int node_count, int domain_count) {
    for (int index = 0; index < node_count; ++index) {
      cluster_.add_node({.failure_domain = fmt::format("domain{}", index % domain_count)});
    }
    cluster_.wait_until_formed();
    run_for(5s);
  }

  void TearDown() override { EXPECT_EQ(scenario_.get_violation(), ""); }
  void run_for(Duration duration) { scenario_.get_loop().run_for(duration); }

  void crash_nodes(const NodeIndexes& indexes) {
    for (const int index : indexes) scenario_.get_node(index).crash(CrashKind::kProcess);
  }
  void start_nodes(const NodeIndexes& indexes) {
    for (const int index : indexes) scenario_.get_node(index).start();
  }
  void restart_all_nodes(const std::set<int>& absent_indexes) {
    for (SimulatedNode& node : cluster_.get_nodes()) node.crash(CrashKind::kProcess);
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (!absent_indexes.contains(node.get_index())) node.start();
    }
  }
  void take_snapshots(const NodeIndexes& indexes) {
    for (const int index : indexes)
      snapshots_[index] = scenario_.get_node(index).get_disk().get_image();
  }
  // A node without a snapshot gets an empty disk.
  void restore_disks(const NodeIndexes& indexes) {
    crash_nodes(indexes);
    for (const int index : indexes)
      scenario_.get_node(index).get_disk().restore_image(snapshots_[index]);
    start_nodes(indexes);
  }
  void drain_nodes(const NodeIndexes& indexes) {
    for (const int index : indexes) {
      cluster_.execute_request(
          make_mode_request(scenario_.get_node(index).get_name(), pb::NODE_MODE_DRAINING));
    }
  }

  pb::ClientResponse get_run(int node_index) {
    return cluster_.execute_request(scenario_.get_node(node_index),
                                    make_get_request(scenario_.get_run_id()));
  }
  pb::ClientResponse cancel_run(int node_index) {
    return cluster_.execute_request(scenario_.get_node(node_index),
                                    make_cancel_request(scenario_.get_run_id()));
  }
  pb::ClientResponse list_runs(int node_index, const std::string& referenced_node_name = "") {
    return cluster_.execute_request(scenario_.get_node(node_index),
                                    make_list_request(referenced_node_name));
  }
  pb::ClientResponse submit_run(int node_index) {
    return cluster_.execute_request(scenario_.get_node(node_index),
                                    make_submit_request("scenario", scenario_.get_job()));
  }
  // Submits 8 request IDs, each of which has its own group.
  int count_failed_submissions(int node_index) {
    int failed_count = 0;
    for (int index = 0; index < 8; ++index) {
      const pb::ClientRequest request =
          make_submit_request(fmt::format("request{}", index), scenario_.get_job());
      failed_count += !cluster_.execute_request(scenario_.get_node(node_index), request).has_run();
    }
    return failed_count;
  }

  // The intact and the restored nodes cancel the run, and only the intact ones keep that.
  void expect_cancel_to_survive_rollback(const NodeIndexes& intact_indexes,
                                         const NodeIndexes& restored_indexes,
                                         const NodeIndexes& absent_indexes) {
    crash_nodes(absent_indexes);
    scenario_.submit_job();
    ASSERT_EQ(cancel_run(intact_indexes[0]).run().state(), pb::RUN_STATE_CANCELLED);
    run_for(1s);  // Delivers the messages in transit.
    crash_nodes(intact_indexes);
    restore_disks(restored_indexes);
    start_nodes(absent_indexes);
    for (int count = 0; count < 20; ++count) {
      ASSERT_TRUE(is_retryable(get_run(restored_indexes[0])));
      ASSERT_TRUE(is_retryable(submit_run(restored_indexes[0])));
      run_for(count * 100ms);
      if (count != 10) continue;
      // Another restart does not make the disks current.
      crash_nodes(restored_indexes);
      start_nodes(restored_indexes);
    }
    start_nodes(intact_indexes);
    EXPECT_EQ(scenario_.get_status().state(), pb::RUN_STATE_CANCELLED);
  }

  Scenario scenario_{{.node_count = 0, .solve_duration = 1h}};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  std::map<int, DiskImage> snapshots_;
};

TEST_F(RecordQuorumTest, OldDisksOfOneDomainDoNotForgetARun) {
  form_cluster(6, 3);
  take_snapshots({1, 4});
  expect_cancel_to_survive_rollback({0, 3}, {1, 4}, {2, 5});
}

TEST_F(RecordQuorumTest, OldDisksOfOneDomainDoNotForgetAnOutcome) {
  form_cluster(6, 3);
  scenario_.submit_job();
  run_for(2s);
  take_snapshots({1, 4});
  expect_cancel_to_survive_rollback({0, 3}, {1, 4}, {2, 5});
}

TEST_F(RecordQuorumTest, DisksThatLackAKnownStartDoNotForgetARun) {
  form_cluster(5, 5);
  take_snapshots({1, 4});
  restore_disks({1, 4});
  run_for(5s);
  expect_cancel_to_survive_rollback({0}, {1, 4}, {2, 3});
}

TEST_F(RecordQuorumTest, DisksThatLackAKnownStartDoNotForgetAnOutcome) {
  form_cluster(5, 5);
  scenario_.submit_job();
  run_for(2s);
  take_snapshots({1, 4});
  for (int count = 0; count < 2; ++count) {
    crash_nodes({1, 4});
    start_nodes({1, 4});
    run_for(5s);
  }
  expect_cancel_to_survive_rollback({0}, {1, 4}, {2, 3});
}

TEST_F(RecordQuorumTest, DisksThatHaveCaughtUpNoLongerCountAsOld) {
  form_cluster(5, 5);
  take_snapshots({1, 4});
  scenario_.submit_job();
  for (int count = 0; count < 2; ++count) {
    restore_disks({1, 4});
    run_for(10s);
  }
  crash_nodes({0, 1, 2, 3, 4});
  start_nodes({1, 2, 3, 4});
  run_for(10s);
  EXPECT_TRUE(get_run(1).has_run());
}

// A start that is announced and then lost with the power would mark an intact disk as old.
TEST_F(RecordQuorumTest, StartIsNotAnnouncedBeforeItIsDurable) {
  form_cluster(3, 3);
  scenario_.submit_job();
  crash_nodes({2});
  run_for(100ms);
  scenario_.get_node(2).get_disk().set_full(true);  // No metadata becomes durable.
  start_nodes({2});
  run_for(500ms);
  int announcement_count = 0;
  cluster_.get_network().set_observer([&](const NetworkMessage& message) {
    if (message.source_index == 2)
      announcement_count += parse_envelope(message).rumors().members_size();
  });
  ASSERT_EQ(cancel_run(0).run().state(), pb::RUN_STATE_CANCELLED);
  run_for(1s);
  EXPECT_EQ(announcement_count, 0);
}

TEST_F(RecordQuorumTest, VoteThatARollbackUndidDecidesNoCreation) {
  form_cluster(5, 5);
  take_snapshots({1});
  // n0 and n1 accept, and the request to n2 is delayed until n1 has caught up without its vote.
  std::optional<NetworkMessage> delayed_request;
  bool is_decided = false;
  bool is_proposer_isolated = false;
  cluster_.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    is_decided |= envelope.record_sync().version() > 0 || envelope.has_forwarded_request();
    if (message.source_index != 0 && message.destination_index != 0) return true;
    if (is_proposer_isolated) return envelope.has_vote();
    if (!envelope.vote_request().has_value()) return true;
    if (message.destination_index == 2) delayed_request = message;
    return message.destination_index == 1;
  });
  cluster_.send_request(scenario_.get_node(0), make_submit_request("scenario", scenario_.get_job()),
                        [](const pb::ClientResponse&) {});
  run_for(100ms);
  is_proposer_isolated = true;
  restore_disks({1});
  run_for(2s);
  if (!delayed_request) FAIL() << "n0 has not reached the second phase";
  scenario_.get_node(2).receive_message(delayed_request->bytes);
  run_for(500ms);
  EXPECT_FALSE(is_decided);
  cluster_.get_network().set_filter({});
}

TEST_F(RecordQuorumTest, VoterDiskThatNoRosterKnowsIsRetired) {
  form_cluster(3, 3);
  // The other nodes learn of n2's second disk only from its vote requests.
  std::vector<NetworkMessage> requests;
  cluster_.get_network().set_filter([&](const NetworkMessage& message) {
    if (!parse_envelope(message).has_vote_request()) return true;
    requests.push_back(message);
    return false;
  });
  ASSERT_TRUE(is_retryable(submit_run(2)));
  crash_nodes({2});
  cluster_.get_network().set_filter({});
  pb::Envelope request = parse_envelope(requests.at(0));
  for (pb::NodeReference& voter :
       *request.mutable_vote_request()->mutable_base()->mutable_summary()->mutable_holders()) {
    if (voter.name() == "n2") voter.set_disk_id(voter.disk_id() + 1);
  }
  for (const int index : {0, 1})
    scenario_.get_node(index).receive_message(request.SerializeAsString());
  run_for(1s);
  crash_nodes({0, 1});
  restore_disks({2});
  start_nodes({0, 1});
  run_for(20s);
  EXPECT_EQ(submit_run(0).error_message(), "");
}

TEST_F(RecordQuorumTest, InterruptedCreationWhoseVotersAreAllRetiredBlocksNoVote) {
  form_cluster(2, 2);
  cluster_.get_network().set_filter(
      [](const NetworkMessage& message) { return !parse_envelope(message).has_vote_request(); });
  ASSERT_TRUE(is_retryable(submit_run(1)));
  run_for(20s);
  cluster_.get_network().set_filter({});
  restore_disks({0});
  run_for(10s);
  // n1 keeps its promise, but gets a new disk ID.
  crash_nodes({1});
  scenario_.get_node(1).get_disk().corrupt_metadata(
      [](const std::string& key) { return key == "identity"; });
  start_nodes({1});
  run_for(20s);
  EXPECT_EQ(submit_run(0).error_message(), "");
}

TEST_F(RecordQuorumTest, TwoDisksOfAnAbsentVoterCountAsOneInACatchUp) {
  form_cluster(4, 4);
  // The roster stays unsettled, so the interrupted creation names both disks of n3.
  cluster_.get_network().set_filter([](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    return !envelope.has_handover_query() && !envelope.vote_request().has_value();
  });
  restore_disks({3});
  run_for(5s);
  ASSERT_TRUE(is_retryable(submit_run(0)));
  crash_nodes({0, 1, 2, 3});
  cluster_.get_network().set_filter({});
  start_nodes({0, 1, 2});
  run_for(20s);
  EXPECT_EQ(submit_run(0).error_message(), "");
}

TEST_F(RecordQuorumTest, HolderThatMissedTheCreationInAPartitionNeedsNoCatchUp) {
  form_cluster(3, 3);
  isolate_node(cluster_, 2);
  ASSERT_TRUE(submit_run(0).has_run());
  ASSERT_TRUE(cancel_run(0).has_run());
  run_for(20s);
  crash_nodes({0});
  cluster_.get_network().unblock_all();
  run_for(20s);
  EXPECT_EQ(get_run(2).run().state(), pb::RUN_STATE_CANCELLED);
}

// n1 catches up with the list of runs, but gets no register before the other voter fails.
TEST_F(RecordQuorumTest, HolderThatForgotTheCreationNeedsACatchUp) {
  form_cluster(3, 3);
  take_snapshots({1});
  scenario_.submit_job();
  run_for(1s);
  cluster_.get_network().set_filter([](const NetworkMessage& message) {
    return (message.source_index != 2 && message.destination_index != 2) ||
           parse_envelope(message).run_id().empty();
  });
  ASSERT_TRUE(cancel_run(0).has_run());
  cluster_.get_network().set_filter(
      [](const NetworkMessage& message) { return parse_envelope(message).run_id().empty(); });
  restore_disks({1});
  run_for(5s);
  crash_nodes({0});
  cluster_.get_network().set_filter({});
  run_for(20s);
  EXPECT_TRUE(is_retryable(get_run(1)));
}

TEST_F(RecordQuorumTest, RestartedNodeAsksMembersThatAreNotItsNeighbours) {
  form_cluster(24, 3);
  std::set<int> asked_indexes;
  crash_nodes({0});
  start_nodes({0});
  cluster_.get_network().set_observer([&](const NetworkMessage& message) {
    if (message.source_index == 0 && parse_envelope(message).has_handover_query()) {
      asked_indexes.insert(message.destination_index);
    }
  });
  run_for(5s);
  EXPECT_EQ(asked_indexes.size(), 23);
}

// Only the run's holders hear of it, and those of domain 0 are then slow to answer about it.
TEST_F(RecordQuorumTest, OldDisksOfOneDomainDoNotForgetARunInALargeCluster) {
  constexpr int kNodeCount = 96;
  form_cluster(kNodeCount, 3);
  NodeIndexes restored_indexes;
  for (int index = 1; index < kNodeCount; index += 3) restored_indexes.push_back(index);
  take_snapshots(restored_indexes);
  std::set<int> informed_indexes;
  bool is_restored = false;
  cluster_.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (!envelope.rumors().runs().empty()) return false;
    if (is_restored) {
      return !informed_indexes.contains(message.source_index) || envelope.has_heartbeat();
    }
    if (envelope.run_id().empty()) return true;
    if (message.destination_index % 3 == 2) return false;
    if (envelope.has_vote_request() && message.destination_index % 3 == 0) {
      informed_indexes.insert({0, message.destination_index});
    }
    return envelope.has_vote_request() || envelope.has_record_sync() ||
           envelope.has_forwarded_request();
  });
  ASSERT_EQ(submit_run(0).error_message(), "");
  run_for(1s);
  is_restored = true;
  restore_disks(restored_indexes);
  run_for(8s);
  EXPECT_TRUE(is_retryable(get_run(1)));
  cluster_.get_network().set_filter({});
}

TEST_F(RecordQuorumTest, NodeAsksFourMembersPerSecondAfterARestartOfALargeCluster) {
  form_cluster(64, 3);
  std::set<int> asked_indexes;
  restart_all_nodes(/*absent_indexes=*/{});
  cluster_.get_network().set_observer([&](const NetworkMessage& message) {
    if (message.source_index == 0 && parse_envelope(message).has_handover_query()) {
      asked_indexes.insert(message.destination_index);
    }
  });
  run_for(3s);
  EXPECT_LE(asked_indexes.size(), 12);
  run_for(15s);
  EXPECT_GE(asked_indexes.size(), 63 - 7);
  asked_indexes.clear();
  run_for(10s);
  EXPECT_EQ(asked_indexes.size(), 0);
}

TEST_F(RecordQuorumTest, RestartedNodeOfALargeClusterAsksEachMemberAtMostTwice) {
  form_cluster(64, 3);
  std::map<int, int> query_counts;
  crash_nodes({0});
  start_nodes({0});
  cluster_.get_network().set_observer([&](const NetworkMessage& message) {
    if (message.source_index == 0 && parse_envelope(message).has_handover_query()) {
      ++query_counts[message.destination_index];
    }
  });
  run_for(18s);
  EXPECT_GE(query_counts.size(), 63 - 7);
  for (const auto& [node_index, count] : query_counts) EXPECT_LE(count, 2) << node_index;
  query_counts.clear();
  run_for(10s);
  EXPECT_EQ(query_counts.size(), 0);
}

TEST_F(RecordQuorumTest, RollingRestartOfALargeClusterDuringAnOutageBlocksNoSubmission) {
  form_cluster(66, 3);
  for (int index = 0; index < 66; index += 3) crash_nodes({index});
  run_for(20s);
  for (int index = 1; index < 66; index += 3) {
    crash_nodes({index});
    start_nodes({index});
    run_for(3s);
  }
  EXPECT_EQ(count_failed_submissions(2), 0);
}

TEST_F(RecordQuorumTest, FullRestartWithThreeAbsentNodesToleratesADomainLoss) {
  form_cluster(48, 3);
  restart_all_nodes(/*absent_indexes=*/{0, 3, 6});
  run_for(20s);
  for (int index = 9; index < 48; index += 3) crash_nodes({index});
  run_for(20s);
  EXPECT_EQ(count_failed_submissions(2), 0);
  EXPECT_EQ(list_runs(2).runs_size(), 8);
}

// Domains 0 and 1 accept a creation, and domain 1 loses its votes. No node completes its catch-up.
TEST_F(RecordQuorumTest, OldDisksForgetNoCreationAfterAFullRestartWithThreeAbsentNodes) {
  form_cluster(48, 3);
  std::array<NodeIndexes, 3> indexes_by_domain;
  for (int index = 0; index < 48; ++index) indexes_by_domain[index % 3].push_back(index);
  take_snapshots(indexes_by_domain[1]);
  int accepted_count = 0;
  cluster_.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (envelope.has_vote_request()) return message.destination_index % 3 != 2;
    accepted_count += envelope.vote().acceptor().has_accepted_value();
    return !envelope.vote().acceptor().has_accepted_value();
  });
  ASSERT_TRUE(is_retryable(submit_run(1)));
  ASSERT_GT(accepted_count, 8);
  restore_disks(indexes_by_domain[1]);
  restart_all_nodes(/*absent_indexes=*/{0, 3, 6});
  run_for(20s);
  crash_nodes(indexes_by_domain[0]);
  cluster_.get_network().set_filter({});
  run_for(20s);
  EXPECT_TRUE(is_retryable(submit_run(2)));
}

// tests/known_issues/test_creation_quorum.py runs the next five tests, and expects them to fail.
TEST_F(RecordQuorumTest, DISABLED_FullRestartWithThreeAbsentHoldersToleratesADomainLoss) {
  form_cluster(15, 3);
  restart_all_nodes(/*absent_indexes=*/{0, 3, 6});
  run_for(20s);
  crash_nodes({9, 12});
  run_for(20s);
  EXPECT_EQ(count_failed_submissions(2), 0) << "the request awaits absent nodes";
}

TEST_F(RecordQuorumTest, DISABLED_BareMajorityOfALargeOddGroupAcceptsASubmission) {
  form_cluster(7, 7);
  crash_nodes({4, 5, 6});
  run_for(20s);
  EXPECT_TRUE(submit_run(0).has_run()) << "the request awaits absent nodes";
}

TEST_F(RecordQuorumTest, DISABLED_BareMajorityDeniesAnUnknownRun) {
  form_cluster(3, 3);
  crash_nodes({2});
  run_for(20s);
  EXPECT_FALSE(is_retryable(get_run(0))) << "the request awaits absent nodes";
}

TEST_F(RecordQuorumTest, DISABLED_RestartInUnevenDomainsWithAbsentNodesBlocksNoSubmission) {
  for (const char* domain : {"domain0", "domain0", "domain1"}) {
    cluster_.add_node({.failure_domain = domain});
  }
  form_cluster(3, 3);
  crash_nodes({0, 1});
  run_for(20s);
  ASSERT_TRUE(submit_run(3).has_run());
  crash_nodes({5});
  start_nodes({5});
  run_for(20s);
  EXPECT_EQ(count_failed_submissions(3), 0) << "the request awaits absent nodes";
}

TEST_F(RecordQuorumTest, DISABLED_FullRestartBeforeANewDiskHasSettledBlocksNoSubmission) {
  for (const char* domain : {"domain0", "domain0", "domain1"}) {
    cluster_.add_node({.failure_domain = domain});
  }
  form_cluster(4, 4);
  crash_nodes({0, 1, 2, 3, 4});
  scenario_.get_node(2).get_disk() = {};
  start_nodes({2});
  run_for(20s);
  crash_nodes({2, 5, 6});
  start_nodes({0, 1, 3, 4, 5, 6});
  run_for(20s);
  EXPECT_EQ(count_failed_submissions(3), 0) << "the request awaits absent nodes";
}

TEST_F(RecordQuorumTest, BareMajorityOfALargeOddGroupListsTheRuns) {
  form_cluster(7, 7);
  scenario_.submit_job();
  separate_nodes(cluster_, 4);
  run_for(20s);
  const pb::ClientResponse list = list_runs(0);
  EXPECT_EQ(list.runs_size(), 1);
  EXPECT_FALSE(list.has_cluster());
  EXPECT_TRUE(is_retryable(list_runs(4)));
}

TEST_F(RecordQuorumTest, ListOfALargeClusterHasARunThatNoNeighbourKnows) {
  // With these domains, a record has three holders.
  constexpr int kNodeCount = 40;
  for (int index = 0; index < kNodeCount; ++index)
    cluster_.add_node({.failure_domain = fmt::format("domain{}", std::min(index, 2))});
  cluster_.wait_until_formed();
  run_for(10s);
  cluster_.get_network().set_filter([](const NetworkMessage& message) {
    return parse_envelope(message).rumors().runs().empty();
  });
  ASSERT_TRUE(submit_run(0).has_run());
  int complete_list_count = 0;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    cluster_.send_request(node, make_list_request(""), [&](const auto& response) {
      complete_list_count += response.runs_size() == 1;
    });
  }
  run_for(10s);
  EXPECT_EQ(complete_list_count, kNodeCount);
}

TEST_F(RecordQuorumTest, AnswerUnderAnotherRosterProvesNoListComplete) {
  form_cluster(4, 4);
  isolate_node(cluster_, 0);
  cluster_.add_node();
  isolate_node(cluster_, 0);
  run_for(1500ms);
  isolate_node(cluster_, 1);
  scenario_.get_node(0).pause();
  ASSERT_TRUE(submit_run(2).has_run());
  cluster_.get_network().unblock_all();
  cluster_.get_network().set_filter([](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    return message.source_index + message.destination_index == 1 &&
           (envelope.has_run_list_query() || envelope.has_run_list());
  });
  scenario_.get_node(0).resume();
  const pb::ClientResponse list = list_runs(0);
  EXPECT_TRUE(is_retryable(list) || list.has_cluster());
}

TEST_F(RecordQuorumTest, AbandonedCreationWithARetiredHolderBlocksNoList) {
  form_cluster(3, 3);
  cluster_.get_network().set_filter([](const NetworkMessage& message) {
    return !parse_envelope(message).vote_request().has_value();
  });
  ASSERT_TRUE(is_retryable(submit_run(0)));
  cluster_.get_network().set_filter({});
  restore_disks({1});
  run_for(30s);
  crash_nodes({2});
  run_for(10s);
  const pb::ClientResponse list = list_runs(0);
  EXPECT_EQ(list.error_message(), "");
  EXPECT_FALSE(list.has_cluster());
}

// tests/known_issues/test_run_lists.py runs this test, and expects it to fail.
TEST_F(RecordQuorumTest, AbandonedCreationBlocksNoListAfterGrowth) {
  form_cluster(3, 3);
  cluster_.get_network().set_filter([](const NetworkMessage& message) {
    return !parse_envelope(message).vote_request().has_value();
  });
  ASSERT_TRUE(is_retryable(submit_run(0)));
  cluster_.get_network().set_filter({});
  for (int count = 0; count < 4; ++count) cluster_.add_node();
  run_for(60s);
  ASSERT_FALSE(list_runs(0).has_cluster());
  crash_nodes({1, 2});
  run_for(60s);
  const pb::ClientResponse list = list_runs(0);
  ASSERT_EQ(list.error_message(), "");
  EXPECT_FALSE(list.has_cluster()) << "the list awaits absent nodes";
  ASSERT_EQ(list.runs_size(), 1);
  EXPECT_TRUE(list.runs(0).is_unavailable());
}

TEST_F(RecordQuorumTest, AbandonedCreationBlocksNoDrainOfALaterNode) {
  form_cluster(3, 3);
  cluster_.get_network().set_filter([](const NetworkMessage& message) {
    return !parse_envelope(message).vote_request().has_value();
  });
  ASSERT_TRUE(is_retryable(submit_run(0)));
  cluster_.get_network().set_filter({});
  for (int count = 0; count < 6; ++count) cluster_.add_node();
  run_for(60s);
  crash_nodes({1, 2, 8});
  run_for(60s);
  const pb::ClientResponse list = list_runs(0, /*referenced_node_name=*/"n7");
  ASSERT_EQ(list.error_message(), "");
  EXPECT_FALSE(list.has_cluster());
  EXPECT_EQ(list.runs_size(), 0);
  // If the run exists, its holder and a silent node may store something of it.
  for (const char* name : {"n0", "n8"}) EXPECT_EQ(list_runs(0, name).runs_size(), 1) << name;
}

TEST_F(RecordQuorumTest, HalfOfTheNodesListTheRunsThatTheyServe) {
  form_cluster(6, 6);
  scenario_.submit_job();
  drain_nodes({4, 5});
  run_for(20s);
  crash_nodes({3, 4, 5});
  run_for(20s);
  const pb::ClientResponse list = list_runs(0);
  ASSERT_EQ(list.runs_size(), 1);
  EXPECT_FALSE(list.runs(0).is_unavailable());
  EXPECT_FALSE(list.has_cluster());
}

// n0 and n3 are a majority of a group, and n0 may have forgotten a run that they created.
TEST_F(RecordQuorumTest, ReferencesOfAnAnsweringNodeNeedNoCompleteList) {
  form_cluster(3, 3);
  for (int count = 0; count < 2; ++count) cluster_.add_node({.failure_domain = "domain2"});
  run_for(10s);
  scenario_.submit_job();
  crash_nodes({3});
  run_for(30s);
  crash_nodes({0});
  start_nodes({0});
  run_for(10s);
  EXPECT_TRUE(list_runs(1).has_cluster());
  EXPECT_TRUE(list_runs(1, "n3").has_cluster());
  const pb::ClientResponse list = list_runs(1, "n4");
  EXPECT_EQ(list.runs_size(), 1);
  EXPECT_FALSE(list.has_cluster());
}

TEST_F(RecordQuorumTest, RestartOfAllNodesToleratesTwoDeadHoldersInThreeDomains) {
  form_cluster(16, 3);
  scenario_.submit_job();
  for (SimulatedNode& node : cluster_.get_nodes()) node.crash(CrashKind::kPowerLoss);
  for (int index = 0; index < 14; ++index) start_nodes({index});
  run_for(5s);
  EXPECT_TRUE(get_run(0).has_run());
  EXPECT_TRUE(cluster_.execute_request(make_submit_request("next", scenario_.get_job())).has_run());
}

TEST_F(RecordQuorumTest, NodeThatLearnsOfRetiredDisksBeforeTheCatalogDecidesNothing) {
  form_cluster(3, 3);
  scenario_.submit_job();
  run_for(2s);
  cluster_.add_node({.failure_domain = "domain2"});
  isolate_node(cluster_, 2);
  run_for(30s);
  for (const int index : {0, 1}) {
    restore_disks({index});
    run_for(30s);
  }
  ASSERT_EQ(cancel_run(3).run().state(), pb::RUN_STATE_CANCELLED);

  pb::Envelope rumors;
  cluster_.get_network().set_observer(
      [&](const NetworkMessage& message) { rumors = parse_envelope(message); });
  run_for(1s);
  rumors.set_is_reply(false);
  rumors.mutable_rumors()->Clear();
  for (const pb::Member& member :
       load_messages<pb::Member>(scenario_.get_node(3).get_disk().get_stored_state(), "member/")) {
    *rumors.mutable_rumors()->add_members() = member;
  }
  scenario_.get_node(2).receive_message(rumors.SerializeAsString());
  EXPECT_TRUE(is_retryable(get_run(2)));
  EXPECT_TRUE(is_retryable(cancel_run(2)));
}

TEST_F(RecordQuorumTest, RunThatLostMostOfItsDisksFailsInsteadOfUndoingItsOutcome) {
  form_cluster(3, 3);
  cluster_.get_checker().allow_record_loss();
  scenario_.submit_job();
  run_for(2s);
  crash_nodes({0});
  ASSERT_EQ(cancel_run(1).run().state(), pb::RUN_STATE_CANCELLED);
  run_for(1s);
  restore_disks({1, 2});
  start_nodes({0});
  EXPECT_EQ(scenario_.get_status().failure().code(), "record_lost");
}

TEST(LostMajorityTest, FailedRunKeepsItsSavedSlices) {
  Scenario scenario({.problem = {.step_count = 4000, .slice_count = 40, .tolerance = 0}});
  scenario.get_cluster().get_checker().allow_record_loss();
  scenario.submit_job();
  scenario.wait_until_accepted(2);
  scenario.get_loop().run_for(1s);
  for (const int index : {2, 3, 4}) {
    scenario.get_node(index).crash(CrashKind::kPowerLoss);
    scenario.get_node(index).get_disk().restore_image({});
    scenario.get_node(index).start();
  }
  const pb::RunStatus run = scenario.get_status();
  EXPECT_EQ(run.failure().code(), "record_lost");
  ASSERT_GE(run.accepted_count(), 2);
  const pb::ClientRequest request =
      make_fetch_request(run.run_id(), run.slices(1).certificate().output().digest());
  EXPECT_EQ(scenario.get_cluster().execute_request(request).error_message(), "");
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST_F(RecordQuorumTest, SevenSuccessiveLossesLeaveTheRunAvailable) {
  form_cluster(16, 3);
  scenario_.submit_job();
  crash_nodes({5, 8, 11, 14});
  run_for(1min);
  const pb::RunStatus run = scenario_.get_status();
  for (int index = 0; index < 3; ++index) {
    cluster_.get_node(run.record_holder_names(index)).crash(CrashKind::kProcess);
  }
  EXPECT_EQ(scenario_.get_status().record_holder_names_size(), 16);
}

TEST_F(RecordQuorumTest, SevenLossesDuringTwoRebootsLeaveTheRunAvailable) {
  form_cluster(16, 16);
  scenario_.submit_job();
  crash_nodes({1, 2});
  run_for(30s);
  crash_nodes({9, 10, 11, 12, 13, 14, 15});
  start_nodes({1, 2});
  run_for(20s);
  EXPECT_TRUE(get_run(0).has_run());
}

TEST(AddedNodeTest, AddedNodesReplaceDeadHolders) {
  for (const int holder_count : {3, 4, 5, 7}) {
    for (const int added_count : {1, 2, 5}) {
      Scenario scenario({.node_count = holder_count, .solve_duration = 1h});
      scenario.submit_job();
      const int dead_count = (holder_count - 1) / 2;
      for (int index = 1; index <= dead_count; ++index)
        scenario.get_node(index).crash(CrashKind::kProcess);
      scenario.get_loop().run_for(30s);
      for (int count = 0; count < added_count; ++count) scenario.get_cluster().add_node();
      scenario.get_loop().run_for(30s);
      const pb::RunStatus run = scenario.get_status();
      const int64_t live_count =
          std::ranges::count_if(run.record_holder_names(), [&](const std::string& name) {
            return scenario.get_cluster().get_node(name).is_running();
          });
      EXPECT_EQ(live_count, holder_count - dead_count + added_count)
          << holder_count << " " << added_count;
      EXPECT_EQ(scenario.get_violation(), "");
    }
  }
}

TEST_F(RecordQuorumTest, DrainOfOneOfTwoDomainsLeavesTheRecordInBoth) {
  form_cluster(6, 2);
  scenario_.submit_job();
  drain_nodes({1, 3, 5});
  run_for(30s);
  const pb::RunStatus run = scenario_.get_status();
  const int64_t draining_count = std::ranges::count_if(
      run.record_holder_names(),
      [&](const std::string& name) { return cluster_.get_node(name).get_index() % 2 == 1; });
  EXPECT_EQ(2 * draining_count, run.record_holder_names_size());
}

TEST_F(RecordQuorumTest, DrainWhileAHolderIsDownLeavesTheRunAvailable) {
  form_cluster(5, 3);
  scenario_.submit_job();
  crash_nodes({2});
  run_for(30s);
  const auto holder_names = scenario_.get_status().record_holder_names();
  drain_nodes({std::ranges::count(holder_names, "n0") > 0 ? 0 : 3});
  run_for(30s);
  EXPECT_TRUE(get_run(1).has_run());
}

}  // namespace
}  // namespace parareal::simulator
