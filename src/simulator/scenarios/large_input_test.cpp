// Submissions whose inputs take longer to copy than any single timeout.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/input_parts.h"
#include "common/run_id.h"
#include "scheme/oracles/in_process_executor.h"
#include "simulator/client_requests.h"
#include "simulator/scenario.h"
#include "simulator/simulated_cluster.h"
#include "simulator/test_jobs.h"

namespace parareal::simulator {
namespace {

// Each part has `value_count` doubles, by default 16 MB.
pb::Job make_job_with_parts(ReferenceSet& references, int part_count,
                            int64_t value_count = 2'000'000,
                            Duration solve_duration = std::chrono::seconds(1)) {
  pb::Problem problem = make_test_problem({});
  InProcessRun run = *run_in_process(get_test_model(), problem);
  for (int index = 0; index < part_count; ++index) {
    pb::ModelInput& input = *problem.mutable_model()->add_inputs();
    input.set_name(format_part_name("forcing", index));
    input.add_shape(value_count);
    input.mutable_blob()->set_digest(
        compute_digest(fmt::format("{}/{}", input.name(), value_count)));
    input.mutable_blob()->set_size_bytes(value_count * sizeof(double));
  }
  return make_job(references.add_reference(problem, std::move(run)).get_problem(), solve_duration);
}

TEST(LargeInputTest, FirstSubmissionCreatesTheRunOverAGigabitNetwork) {
  ReferenceSet references;
  const pb::Job job = make_job_with_parts(references, 114);
  SimulatedCluster cluster(references, {});
  for (int index = 0; index < 3; ++index) cluster.add_node();
  cluster.wait_until_formed();

  // The simulated client's timeout is shorter than the copies, and it does not submit again.
  cluster.execute_request(cluster.get_nodes()[0], make_submit_request("large", job));
  cluster.wait_until_clear(
      [&] {
        return cluster.execute_request(make_get_request(compute_run_id("large"))).error_message();
      },
      std::chrono::seconds(120));
  EXPECT_EQ(cluster.get_loop().get_violation().value_or(""), "");
}

TEST(LargeInputTest, JobIsRefusedWhileMostHoldersAreNearlyFull) {
  ReferenceSet references;
  const pb::ClientRequest request =
      make_submit_request("large", make_job_with_parts(references, 1));
  SimulatedCluster cluster(references, {});
  for (int index = 0; index < 3; ++index) cluster.add_node().get_disk().set_free_bytes(8 << 20);
  cluster.add_node();
  SimulatedNode& added_node = cluster.add_node();
  cluster.get_loop().run_for(std::chrono::seconds(20));
  const pb::ClientResponse refusal = cluster.execute_request(added_node, request);
  EXPECT_TRUE(has_error(refusal, ErrorCode::kResourceExhausted));
  EXPECT_NE(refusal.error_message().find("n0, n1, n2 are full"), std::string::npos)
      << refusal.error_message();
}

// n2 owns more started slices than its roster entry can list as declined.
TEST(LargeInputTest, SlicesOfManyRunsLeaveANodeWithoutSpace) {
  constexpr int kRunCount = 100;
  ReferenceSet references;
  const pb::Job job = make_job_with_parts(references, 1, 2'000'000, std::chrono::seconds(10));
  SimulatedCluster cluster(references, {});
  for (int index = 0; index < 3; ++index) cluster.add_node({.solve_slot_count = 64});
  cluster.wait_until_formed();
  cluster.get_node("n2").get_disk().set_free_bytes(8 << 20);
  for (int index = 0; index < kRunCount; ++index) {
    cluster.execute_request(cluster.get_node("n0"),
                            make_submit_request(fmt::format("run-{}", index), job));
  }
  cluster.get_loop().run_for(std::chrono::minutes(4));
  for (int index = 0; index < kRunCount; ++index) {
    const std::string run_id = compute_run_id(fmt::format("run-{}", index));
    EXPECT_EQ(cluster.execute_request(make_get_request(run_id)).run().state(),
              pb::RUN_STATE_COMPLETE)
        << "run_id=" << run_id;
  }
  EXPECT_EQ(cluster.get_loop().get_violation().value_or(""), "");
}

// Of the nodes n0 to n2, the last has too little space for the input.
class NearlyFullHolderTest : public testing::Test {
 protected:
  NearlyFullHolderTest() {
    for (int index = 0; index < 3; ++index) cluster_.add_node();
    cluster_.wait_until_formed();
    cluster_.get_node("n2").get_disk().set_free_bytes(8 << 20);
  }
  void TearDown() override { EXPECT_EQ(cluster_.get_loop().get_violation().value_or(""), ""); }

