// Repairs of saved states. Where no client takes part, the tests look only at the disks.
#include <gtest/gtest.h>

#include "protocol/slices/saved_blobs.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

class RepairScenario : public Scenario {
 public:
  // Returns once the run is complete, and its unsaved blobs have expired.
  explicit RepairScenario(const ScenarioOptions& options) : Scenario(options) {
    submit_job();
    get_cluster().wait_for_outcome(get_run_id(), 24h);
    get_loop().run_for(1min);
    status = wait_until_complete();
  }

  std::vector<int> find_copies(const pb::Blob& blob) {
    std::vector<int> indexes;
    for (SimulatedNode& node : get_cluster().get_nodes()) {
      if (node.get_disk().has_durable_blob(blob.digest())) indexes.push_back(node.get_index());
    }
    return indexes;
  }

  int count_blobs_with(size_t copy_count) {
    int blob_count = 0;
    for (const pb::SavedSlice& slice : status.slices()) {
      for (const BlobRole role : list_blob_roles(slice.certificate())) {
        blob_count += find_copies(get_blob(slice.certificate(), role)).size() == copy_count;
      }
    }
    return blob_count;
  }

  void wait_until_repaired(Duration timeout) {
    get_cluster().wait_until_clear(
        [&] { return count_blobs_with(0) + count_blobs_with(1) == 0 ? "" : "copies are missing"; },
        timeout);
  }

  void wait_until_drained(int index) {
    pb::ClientRequest request = make_get_request(get_run_id());
    request.mutable_get_run()->set_referenced_node_name(get_node(index).get_name());
    get_cluster().wait_until_clear(
        [&] {
          const int count = get_cluster().execute_request(request).run().node_reference_count();
          return count == 0 ? "" : "the node is referenced";
        },
        2min);
  }

  void block_background_repairs() {
    get_cluster().get_network().set_filter([](const NetworkMessage& message) {
      return !parse_envelope(message).copy_request().may_replay();
    });
  }

  void fetch_with_failover(const pb::Blob& blob, Duration timeout) {
    const Instant start_time = get_loop().get_time();
    const pb::ClientRequest request = make_fetch_request(get_run_id(), blob.digest());
    auto& nodes = get_cluster().get_nodes();
    for (size_t index = 0;
         get_cluster().execute_request(nodes[index % nodes.size()], request).error_code() != 0;
         ++index) {
      ASSERT_LT(to_seconds(get_loop().get_time() - start_time), to_seconds(timeout));
      ASSERT_EQ(get_violation(), "");
      get_loop().run_for(15s);  // As if every other node were paused.
    }
  }

  void destroy_node(int index) {
    get_node(index).crash(CrashKind::kPowerLoss);
    get_node(index).get_disk().restore_image({});
  }

  void corrupt_copies(const pb::Blob& blob) {
    for (const int index : find_copies(blob)) {
      get_node(index).get_disk().corrupt_blob(blob.digest());
      get_node(index).scrub_blobs();
    }
  }

  void corrupt_all_states() {
    for (const pb::SavedSlice& slice : status.slices()) {
      for (const BlobRole role : list_blob_roles(slice.certificate())) {
        corrupt_copies(get_blob(slice.certificate(), role));
      }
    }
  }

  const pb::Certificate& get_last_certificate() const {
    return status.slices().rbegin()->certificate();
  }

  pb::RunStatus status;
};

