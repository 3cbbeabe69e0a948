// How long nodes keep the inputs of refused submissions and of deleted runs.
#include <gtest/gtest.h>

#include "protocol/blobs/blob_table.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

class InputRetentionTest : public testing::Test {
 protected:
  pb::ClientResponse submit_job(int node_index) {
    return cluster_.execute_request(scenario_.get_node(node_index),
                                    make_submit_request("scenario", scenario_.get_job()));
  }
  void drop_messages(const std::function<bool(const pb::Envelope&)>& should_drop) {
    cluster_.get_network().set_filter(
        [=](const NetworkMessage& message) { return !should_drop(parse_envelope(message)); });
  }
  int count_input_copies() {
    const Digest& digest = scenario_.get_job().problem().model().inputs(0).blob().digest();
    return std::ranges::count_if(cluster_.get_nodes(), [&](SimulatedNode& node) {
      return node.get_disk().get_image().blobs.contains(digest);
    });
  }
  void TearDown() override { EXPECT_EQ(scenario_.get_violation(), ""); }

  Scenario scenario_{{.node_count = 3, .has_input = true}};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
};

TEST_F(InputRetentionTest, DeletionFreesTheUploadAndTheCopiesOfARefusedAttempt) {
  drop_messages([](const pb::Envelope& message) { return message.has_vote_request(); });
  ASSERT_TRUE(has_error(submit_job(0), ErrorCode::kUnavailable));
  drop_messages([](const pb::Envelope&) { return false; });
  ASSERT_EQ(submit_job(1).error_message(), "");
  scenario_.wait_until_complete();
  cluster_.execute_request(make_delete_request(scenario_.get_run_id()));
  scenario_.get_loop().run_for(1min);
  EXPECT_EQ(count_input_copies(), 0);
}

TEST_F(InputRetentionTest, UploadOutlivesDeletedRunWithTheSameInput) {
  ASSERT_EQ(submit_job(0).error_message(), "");
  scenario_.wait_until_complete();
  pb::ClientRequest renewal;
  renewal.mutable_renew_uploads()->add_digests(
      scenario_.get_job().problem().model().inputs(0).blob().digest());
  cluster_.execute_request(scenario_.get_node(0), renewal);
  cluster_.execute_request(make_delete_request(scenario_.get_run_id()));
  scenario_.get_loop().run_for(kUploadLifetime / 2);
  EXPECT_EQ(count_input_copies(), 1);
  scenario_.get_loop().run_for(kUploadLifetime);
  EXPECT_EQ(count_input_copies(), 0);
}

TEST_F(InputRetentionTest, InputsExpireIfNoNodeWasAskedToAcceptTheRun) {
  drop_messages([](const pb::Envelope& message) { return message.has_vote_request(); });
  ASSERT_TRUE(has_error(submit_job(0), ErrorCode::kUnavailable));
  scenario_.get_loop().run_for(kUploadLifetime / 2);
  EXPECT_EQ(count_input_copies(), 3);
  scenario_.get_loop().run_for(kUploadLifetime);
  EXPECT_EQ(count_input_copies(), 0);
}

TEST_F(InputRetentionTest, InputsExpireIfTooFewHoldersStoredThem) {
  drop_messages([](const pb::Envelope& message) { return message.has_copy_result(); });
  ASSERT_TRUE(has_error(submit_job(0), ErrorCode::kUnavailable));
  scenario_.get_loop().run_for(kUploadLifetime + 1min);
  EXPECT_EQ(count_input_copies(), 0);
}

TEST_F(InputRetentionTest, AbortKeepsTheInputsOfAnotherSubmissionThatMayBeDecided) {
  drop_messages([](const pb::Envelope& message) { return message.vote_request().has_value(); });
  ASSERT_TRUE(has_error(submit_job(0), ErrorCode::kUnavailable));
  drop_messages([](const pb::Envelope& message) { return message.has_vote_request(); });
  ASSERT_TRUE(has_error(submit_job(1), ErrorCode::kUnavailable));
  // A restarted node no longer knows which submissions rely on its pin.
  scenario_.get_node(2).crash(CrashKind::kProcess);
  scenario_.get_node(2).start();
  scenario_.get_loop().run_for(10s);
  ASSERT_TRUE(has_error(submit_job(1), ErrorCode::kUnavailable));
  scenario_.get_loop().run_for(kUploadLifetime + 1min);
  EXPECT_EQ(count_input_copies(), 3);
}

}  // namespace
}  // namespace parareal::simulator