  void store_ended_run() {
    submit_job("large", job_);
    cluster_.execute_request(make_cancel_request(compute_run_id("large")));
    run_for_minute();
  }
  void run_for_minute() { cluster_.get_loop().run_for(std::chrono::minutes(1)); }
  void expect_drain_to_end() {
    EXPECT_EQ(drain_node("n1"), 0);
    EXPECT_EQ(find_drain_obstacle("n1"), "");
  }
  std::string find_drain_obstacle(const std::string& name) {
    return cluster_.execute_request(make_drain_check_request(name)).departure().obstacle();
  }
  // Returns the node's reference count after a minute.
  int drain_node(const std::string& name) {
    cluster_.execute_request(make_mode_request(name, pb::NODE_MODE_DRAINING));
    run_for_minute();
    pb::ClientRequest request = make_get_request(compute_run_id("large"));
    request.mutable_get_run()->set_referenced_node_name(name);
    return cluster_.execute_request(request).run().node_reference_count();
  }
  void expect_spare_node_to_copy_input(bool is_lost_node_removed) {
    store_ended_run();
    expect_copy_after_node_loss(cluster_.add_node({.failure_domain = "n2"}), is_lost_node_removed);
  }
  void expect_copy_after_node_loss(SimulatedNode& spare_node, bool is_lost_node_removed) {
    run_for_minute();
    cluster_.get_node("n1").crash(CrashKind::kPowerLoss);
    run_for_minute();
    if (is_lost_node_removed) cluster_.execute_request(make_removal_request({"n1"}));
    run_for_minute();
    EXPECT_TRUE(has_input(spare_node)) << "the spare node lacks the input";
  }
  bool has_input(SimulatedNode& node) const {
    return node.get_disk().has_durable_blob(job_.problem().model().inputs(0).blob().digest());
  }
  SimulatedNode& store_input_on_spare_node() {
    store_ended_run();
    SimulatedNode& spare_node = cluster_.add_node({.failure_domain = "n0"});
    expect_copy_after_node_loss(spare_node, /*is_lost_node_removed=*/true);
    return spare_node;
  }
  int count_copy_requests(Duration duration) {
    int request_count = 0;
    cluster_.get_network().set_observer([&](const NetworkMessage& message) {
      request_count += parse_envelope(message).has_copy_request();
    });
    cluster_.get_loop().run_for(duration);
    cluster_.get_network().set_observer([](const NetworkMessage&) {});
    return request_count;
  }
  void submit_job(const std::string& request_id, const pb::Job& job) {
    EXPECT_EQ(
        cluster_.execute_request(cluster_.get_node("n0"), make_submit_request(request_id, job))
            .error_message(),
        "");
  }
  void expect_completion(const std::string& request_id, Duration timeout) {
    EXPECT_EQ(cluster_.wait_for_outcome(compute_run_id(request_id), timeout).run().state(),
              pb::RUN_STATE_COMPLETE)
        << "request_id=" << request_id;
  }

