// The release of copies that other nodes have replaced.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

class CopyReleaseTest : public testing::Test {
 protected:
  void SetUp() override {
    scenario_.submit_job();
    const pb::SavedSlice slice = scenario_.wait_until_complete().slices(0);
    digest_ = slice.certificate().output().digest();
    node_ = &cluster_.get_node(slice.output_copies(0).name());
    loop_.run_for(1min);
    ASSERT_EQ(count_copies(), 2);
  }
  void TearDown() override { EXPECT_EQ(scenario_.get_violation(), ""); }

  static ScenarioOptions make_options() {
    ScenarioOptions options;
    options.problem.slice_count = 1;
    return options;
  }
  int count_copies() {
    return std::ranges::count_if(cluster_.get_nodes(), [&](SimulatedNode& node) {
      return node.get_disk().has_durable_blob(digest_);
    });
  }
  bool has_copy() { return node_->get_disk().has_durable_blob(digest_); }
  SimulatedNode& get_listed_node(int index) {
    return cluster_.get_node(scenario_.get_status().slices(0).output_copies(index).name());
  }
  void drain_and_resume(const std::vector<SimulatedNode*>& nodes) {
    for (const pb::NodeMode mode : {pb::NODE_MODE_DRAINING, pb::NODE_MODE_ACTIVE}) {
      for (SimulatedNode* node : nodes) {
        cluster_.execute_request(make_mode_request(node->get_name(), mode));
      }
      if (mode == pb::NODE_MODE_DRAINING) loop_.run_for(30s);
    }
  }

  Scenario scenario_{make_options()};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  EventLoop& loop_ = scenario_.get_loop();
  Digest digest_;
  SimulatedNode* node_ = nullptr;  // Has the first copy of the output `digest_`.
};

TEST_F(CopyReleaseTest, TwoDrainedNodesReleaseTheirCopiesAtOnce) {
  drain_and_resume({node_, &get_listed_node(1)});
  ASSERT_EQ(count_copies(), 4);
  loop_.run_for(1min);
  EXPECT_EQ(count_copies(), 2);
  EXPECT_FALSE(has_copy());
  EXPECT_EQ(scenario_.get_status().degraded_slice_count(), 0);
}

TEST_F(CopyReleaseTest, NodeReleasesTheCopyThatWasReplacedDuringItsOutage) {
  node_->crash(CrashKind::kProcess);
  loop_.run_for(1min);
  ASSERT_EQ(count_copies(), 3);
  node_->start();
  loop_.run_for(1min);
  EXPECT_FALSE(has_copy());
  // The record still lists the released copy with its old boot ID, which must not prevent a repair.
  SimulatedNode& lost_node = get_listed_node(0);
  lost_node.crash(CrashKind::kProcess);
  lost_node.get_disk().restore_image({});
  loop_.run_for(1min);
  EXPECT_EQ(count_copies(), 2);
}

TEST_F(CopyReleaseTest, ReleasedCopyIsNotReportedWhileAReplacementIsDown) {
  node_->crash(CrashKind::kProcess);
  loop_.run_for(1min);
  node_->start();
  loop_.run_for(1min);
  ASSERT_FALSE(has_copy());
  get_listed_node(0).crash(CrashKind::kProcess);
  loop_.run_for(8s);  // It counts as dead, but is not replaced yet.
  const pb::RunStatus status =
      cluster_.execute_request(*node_, make_get_request(scenario_.get_run_id())).run();
  ASSERT_EQ(status.degraded_slice_count(), 1);
  for (const pb::NodeReference& copy : status.slices(0).output_copies()) {
    EXPECT_TRUE(cluster_.get_node(copy.name()).get_disk().has_durable_blob(digest_)) << copy.name();
  }
}

TEST_F(CopyReleaseTest, CopyStaysUntilItsReplacementsAnswer) {
  drain_and_resume({node_});
  const int silent_index = get_listed_node(0).get_index();
  cluster_.get_network().set_filter([=](const NetworkMessage& message) {
    return message.source_index != silent_index || !parse_envelope(message).has_copy_result();
  });
  loop_.run_for(5min);
  EXPECT_TRUE(has_copy());
  cluster_.get_network().set_filter(nullptr);
  loop_.run_for(11min);
  EXPECT_FALSE(has_copy());
}

TEST_F(CopyReleaseTest, SurplusCopyRepairsCorruptReplacements) {
  drain_and_resume({node_});
  for (const int index : {0, 1}) get_listed_node(index).get_disk().corrupt_blob(digest_);
  for (SimulatedNode& node : cluster_.get_nodes())
    node.set_worker_defect(WorkerDefect::kCannotStart);
  loop_.run_for(5min);
  EXPECT_GE(count_copies(), 2);
}

// A minority of the record holders can list the copy again, with the boot ID that confirmed it.
TEST_F(CopyReleaseTest, NoBootIdThatConfirmedAReleasedCopyStaysCurrent) {
  const uint64_t confirming_boot_id = scenario_.get_status().slices(0).output_copies(0).boot_id();
  uint64_t boot_id = confirming_boot_id;
  cluster_.get_network().set_filter([&](const NetworkMessage& message) {
    if (message.source_index == node_->get_index())
      boot_id = parse_envelope(message).sender().boot_id();
    return true;
  });
  drain_and_resume({node_});
  ASSERT_TRUE(loop_.run_until([&] { return !has_copy(); }, 1min));
  EXPECT_NE(boot_id, confirming_boot_id);
}

TEST_F(CopyReleaseTest, CopyRequestDuringTheVerificationAbortsTheRelease) {
  drain_and_resume({node_});
  std::vector<pb::Envelope> delayed_replies;
  cluster_.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (message.destination_index != node_->get_index() || !envelope.has_copy_result()) return true;
    delayed_replies.push_back(envelope);
    return false;
  });
  ASSERT_TRUE(loop_.run_until([&] { return !delayed_replies.empty(); }, 1min));
  pb::Envelope request = delayed_replies.front();
  request.set_is_reply(false);
  request.set_run_id(scenario_.get_run_id());
  request.mutable_copy_request()->set_digest(digest_);
  node_->receive_message(request.SerializeAsString());
  loop_.run_for(1s);
  cluster_.get_network().set_filter(nullptr);
  for (const pb::Envelope& reply : delayed_replies)
    node_->receive_message(reply.SerializeAsString());
  loop_.run_for(15s);
  EXPECT_TRUE(has_copy());
}

}  // namespace
}  // namespace parareal::simulator