TEST(RepairTest, SurvivingCopiesAreCopiedWhileRecomputationsCannotRun) {
  RepairScenario scenario({.problem = {.step_count = 6400, .slice_count = 128}});
  for (SimulatedNode& node : scenario.get_cluster().get_nodes())
    node.set_worker_defect(WorkerDefect::kHangs);
  for (const int index : scenario.find_copies(scenario.status.slices(1).certificate().output()))
    scenario.destroy_node(index);
  scenario.get_loop().run_for(1min);
  EXPECT_GT(scenario.count_blobs_with(0), 16);
  EXPECT_EQ(scenario.count_blobs_with(1), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

// A stall timeout for each slice of the hung node would outlast the first slice's decline.
TEST(RepairTest, ReplayOfAnEndedRunFinishesDespiteAHungNode) {
  RepairScenario scenario({.node_count = 2,
                           .problem = {.step_count = 4000, .slice_count = 40},
                           .solve_duration = 200ms});
  scenario.get_node(1).set_worker_defect(WorkerDefect::kHangs);
  scenario.corrupt_all_states();
  scenario.wait_until_repaired(20min);
  EXPECT_EQ(scenario.get_violation(), "");
}

// A replay has tens of tasks per slice, and an ended run's tasks cause no model fault.
TEST(RepairTest, ReplayOnAHungNodeIsHedgedEarlyAfterAHedgeHasWon) {
  for (const int hung_index : {0, 1, 2}) {
    RepairScenario scenario(
        {.problem = {.step_count = 2000, .slice_count = 20}, .solve_duration = 4s});
    scenario.get_node(hung_index).set_worker_defect(WorkerDefect::kHangs);
    scenario.corrupt_all_states();
    scenario.wait_until_repaired(5min);
    EXPECT_EQ(scenario.get_violation(), "") << "hung_index=" << hung_index;
  }
}

TEST(RepairTest, FullHolderIsReplacedIfAnInputNeedsACopy) {
  Scenario scenario({.node_count = 3, .has_input = true});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.get_node(0).get_disk().set_free_bytes(0);
  scenario.get_loop().run_for(5s);
  cluster.execute_request(scenario.get_node(1),
                          make_submit_request("scenario", scenario.get_job()));
  scenario.wait_until_complete();
  SimulatedNode& added_node = cluster.add_node({.failure_domain = "n0"});
  scenario.get_loop().run_for(20s);
  scenario.get_node(2).crash(CrashKind::kPowerLoss);
  scenario.get_loop().run_for(20s);
  cluster.execute_request(make_removal_request({"n2"}));
  scenario.get_loop().run_for(1min);
  const Digest& digest = scenario.get_job().problem().model().inputs(0).blob().digest();
  EXPECT_TRUE(added_node.get_disk().has_durable_blob(digest));
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RepairTest, InputInOneFailureDomainIsDegraded) {
  Scenario scenario({.node_count = 3, .has_input = true});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (const char* domain : {"n0", "n1", "n2"}) cluster.add_node({.failure_domain = domain});
  scenario.get_loop().run_for(20s);
  scenario.submit_job();
  scenario.wait_until_complete();
  const pb::RunStatus status = scenario.get_status();
  ASSERT_EQ(status.degraded_input_count(), 0);
  const auto is_holder = [&](int index) {
    return std::ranges::count(status.record_holder_names(), scenario.get_node(index).get_name());
  };
  const int intact_domain_index = is_holder(0) && is_holder(3) ? 0 : 1;
  const Digest& digest = scenario.get_job().problem().model().inputs(0).blob().digest();
  for (int index = 0; index < 6; ++index) {
    if (index % 3 == intact_domain_index) continue;
    scenario.get_node(index).get_disk().set_free_bytes(0);
    scenario.get_node(index).get_disk().corrupt_blob(digest);
    scenario.get_node(index).scrub_blobs();
  }
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(scenario.get_status().degraded_input_count(), 1);

  // A holder that has not answered does not count as a copy.
  for (int index = 1; index < 6; ++index) {
    scenario.get_loop().run_for(5min);
    scenario.get_node(index).pause();
    const pb::ClientResponse response =
        cluster.execute_request(scenario.get_node(0), make_get_request(status.run_id()));
    EXPECT_EQ(response.run().degraded_input_count(), 1) << index;
    scenario.get_node(index).resume();
  }
}

// A status awaits only a majority of the holders.
TEST(RepairTest, EveryInfrequentStatusCountsALostInput) {
  RepairScenario scenario({.node_count = 9, .has_input = true});
  scenario.corrupt_copies(scenario.get_job().problem().model().inputs(0).blob());
  for (int count = 0; count < 3; ++count) {
    scenario.get_loop().run_for(1min);
    EXPECT_EQ(scenario.get_status().degraded_input_count(), 1);
  }
}

TEST(RepairTest, DrainCopiesTheStartStatesOfNodesThatWereUnreachable) {
  RepairScenario scenario({.problem = {.step_count = 4000, .slice_count = 40}});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (SimulatedNode& node : cluster.get_nodes()) node.set_worker_defect(WorkerDefect::kHangs);
  const std::vector<int> indexes =
      scenario.find_copies(scenario.status.slices(0).certificate().start_state());
  ASSERT_EQ(indexes.size(), 2);
  for (const int index : indexes) scenario.get_node(index).pause();
  scenario.get_loop().run_for(7s);
  for (const int index : indexes) {
    cluster.execute_request(
        make_mode_request(scenario.get_node(index).get_name(), pb::NODE_MODE_DRAINING));
  }
  scenario.get_loop().run_for(20s);
  for (const int index : indexes) scenario.get_node(index).resume();
  for (const int index : indexes) scenario.wait_until_drained(index);
  for (const int index : indexes) scenario.destroy_node(index);
  EXPECT_EQ(scenario.count_blobs_with(0) + scenario.count_blobs_with(1), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RepairTest, StartStatesWithoutACopyAreReplayed) {
  RepairScenario scenario({});
  for (const pb::SavedSlice& slice : scenario.status.slices())
    scenario.corrupt_copies(slice.certificate().start_state());
  scenario.wait_until_repaired(5min);
  EXPECT_EQ(scenario.get_violation(), "");
}

// A revision that a minority made during a partition may list only disks that are retired since.
TEST(RepairTest, FilesThatTheRecordOmitsAreListedAgainWithoutARecomputation) {
  RepairScenario scenario({});
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    node.set_worker_defect(WorkerDefect::kHangs);
    node.crash(CrashKind::kProcess);
    DiskImage image = node.get_disk().get_image();
    for (auto& [key, value] : image.metadata) {
      pb::SavedSlice slice;
      if (!key.starts_with("saved/") || !slice.ParseFromString(value)) continue;
      for (const BlobRole role : list_blob_roles(slice)) get_mutable_copies(slice, role).Clear();
      value = slice.SerializeAsString();
    }
    node.get_disk().restore_image(std::move(image));
    node.start();
  }
  scenario.get_loop().run_for(1min);
  const pb::RunStatus status = scenario.wait_until_complete();
  for (const pb::SavedSlice& slice : status.slices()) {
    EXPECT_EQ(slice.start_state_copies_size(), 2);
    EXPECT_EQ(slice.output_copies_size(), 2);
  }
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RepairTest, HungRecomputationIsHedgedAndThenEnded) {
  RepairScenario scenario({});
  for (SimulatedNode& node : scenario.get_cluster().get_nodes())
    node.set_worker_defect(WorkerDefect::kHangs);
  scenario.corrupt_copies(scenario.get_last_certificate().output());
  scenario.get_loop().run_for(1min);
  ASSERT_EQ(scenario.count_blobs_with(0), 1);
  for (SimulatedNode& node : scenario.get_cluster().get_nodes())
    node.set_worker_defect(WorkerDefect::kNone);
  scenario.wait_until_repaired(5min);
  wait_for_cleanup(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RepairTest, FetchOfAStateWhoseInputIsLostGetsAnExplicitError) {
  RepairScenario scenario({.has_input = true});
  const pb::Blob& input = scenario.get_job().problem().model().inputs(0).blob();
  const pb::Blob& output = scenario.get_last_certificate().output();
  scenario.corrupt_copies(input);
  scenario.corrupt_copies(output);
  scenario.get_loop().run_for(10s);
  for (const pb::Blob& blob : {input, output}) {
    const pb::ClientResponse response = scenario.get_cluster().execute_request(
        scenario.get_node(0), make_fetch_request(scenario.get_run_id(), blob.digest()));
    EXPECT_NE(response.error_message().find("has no readable copy"), std::string::npos)
        << response.error_message();
  }
}

TEST(RepairTest, SubmissionCountsNoCorruptInputOfAnEarlierRun) {
  RepairScenario scenario({.node_count = 3, .has_input = true});
  const pb::Blob& input = scenario.get_job().problem().model().inputs(0).blob();
  for (const int index : {1, 2}) scenario.get_node(index).get_disk().corrupt_blob(input.digest());
  const pb::ClientResponse response = scenario.get_cluster().execute_request(
      scenario.get_node(0), make_submit_request("second", scenario.get_job()));
  ASSERT_EQ(response.error_message(), "");
  EXPECT_GE(scenario.find_copies(input).size(), 2);
}

TEST(RepairTest, DrainCountsNoCorruptInputOfTheRemainingHolders) {
  RepairScenario scenario({.has_input = true});
  SimulatedCluster& cluster = scenario.get_cluster();
  const pb::Blob& input = scenario.get_job().problem().model().inputs(0).blob();
  for (const int index : {0, 1, 2, 3})
    scenario.get_node(index).get_disk().corrupt_blob(input.digest());
  cluster.execute_request(make_mode_request("n4", pb::NODE_MODE_DRAINING));
  scenario.wait_until_drained(4);
  scenario.destroy_node(4);
  EXPECT_GE(scenario.find_copies(input).size(), 2);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RepairTest, StatusCountsALostStartState) {
  RepairScenario scenario({});
  for (SimulatedNode& node : scenario.get_cluster().get_nodes())
    node.set_worker_defect(WorkerDefect::kHangs);
  scenario.corrupt_copies(scenario.status.slices(0).certificate().start_state());
  scenario.get_loop().run_for(30s);
  EXPECT_EQ(scenario.get_status().degraded_slice_count(), 1);
}

TEST(RepairTest, LostOutputIsRecomputedWhileOtherRunsUseAllSlots) {
  for (const int max_tile_count : {0, 4}) {
    RepairScenario scenario({.problem = {.tolerance = 0}, .max_tile_count = max_tile_count});
    // Other slices than the first run's, so that these runs do not produce the lost output.
    const pb::Job job = make_job(
        scenario.add_problem({.step_count = 6001, .slice_count = 61, .tolerance = 0}), 2min);
    for (int index = 0; index < 60; ++index) {
      scenario.get_cluster().execute_request(make_submit_request(
          std::to_string(index),
          max_tile_count > 0 ? make_job(scenario.get_job().problem(), 5min) : job));
    }
    scenario.get_loop().run_for(30s);
    scenario.corrupt_copies(scenario.get_last_certificate().output());
    scenario.wait_until_repaired(10min);
    EXPECT_EQ(scenario.get_violation(), "") << "max_tile_count=" << max_tile_count;
  }
}

TEST(RepairTest, WideSolveIsRecomputedOnANodeWithEnoughSlots) {
  Scenario scenario({.node_count = 8, .problem = {.slots_per_solve = 2}});
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.add_node({.solve_slot_count = 2});
  cluster.wait_until_formed();
  scenario.submit_job();
  const pb::RunStatus status = scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
  for (SimulatedNode& node : cluster.get_nodes()) {
    const Digest& digest = status.slices().rbegin()->certificate().output().digest();
    if (!node.get_disk().find_blob(digest)) continue;
    node.crash(CrashKind::kPowerLoss);
    node.get_disk().restore_image({});
    node.start();
  }
  scenario.get_loop().run_for(30s);
  EXPECT_EQ(scenario.get_status().degraded_slice_count(), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

// The parameter is the time of a fine solve, in heartbeat intervals.
class LongRecomputationTest : public testing::TestWithParam<int> {};

TEST_P(LongRecomputationTest, ClientThatFailsOverWaitsForOneSolve) {
  const Duration solve_duration = GetParam() * 1s;
  RepairScenario scenario(
      {.node_count = 8, .problem = {.slice_count = 4}, .solve_duration = solve_duration});
  SimulatedCluster& cluster = scenario.get_cluster();
  const pb::Certificate& certificate = scenario.get_last_certificate();
  int early_solve_count = 0;
  const Instant loss_time = scenario.get_loop().get_time();
  const auto get_elapsed_time = [&] { return scenario.get_loop().get_time() - loss_time; };
  cluster.set_task_observer(
      [&](const TaskStart&) { early_solve_count += get_elapsed_time() < 211s; });
  // The background repair must not be what keeps the solve going.
  scenario.block_background_repairs();
  scenario.corrupt_copies(certificate.output());
  scenario.fetch_with_failover(certificate.output(), solve_duration + 20s);
  EXPECT_EQ(early_solve_count, 1);
}

TEST_P(LongRecomputationTest, ReplayTakesNoLongerThanTheRun) {
  const Duration solve_duration = GetParam() * 1s;
  RepairScenario scenario(
      {.problem = {.slice_count = 2, .tolerance = 0}, .solve_duration = solve_duration});
  for (const pb::SavedSlice& slice : scenario.status.slices()) {
    scenario.corrupt_copies(slice.certificate().start_state());
    scenario.corrupt_copies(slice.certificate().output());
  }
  // Without a timing, the hedges of a long solve compete with it for slots, in the run too.
  const Duration run_duration =
      (scenario.status.finished_at_ms() - scenario.status.submitted_at_ms()) * 1ms;
  // The background repair would solve each output beside the replay.
  scenario.block_background_repairs();
  scenario.fetch_with_failover(scenario.get_last_certificate().output(), run_duration + 1min);
  wait_for_cleanup(scenario.get_cluster());
  EXPECT_EQ(scenario.get_violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Repair, LongRecomputationTest, testing::Values(211, 500, 3000));

TEST(RepairTest, SmallStateIsSentOnceOverALinkOnWhichItOutlastsManyCalls) {
  RepairScenario scenario({.node_count = 7, .problem = {.step_count = 100, .slice_count = 1}});
  const pb::Blob& output = scenario.status.slices(0).certificate().output();
  const int node_index = scenario.find_copies(output).front();
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  network.set_conditions({.blob_byte_duration_s = 40.0 / static_cast<double>(output.size_bytes())});
  std::set<int> recipient_indexes;
  network.set_observer([&](const NetworkMessage& message) {
    if (parse_envelope(message).blob_request().digest() == output.digest())
      recipient_indexes.insert(message.source_index);
  });
  scenario.get_node(node_index).crash(CrashKind::kProcess);
  scenario.get_loop().run_for(10min);
  EXPECT_EQ(scenario.find_copies(output).size(), 3);
  EXPECT_EQ(recipient_indexes.size(), 1);
}

// tests/known_issues/test_recovery_limits.py runs this test, and expects it to fail.
TEST(RepairTest, HeldRunRecomputesASliceBeyondAGapInItsRecord) {
  Scenario scenario;
  SimulatedCluster& cluster = scenario.get_cluster();
  std::vector<Digest> digests;
  cluster.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    const pb::SavedSlice& slice = envelope.record_report().saved_slice();
    if (slice.has_certificate() && slice.certificate().slice_index() == 1)
      digests = {slice.certificate().start_state().digest(), slice.certificate().output().digest()};
    return !envelope.has_copy_request() || envelope.copy_request().slice_index() > 0;
  });
  scenario.submit_job();
  cluster.wait_until_clear([&] { return digests.empty() ? "slice 1 is not reported" : ""; }, 1min);
  scenario.get_loop().run_for(1s);
  ASSERT_TRUE(cluster.execute_request(make_hold_request(scenario.get_status(), true)).has_run());
  scenario.get_loop().run_for(1min);
  cluster.get_network().set_filter({});
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash(CrashKind::kProcess);
    for (const Digest& digest : digests) {
      if (node.get_disk().find_blob(digest)) node.get_disk().corrupt_blob(digest);
    }
    node.start();
  }
  scenario.get_loop().run_for(5min);
  for (const Digest& digest : digests) {
    const auto has_copy = [&](SimulatedNode& node) {
      return node.get_disk().has_durable_blob(digest);
    };
    EXPECT_GE(std::ranges::count_if(cluster.get_nodes(), has_copy), kRequiredCopyCount);
  }
  EXPECT_EQ(scenario.get_status().accepted_count(), 0);
  cluster.execute_request(make_hold_request(scenario.get_status(), false));
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RepairTest, DISABLED_LastStartStateOfACompleteRunIsNotReplayedFromTheFirstSlice) {
  Scenario scenario({.problem = {.step_count = 6400, .slice_count = 64}});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  cluster.wait_for_outcome(scenario.get_run_id(), 24h);
  scenario.get_loop().run_for(1min);
  const pb::RunStatus status = scenario.wait_until_complete();
  const pb::Certificate& certificate = status.slices().rbegin()->certificate();
  const Digest& digest = certificate.start_state().digest();
  EXPECT_NE(digest, certificate.predecessor_output_digest());
  int first_index = certificate.slice_index();
  cluster.set_task_observer([&](const TaskStart& start) {
    first_index = std::min(first_index, start.task.slice_index());
  });
  for (SimulatedNode& node : cluster.get_nodes()) {
    node.crash(CrashKind::kProcess);
    if (node.get_disk().find_blob(digest)) node.get_disk().corrupt_blob(digest);
    node.start();
  }
  cluster.wait_until_clear(
      [&] {
        return cluster.execute_request(make_fetch_request(scenario.get_run_id(), digest))
            .error_message();
      },
      1h);
  scenario.get_loop().run_for(5min);
  EXPECT_EQ(scenario.get_violation(), "");
  EXPECT_GT(first_index, 16);
}

}  // namespace
}  // namespace parareal::simulator