  ReferenceSet references_;
  const pb::Job job_ = make_job_with_parts(references_, 1);
  SimulatedCluster cluster_{references_, {}};
};

TEST_F(NearlyFullHolderTest, RunsCompleteIfEachInputIsMissingOnAnotherNode) {
  submit_job("first", make_job_with_parts(references_, 1, 1'500'000, std::chrono::seconds(30)));
  cluster_.get_node("n1").get_disk().set_free_bytes(2 << 20);
  submit_job("second", make_job_with_parts(references_, 1, 500'000, std::chrono::seconds(30)));
  expect_completion("first", std::chrono::hours(1));
  expect_completion("second", std::chrono::hours(1));
}

TEST_F(NearlyFullHolderTest, MissingInputBlocksNoRepairOrSubmissionOfOtherRuns) {
  const pb::Job job_without_inputs = make_job_with_parts(references_, 0);
  submit_job("stored", job_without_inputs);
  expect_completion("stored", std::chrono::minutes(1));
  submit_job("large", make_job(job_.problem(), std::chrono::hours(1)));
  cluster_.get_loop().run_for(std::chrono::seconds(5));
  cluster_.get_node("n1").crash(CrashKind::kPowerLoss);
  run_for_minute();

  const pb::ClientResponse response =
      cluster_.execute_request(make_get_request(compute_run_id("stored")));
  ASSERT_GT(response.run().slices_size(), 0);
  for (const auto& slice : response.run().slices()) {
    for (const char* name : {"n0", "n2"}) {
      EXPECT_TRUE(cluster_.get_node(name).get_disk().has_durable_blob(
          slice.certificate().output().digest()))
          << "name=" << name;
    }
  }
  // At equal priority it would wait for a solve of "large", which has the only slot of n0.
  pb::Job urgent_job = job_without_inputs;
  urgent_job.set_priority(pb::PRIORITY_URGENT);
  submit_job("next", urgent_job);
  expect_completion("next", std::chrono::minutes(1));
}

TEST_F(NearlyFullHolderTest, SlicesLeaveTheNode) {
  for (const char* request_id : {"first", "second", "third"}) {
    submit_job(request_id, job_);
    cluster_.get_loop().run_for(std::chrono::seconds(50));
    EXPECT_EQ(cluster_.execute_request(make_get_request(compute_run_id(request_id))).run().state(),
              pb::RUN_STATE_COMPLETE)
        << "the run is incomplete after 50 s";
  }
}

TEST_F(NearlyFullHolderTest, RunResumesAfterEveryActiveNodeHasDeclinedASlice) {
  submit_job("large", make_job(job_.problem(), std::chrono::seconds(10)));
  SimulatedNode& added_node = cluster_.add_node();
  added_node.get_disk().set_free_bytes(8 << 20);
  cluster_.wait_until_formed();
  for (const char* name : {"n0", "n1"}) {
    cluster_.execute_request(make_mode_request(name, pb::NODE_MODE_DRAINING));
  }
  cluster_.get_loop().run_for(std::chrono::minutes(2));
  EXPECT_NE(cluster_.execute_request(make_get_request(compute_run_id("large"))).run().state(),
            pb::RUN_STATE_COMPLETE);
  for (SimulatedNode* node : {&cluster_.get_node("n2"), &added_node}) {
    node->get_disk().set_free_bytes(1 << 30);
  }
  expect_completion("large", std::chrono::minutes(2));
}

TEST_F(NearlyFullHolderTest, SpareNodeInTheDomainOfTheLastCopyCopiesTheInput) {
  store_ended_run();
  expect_copy_after_node_loss(cluster_.add_node({.failure_domain = "n0"}),
                              /*is_lost_node_removed=*/true);
}

TEST_F(NearlyFullHolderTest, SpareNodeInThatDomainCopiesTheInputWhileAHolderIsFull) {
  cluster_.get_node("n2").get_disk().set_free_bytes(0);
  store_ended_run();
  expect_copy_after_node_loss(cluster_.add_node({.failure_domain = "n0"}),
                              /*is_lost_node_removed=*/false);
}

TEST_F(NearlyFullHolderTest, SpareCopyIsRequestedOnceAndDeletedWithItsRun) {
  SimulatedNode& spare_node = store_input_on_spare_node();
  SimulatedNode& added_node = cluster_.add_node({.failure_domain = "n0"});
  EXPECT_EQ(count_copy_requests(std::chrono::minutes(15)), 0);
  EXPECT_TRUE(has_input(spare_node));
  EXPECT_FALSE(has_input(added_node));
  cluster_.execute_request(make_delete_request(compute_run_id("large")));
  cluster_.get_loop().run_for(std::chrono::minutes(15));
  EXPECT_FALSE(has_input(spare_node));
}

TEST_F(NearlyFullHolderTest, RefusedSpareCopyIsNotRequestedAgain) {
  store_ended_run();
  SimulatedNode& spare_node = cluster_.add_node({.failure_domain = "n0"});
  run_for_minute();
  spare_node.get_disk().set_free_bytes(8 << 20);
  cluster_.get_node("n1").crash(CrashKind::kPowerLoss);
  EXPECT_GT(count_copy_requests(std::chrono::minutes(1)), 0);
  EXPECT_EQ(count_copy_requests(std::chrono::minutes(5)), 0);
  EXPECT_FALSE(has_input(spare_node));
}

TEST_F(NearlyFullHolderTest, SpareCopyRestoresTheInputAfterTheLossOfTheLastHolderWithIt) {
  store_input_on_spare_node();
  SimulatedNode& holder = cluster_.get_node("n0");
  holder.crash(CrashKind::kProcess);
  holder.get_disk().restore_image({});
  holder.start();
  cluster_.get_loop().run_for(std::chrono::minutes(3));
  EXPECT_TRUE(has_input(holder));
}

TEST_F(NearlyFullHolderTest, SpareNodeCopiesTheInputOnceItHasSpace) {
  store_ended_run();
  SimulatedNode& spare_node = cluster_.add_node({.failure_domain = "n2"});
  run_for_minute();
  spare_node.crash(CrashKind::kProcess);
  spare_node.get_disk().set_free_bytes(12 << 20);
  spare_node.start();
  run_for_minute();
  spare_node.get_disk().set_free_bytes(22 << 20);
  expect_copy_after_node_loss(spare_node, /*is_lost_node_removed=*/true);
}

TEST_F(NearlyFullHolderTest, SpareNodeCopiesTheInputAfterARemoval) {
  expect_spare_node_to_copy_input(/*is_lost_node_removed=*/true);
}

TEST_F(NearlyFullHolderTest, SpareNodeCopiesTheInputWhileAHolderIsDown) {
  expect_spare_node_to_copy_input(/*is_lost_node_removed=*/false);
}

TEST_F(NearlyFullHolderTest, NodeDoesNotRequestTheInput) {
  store_ended_run();
  int request_count = 0;
  cluster_.get_network().set_observer([&](const NetworkMessage& message) {
    request_count += parse_envelope(message).has_blob_request();
  });
  run_for_minute();
  EXPECT_EQ(request_count, 0);
}

TEST_F(NearlyFullHolderTest, DrainMovesTheInputToASpareNode) {
  store_ended_run();
  cluster_.add_node({.failure_domain = "n2"});
  run_for_minute();
  expect_drain_to_end();
}

TEST_F(NearlyFullHolderTest, DrainAwaitsNoCopyThatCannotBeStored) {
  store_ended_run();
  cluster_.add_node();
  for (int count = 0; count < 3; ++count) cluster_.add_node().get_disk().set_free_bytes(8 << 20);
  run_for_minute();
  expect_drain_to_end();
}

// The failure domains are {n0, n3}, {n1, n4} and {n2, n5}. The last has no space for the input.
class NearlyFullDomainTest : public NearlyFullHolderTest {
 protected:
  NearlyFullDomainTest() {
    for (const char* domain : {"n0", "n1", "n2"}) cluster_.add_node({.failure_domain = domain});
    cluster_.get_node("n5").get_disk().set_free_bytes(8 << 20);
    run_for_minute();
    store_ended_run();
    EXPECT_EQ(drain_node("n4"), 0);
  }

  int count_degraded_inputs() {
    const pb::ClientRequest request = make_get_request(compute_run_id("large"));
    return cluster_.execute_request(request).run().degraded_input_count();
  }
};

TEST_F(NearlyFullDomainTest, DrainEndsOnlyOnceASecondDomainHasSpace) {
  EXPECT_EQ(drain_node("n1"), 1);
  for (const char* name : {"n2", "n5"}) cluster_.get_node(name).get_disk().set_free_bytes(1 << 30);
  expect_drain_to_end();
  EXPECT_TRUE(has_input(cluster_.get_node("n2")) || has_input(cluster_.get_node("n5")));
}

TEST_F(NearlyFullDomainTest, DrainEndsOnlyOnceAnAddedNodeHasTheInput) {
  EXPECT_EQ(drain_node("n1"), 1);
  SimulatedNode& added_node = cluster_.add_node({.failure_domain = "n1"});
  expect_drain_to_end();
  EXPECT_TRUE(has_input(added_node));
}

TEST_F(NearlyFullDomainTest, HolderOfTheSecondDomainIsRemovedAndReleasedOnlyOnceItIsLost) {
  drain_node("n1");
  const pb::ClientRequest removal = make_removal_request({"n1"});
  EXPECT_THAT(cluster_.execute_request(cluster_.get_node("n0"), removal).error_message(),
              testing::HasSubstr(compute_run_id("large")));
  cluster_.get_node("n1").crash(CrashKind::kPowerLoss);
  EXPECT_EQ(cluster_.execute_request(removal).error_message(), "");
  EXPECT_EQ(drain_node("n1"), 0);
}

TEST_F(NearlyFullDomainTest, DeadHolderIsReplacedWhileADrainIsBlocked) {
  drain_node("n1");
  cluster_.get_node("n3").crash(CrashKind::kPowerLoss);
  SimulatedNode& added_node = cluster_.add_node({.failure_domain = "n0"});
  run_for_minute();
  EXPECT_TRUE(has_input(added_node));
  EXPECT_EQ(drain_node("n3"), 0);
}

TEST_F(NearlyFullDomainTest, LostInputBlocksNoDrain) {
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!has_input(node)) continue;
    node.get_disk().corrupt_blob(job_.problem().model().inputs(0).blob().digest());
    node.scrub_blobs();
  }
  expect_drain_to_end();
}

TEST_F(NearlyFullDomainTest, DrainOfAStoppedHolderAwaitsASecondDomain) {
  cluster_.get_node("n1").crash(CrashKind::kProcess);
  run_for_minute();
  drain_node("n1");
  for (const char* name : {"n1", "n4"}) {  // The second has a copy, but no record.
    EXPECT_THAT(find_drain_obstacle(name), testing::HasSubstr(compute_run_id("large")));
  }
  SimulatedNode& added_node = cluster_.add_node({.failure_domain = "n1"});
  run_for_minute();
  for (const char* name : {"n1", "n4"}) EXPECT_EQ(find_drain_obstacle(name), "");
  EXPECT_TRUE(has_input(added_node));
}

TEST_F(NearlyFullDomainTest, SpareNodeReplacesAFullHolderThatBlocksADrain) {
  cluster_.add_node({.failure_domain = "n2"});
  run_for_minute();
  expect_drain_to_end();
  EXPECT_EQ(count_degraded_inputs(), 0);
}

}  // namespace
}  // namespace parareal::simulator
