// The background work of run records. A read would do some of it, so the tests inspect the disks.
#include <gtest/gtest.h>

#include "protocol/record/record_state.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr TestProblemOptions kOneSlice{.step_count = 10, .slice_count = 1};
constexpr int64_t kEightDaysMs = int64_t{8} * 86'400'000;

// With nine runs on three nodes, each node is the first holder of some.
std::vector<std::string> submit_runs(Scenario& scenario, int run_count = 9,
                                     double retention_days = 0) {
  pb::Job job = scenario.get_job();
  job.set_retention_days(retention_days);
  std::vector<std::string> run_ids(run_count);
  for (int index = 0; index < run_count; ++index) {
    const pb::ClientRequest request = make_submit_request(fmt::format("run-{}", index), job);
    run_ids[index] = scenario.get_cluster().execute_request(request).run().run_id();
  }
  return run_ids;
}

// Empty if the disk has no record of the run.
pb::RunSummary read_summary(SimulatedNode& node, const std::string& run_id) {
  const auto records = load_messages<pb::StoredRecord>(node.get_disk().get_stored_state(),
                                                       kRecordKeyPrefix + run_id);
  return records.empty() ? pb::RunSummary() : records.front().decided().summary();
}

void expect_complete_records(Scenario& scenario, const std::vector<std::string>& run_ids) {
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    for (const std::string& run_id : run_ids) {
      EXPECT_EQ(read_summary(node, run_id).state(), pb::RUN_STATE_COMPLETE)
          << node.get_name() << " " << run_id;
    }
  }
  EXPECT_EQ(scenario.get_violation(), "");
}

void restart_with_image(SimulatedNode& node, DiskImage image) {
  node.crash(CrashKind::kProcess);
  node.get_disk().restore_image(std::move(image));
  node.start();
}

const Digest& get_input_digest(const Scenario& scenario) {
  return scenario.get_job().problem().model().inputs(0).blob().digest();
}

// As with a full disk, n2 stores metadata but no blobs.
void submit_without_blobs_for_last_node(Scenario& scenario) {
  scenario.get_cluster().get_network().set_filter([](const NetworkMessage& message) {
    return message.source_index != 2 || !parse_envelope(message).has_blob_request();
  });
  scenario.get_cluster().execute_request(scenario.get_node(0),
                                         make_submit_request("scenario", scenario.get_job()));
}

TEST(RecordMaintenanceTest, HolderThatWasDownAtTheCreationFetchesTheRecords) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice});
  scenario.get_node(2).crash(CrashKind::kProcess);
  const std::vector<std::string> run_ids = submit_runs(scenario);
  scenario.get_loop().run_for(1min);
  scenario.get_node(2).start();
  scenario.get_loop().run_for(15s);
  expect_complete_records(scenario, run_ids);
}

TEST(RecordMaintenanceTest, HolderThatWasCutOffFetchesTheRecordsAndTheirOutcomes) {
  for (const bool misses_creation : {false, true}) {
    Scenario scenario({.node_count = 3, .problem = kOneSlice});
    if (misses_creation) isolate_node(scenario.get_cluster(), 2);
    const std::vector<std::string> run_ids = submit_runs(scenario);
    isolate_node(scenario.get_cluster(), 2);
    scenario.get_loop().run_for(1min);
    scenario.get_cluster().get_network().unblock_all();
    scenario.get_loop().run_for(15s);
    expect_complete_records(scenario, run_ids);
  }
}

TEST(RecordMaintenanceTest, FirstHolderRestoresCopiesAfterItsRestart) {
  Scenario scenario({.node_count = 3});
  scenario.submit_job();
  const pb::RunStatus run = scenario.wait_until_complete();
  scenario.get_loop().run_for(1min);
  SimulatedNode& holder = scenario.get_cluster().get_node(run.record_holder_names(0));
  // The catch-up ends after the last change of the membership.
  scenario.get_cluster().get_network().set_filter(
      [](const NetworkMessage& message) { return !parse_envelope(message).has_record_sync(); });
  restart_with_image(holder, {holder.get_disk().get_image().metadata, {}});
  scenario.get_loop().run_for(2s);
  scenario.get_cluster().get_network().set_filter({});
  scenario.get_loop().run_for(30s);
  for (const pb::SavedSlice& slice : run.slices()) {
    const auto has_output = [&](SimulatedNode& node) {
      return node.get_disk().has_durable_blob(slice.certificate().output().digest());
    };
    EXPECT_GE(std::ranges::count_if(scenario.get_cluster().get_nodes(), has_output), 2);
  }
}

TEST(RecordMaintenanceTest, HolderWithoutTheInputDoesNotBlockTheRefillOfAReplacedDisk) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice, .has_input = true});
  submit_without_blobs_for_last_node(scenario);
  scenario.wait_until_complete();
  restart_with_image(scenario.get_node(1), {});
  scenario.get_loop().run_for(30s);
  EXPECT_EQ(read_summary(scenario.get_node(1), scenario.get_run_id()).state(),
            pb::RUN_STATE_COMPLETE);
  EXPECT_TRUE(scenario.get_node(1).get_disk().has_durable_blob(get_input_digest(scenario)));
}

TEST(RecordMaintenanceTest, StatusCountsRetiredHoldersUntilAnotherDomainMayFail) {
  Scenario scenario({.node_count = 0, .problem = kOneSlice});
  SimulatedCluster& cluster = scenario.get_cluster();
  for (int index = 0; index < 9; ++index) {
    cluster.add_node({.failure_domain = fmt::format("domain{}", index % 3)});
  }
  cluster.wait_until_formed();
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(10s);
  cluster.get_network().set_filter(
      [](const NetworkMessage& message) { return !parse_envelope(message).has_vote_request(); });
  for (const int index : {2, 5, 8}) restart_with_image(scenario.get_node(index), {});
  scenario.get_loop().run_for(30s);
  const pb::RunStatus run = scenario.get_status();
  EXPECT_EQ(run.degraded_slice_count(), 0);
  EXPECT_EQ(run.retired_holder_count(), 3);
  EXPECT_EQ(run.record_holder_names_size(), 6);

  cluster.get_network().set_filter({});
  for (int count = 0; count < 300 && scenario.get_status().retired_holder_count() > 0; ++count) {
    scenario.get_loop().run_for(100ms);
  }
  for (const int index : {1, 4, 7}) scenario.get_node(index).crash(CrashKind::kProcess);
  scenario.get_loop().run_for(20s);
  EXPECT_EQ(scenario.get_status().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecordMaintenanceTest, InputIsLostOnlyOnceEveryHolderHasDeniedIt) {
  for (const bool has_intact_copy : {true, false}) {
    Scenario scenario({.node_count = 3, .has_input = true, .solve_duration = 1h});
    SimulatedCluster& cluster = scenario.get_cluster();
    cluster.get_checker().allow_record_loss();
    submit_without_blobs_for_last_node(scenario);
    scenario.get_loop().run_for(40s);
    scenario.get_node(1).crash(CrashKind::kProcess);
    scenario.get_node(0).get_disk().corrupt_blob(get_input_digest(scenario));
    scenario.get_node(0).scrub_blobs();
    cluster.get_network().set_filter({});
    scenario.get_loop().run_for(1min);
    EXPECT_EQ(scenario.get_status().failure().code(), "");

    if (!has_intact_copy) scenario.get_node(1).get_disk().remove_blob(get_input_digest(scenario));
    scenario.get_node(1).start();
    scenario.get_loop().run_for(1min);
    EXPECT_EQ(scenario.get_status().failure().code(), has_intact_copy ? "" : "input_lost");
  }
}

TEST(RecordMaintenanceTest, RefusalsDoNotLoseAnInputThatAHolderHas) {
  Scenario scenario({.node_count = 3, .has_input = true, .solve_duration = 1h});
  submit_without_blobs_for_last_node(scenario);
  scenario.get_cluster().get_network().set_filter([&](const NetworkMessage& message) {
    pb::Envelope envelope = parse_envelope(message);
    if (message.source_index != 2 || !envelope.has_blob_request()) return true;
    envelope.mutable_blob_missing()->set_digest(get_input_digest(scenario));
    envelope.mutable_blob_missing()->set_source_name(
        scenario.get_node(message.destination_index).get_name());
    scenario.get_loop().schedule(1ms, [&scenario, refusal = envelope.SerializeAsString()] {
      scenario.get_node(2).receive_message(refusal);
    });
    return false;
  });
  scenario.get_loop().run_for(2min);
  EXPECT_EQ(scenario.get_status().failure().code(), "");
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecordMaintenanceTest, InputIsFetchedFromAFormerHolder) {
  Scenario scenario({.node_count = 4, .has_input = true, .solve_duration = 1h});
  scenario.submit_job();
  scenario.get_loop().run_for(5s);
  scenario.get_cluster().execute_request(make_mode_request("n3", pb::NODE_MODE_DRAINING));
  scenario.get_loop().run_for(10s);
  ASSERT_EQ(scenario.get_status().record_holder_names_size(), 3);
  for (const int index : {0, 1, 2}) {
    scenario.get_node(index).get_disk().corrupt_blob(get_input_digest(scenario));
    scenario.get_node(index).scrub_blobs();
  }
  scenario.get_loop().run_for(1min);
  EXPECT_TRUE(scenario.get_node(0).get_disk().has_durable_blob(get_input_digest(scenario)));
  EXPECT_EQ(scenario.get_status().failure().code(), "");
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecordMaintenanceTest, WorkerFailureThatWasReportedInAMinorityExpires) {
  Scenario scenario({.solve_duration = 1h});
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  pb::Envelope report;
  network.set_observer([&](const NetworkMessage& message) { report = parse_envelope(message); });
  scenario.submit_job();
  scenario.get_loop().run_for(5s);
  isolate_node(scenario.get_cluster(), 4);
  report.set_is_reply(false);
  report.set_run_id(scenario.get_run_id());
  report.mutable_record_report()->mutable_failure()->set_code("worker_failure");
  scenario.get_node(4).receive_message(report.SerializeAsString());
  scenario.get_loop().run_for(8s);
  network.unblock_all();
  scenario.get_loop().run_for(30s);
  EXPECT_EQ(scenario.get_status().failure().code(), "");
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecordMaintenanceTest, SlowClockAtTheEndOfARunDoesNotShortenItsRetention) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice});
  // The submission time is one node's clock too.
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) {
    node.get_faults().wall_clock_offset_ms = -kEightDaysMs;
  }
  const std::vector<std::string> run_ids = submit_runs(scenario, 9, /*retention_days=*/7);
  for (const int index : {1, 2}) scenario.get_node(index).get_faults() = {};
  scenario.get_loop().run_for(1min);
  scenario.get_node(0).get_faults() = {};
  scenario.get_loop().run_for(1min);
  expect_complete_records(scenario, run_ids);
}

TEST(RecordMaintenanceTest, EarlierReplyOfAFastClockExpiresNoRun) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice});
  const std::vector<std::string> run_ids = submit_runs(scenario, 9, /*retention_days=*/7);
  scenario.get_loop().run_for(1min);
  scenario.get_node(1).get_faults().wall_clock_offset_ms = kEightDaysMs;
  query_every_node(scenario.get_cluster());
  scenario.get_node(1).get_faults() = {};
  scenario.get_node(1).crash(CrashKind::kProcess);
  scenario.get_node(0).get_faults().wall_clock_offset_ms = kEightDaysMs;
  scenario.get_loop().run_for(1min);
  expect_complete_records(scenario, run_ids);
}

// A forward step does not count, so each node starts with its fast clock.
TEST(RecordMaintenanceTest, EarlierReplyOfANodeThatStartedWithAFastClockExpiresNoRun) {
  Scenario scenario({.node_count = 5, .problem = kOneSlice});
  const std::vector<std::string> run_ids = submit_runs(scenario, 20, /*retention_days=*/7);
  scenario.get_loop().run_for(2min);
  const auto restart_with_clock_offset = [&](int index, int64_t offset_ms) {
    scenario.get_node(index).crash(CrashKind::kProcess);
    scenario.get_node(index).get_faults().wall_clock_offset_ms = offset_ms;
    scenario.get_node(index).start();
    scenario.get_loop().run_for(30s);
  };
  restart_with_clock_offset(0, kEightDaysMs);
  restart_with_clock_offset(1, kEightDaysMs);
  query_every_node(scenario.get_cluster());
  scenario.get_node(1).crash(CrashKind::kProcess);
  restart_with_clock_offset(2, kEightDaysMs);
  scenario.get_loop().run_for(15min);
  expect_complete_records(scenario, run_ids);
}

TEST(RecordMaintenanceTest, PauseOfAllNodesDoesNotCountTowardsTheRetention) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice});
  submit_runs(scenario, 9, /*retention_days=*/3.0 / (24 * 60));
  scenario.get_loop().run_for(1min);
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) node.pause();
  scenario.get_loop().run_for(10min);
  for (SimulatedNode& node : scenario.get_cluster().get_nodes()) node.resume();
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 27);
  scenario.get_loop().run_for(2min);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 0);
}

TEST(RecordMaintenanceTest, UnloadedRecordsGetANewDiskThatWasSuspectedDuringTheRepair) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice});
  const std::vector<std::string> run_ids = submit_runs(scenario);
  scenario.get_loop().run_for(1min);
  // No record changes until the new disk is suspected.
  bool is_suspected = false;
  scenario.get_cluster().get_network().set_filter([&](const NetworkMessage& message) {
    return is_suspected || !parse_envelope(message).has_record_sync();
  });
  restart_with_image(scenario.get_node(2), {});
  scenario.get_loop().run_for(5s);
  scenario.get_node(2).pause();
  while (!is_suspected) {
    scenario.get_loop().run_for(50ms);
    is_suspected = load_messages<pb::Member>(scenario.get_node(0).get_disk().get_stored_state(),
                                             kMemberKeyPrefix + scenario.get_node(2).get_name())
                       .front()
                       .process()
                       .is_suspected();
  }
  scenario.get_loop().run_for(2200ms);
  scenario.get_node(2).resume();
  scenario.get_loop().run_for(1min);
  expect_complete_records(scenario, run_ids);
}

TEST(RecordMaintenanceTest, ClockThatIsSetBackPostponesNoExpiry) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice});
  submit_runs(scenario, 9, /*retention_days=*/2.0 / (24 * 60));
  scenario.get_loop().run_for(1min);
  ASSERT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 27);
  scenario.get_node(0).get_faults().wall_clock_offset_ms = -kEightDaysMs;
  scenario.get_loop().run_for(2min);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 0);
}

TEST(RecordMaintenanceTest, MajorityOfSlowClocksPostponesNoExpiry) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice});
  submit_runs(scenario, 9, /*retention_days=*/2.0 / (24 * 60));
  scenario.get_loop().run_for(1min);
  for (const int index : {0, 1})
    scenario.get_node(index).get_faults().wall_clock_offset_ms = -kEightDaysMs;
  scenario.get_loop().run_for(2min);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 0);
}

// Each record has three holders: one of the first nodes, and the last two.
class SmallGroupExpiryTest : public testing::Test {
 protected:
  static constexpr int kRunCount = 9;

  void form_cluster(int node_count) {
    for (int index = 0; index < node_count; ++index) {
      cluster_.add_node(
          {.failure_domain = fmt::format("domain{}", std::min(node_count - 1 - index, 2))});
    }
    cluster_.wait_until_formed();
    scenario_.get_loop().run_for(5s);
  }
  void complete_runs(double retention_days) {
    submit_runs(scenario_, kRunCount, retention_days);
    ASSERT_EQ(count_runs_after(1min), kRunCount);
    ASSERT_EQ(scenario_.sum_statistic(&NodeStatistics::held_record_count), 3 * kRunCount);
  }
  // The retention period is 10 minutes.
  void complete_runs_with_three_minutes_left() {
    form_cluster(5);
    complete_runs(/*retention_days=*/10.0 / (24 * 60));
    ASSERT_EQ(count_runs_after(6min), kRunCount);
  }
  void expect_timely_expiry() {
    EXPECT_EQ(count_runs_after(5min), 0) << "a run has expired late";
    EXPECT_EQ(count_runs_after(6min), 0);  // The delay is at most one period.
  }
  // Of five nodes, only the two with the slow clocks confirm the ends.
  void complete_runs_with_two_slow_clocks() {
    set_clock_offsets({3, 4}, -kEightDaysMs);
    pb::Job job = scenario_.get_job();
    job.set_retention_days(7);
    for (int index = 0; index < kRunCount; ++index) {
      // The submission time is a lower bound of the end time.
      cluster_.execute_request(scenario_.get_node(4),
                               make_submit_request(fmt::format("run-{}", index), job));
    }
    separate_nodes(cluster_, 3);
    scenario_.get_loop().run_for(1min);
    cluster_.get_network().unblock_all();
    ASSERT_EQ(count_runs_after(1min), kRunCount);
    set_clock_offsets({3, 4}, 0);
  }
  void set_clock_offsets(const std::vector<int>& indexes, int64_t offset_ms) {
    for (const int index : indexes)
      scenario_.get_node(index).get_faults().wall_clock_offset_ms = offset_ms;
  }
  void restart_nodes(const std::vector<int>& indexes) {
    for (const int index : indexes) scenario_.get_node(index).crash(CrashKind::kProcess);
    for (const int index : indexes) scenario_.get_node(index).start();
  }
  int count_runs_after(Duration duration) {
    scenario_.get_loop().run_for(duration);
    return scenario_.sum_statistic(&NodeStatistics::held_record_count) / 3;
  }

  Scenario scenario_{{.node_count = 0, .problem = kOneSlice}};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
};

TEST_F(SmallGroupExpiryTest, TwoOfFiveClocksThatStepForwardExpireNoRun) {
  form_cluster(5);
  complete_runs(/*retention_days=*/7);
  set_clock_offsets({3, 4}, kEightDaysMs);
  EXPECT_EQ(count_runs_after(15min), kRunCount);
}

TEST_F(SmallGroupExpiryTest, TwoOfFiveNodesThatStartWithFastClocksExpireNoRun) {
  form_cluster(5);
  complete_runs(/*retention_days=*/7);
  set_clock_offsets({3, 4}, kEightDaysMs);
  restart_nodes({3, 4});
  EXPECT_EQ(count_runs_after(15min), kRunCount);
  EXPECT_EQ(scenario_.sum_statistic(&NodeStatistics::active_record_count), 0);
}

TEST_F(SmallGroupExpiryTest, CorrectionOfClocksThatWereSlowAtTheEndExpiresNoRun) {
  form_cluster(5);
  complete_runs_with_two_slow_clocks();
  EXPECT_EQ(count_runs_after(15min), kRunCount);
}

TEST_F(SmallGroupExpiryTest, RestartOfAllNodesPostponesNoExpiry) {
  form_cluster(5);
  complete_runs(/*retention_days=*/10.0 / (24 * 60));
  EXPECT_EQ(count_runs_after(7min), kRunCount);
  restart_nodes({0, 1, 2, 3, 4});
  EXPECT_EQ(count_runs_after(90s), kRunCount);
  EXPECT_EQ(count_runs_after(1min), 0);
}

TEST_F(SmallGroupExpiryTest, SlowClockAfterARestartKeepsNoRecordActive) {
  form_cluster(5);
  complete_runs(/*retention_days=*/5.0 / (24 * 60));
  set_clock_offsets({4}, -kEightDaysMs);
  restart_nodes({0, 1, 2, 3, 4});
  scenario_.get_loop().run_for(270s);
  EXPECT_EQ(scenario_.sum_statistic(&NodeStatistics::active_record_count), 0);
  EXPECT_EQ(count_runs_after(1min), 0);
}

TEST_F(SmallGroupExpiryTest, RestartAfterSlowClocksAtTheEndExpiresNoRun) {
  form_cluster(5);
  complete_runs_with_two_slow_clocks();
  restart_nodes({3, 4});
  EXPECT_EQ(count_runs_after(15min), kRunCount);
}

TEST_F(SmallGroupExpiryTest, RepeatedRestartsOfSevenNodesPostponeNoExpiry) {
  form_cluster(7);
  complete_runs(/*retention_days=*/10.0 / (24 * 60));
  for (int count = 0; count < 3; ++count) {
    restart_nodes({0, 1, 2, 3, 4, 5, 6});
    scenario_.get_loop().run_for(4min);
  }
  EXPECT_EQ(count_runs_after(0min), 0);
}

TEST_F(SmallGroupExpiryTest, HolderThatWasDownAtTheEndPostponesNoExpiry) {
  form_cluster(5);
  pb::Job job = scenario_.get_job();
  job.set_retention_days(10.0 / (24 * 60));
  for (int index = 0; index < kRunCount; ++index) {
    cluster_.execute_request(make_submit_request(fmt::format("run-{}", index), job));
  }
  scenario_.get_node(4).crash(CrashKind::kProcess);
  scenario_.get_loop().run_for(6min);
  scenario_.get_node(4).start();
  restart_nodes({0, 1, 2, 3});
  EXPECT_GE(count_runs_after(3min), kRunCount);
  EXPECT_EQ(count_runs_after(2min), 0);
}

TEST_F(SmallGroupExpiryTest, ThreeOfSevenNodesThatStartWithFastClocksExpireNoRun) {
  form_cluster(7);
  complete_runs(/*retention_days=*/7);
  set_clock_offsets({4, 5, 6}, kEightDaysMs);
  restart_nodes({4, 5, 6});
  EXPECT_EQ(count_runs_after(15min), kRunCount) << "a run has expired early";
}

TEST_F(SmallGroupExpiryTest, RestartOfAllNodesAfterSlowClocksAtTheEndExpiresNoRun) {
  form_cluster(5);
  complete_runs_with_two_slow_clocks();
  restart_nodes({0, 1, 2, 3, 4});
  EXPECT_EQ(count_runs_after(15min), kRunCount) << "a run has expired early";
}

// No node can tell this from a suspension of all hosts, which stops their steady clocks.
TEST_F(SmallGroupExpiryTest, ForwardStepOfAllClocksDoesNotChangeTheExpiryTime) {
  complete_runs_with_three_minutes_left();
  set_clock_offsets({0, 1, 2, 3, 4}, kEightDaysMs);
  EXPECT_EQ(count_runs_after(150s), kRunCount);
  EXPECT_EQ(count_runs_after(90s), 0);
}

TEST_F(SmallGroupExpiryTest, OneFastSteadyClockExpiresNoRun) {
  form_cluster(5);
  complete_runs(/*retention_days=*/10.0 / (24 * 60));
  scenario_.get_node(4).set_clock_rate(2);
  for (int count = 0; count < 8; ++count) {
    EXPECT_EQ(count_runs_after(1min), kRunCount);
    query_every_node(cluster_);
  }
  EXPECT_EQ(count_runs_after(2min), 0);
}

TEST_F(SmallGroupExpiryTest, ReplacementOfEveryDiskInTurnPostponesNoExpiry) {
  form_cluster(5);
  complete_runs(/*retention_days=*/10.0 / (24 * 60));
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.crash(CrashKind::kProcess);
    node.get_disk() = {};
    node.start();
    scenario_.get_loop().run_for(90s);
  }
  EXPECT_GE(count_runs_after(1min), kRunCount);
  EXPECT_EQ(count_runs_after(90s), 0);
}

TEST_F(SmallGroupExpiryTest, StartWithSlowClocksPostponesNoExpiry) {
  complete_runs_with_three_minutes_left();
  set_clock_offsets({0, 1, 2, 3, 4}, -kEightDaysMs);
  restart_nodes({0, 1, 2, 3, 4});
  scenario_.get_loop().run_for(10s);
  set_clock_offsets({0, 1, 2, 3, 4}, 0);
  expect_timely_expiry();
}

TEST_F(SmallGroupExpiryTest, SlowHolderAfterARestartPostponesNoExpiry) {
  complete_runs_with_three_minutes_left();
  set_clock_offsets({4}, -kEightDaysMs);
  restart_nodes({0, 1, 2, 3, 4});
  expect_timely_expiry();
}

TEST_F(SmallGroupExpiryTest, AbsentHolderAfterARestartPostponesNoExpiry) {
  complete_runs_with_three_minutes_left();
  restart_nodes({0, 1, 2, 3, 4});
  scenario_.get_loop().run_for(30s);
  scenario_.get_node(4).crash(CrashKind::kProcess);
  expect_timely_expiry();
}

// tests/known_issues/test_blob_retention.py runs this test, and expects it to fail.
TEST(RecordMaintenanceTest, DISABLED_BlobOfDeletedRunIsRemovedWhileANodeIsAbsent) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice});
  SimulatedCluster& cluster = scenario.get_cluster();
  scenario.submit_job();
  const Digest digest = scenario.wait_until_complete().slices(0).certificate().output().digest();
  const auto count_copies_after = [&](Duration duration) {
    scenario.get_loop().run_for(duration);
    return std::ranges::count_if(std::array{0, 1}, [&](int index) {
      return scenario.get_node(index).get_disk().has_durable_blob(digest);
    });
  };
  cluster.execute_request(make_delete_request(scenario.get_run_id()));
  ASSERT_GT(count_copies_after(3s), 0);
  for (SimulatedNode& node : cluster.get_nodes()) node.crash(CrashKind::kProcess);
  for (const int index : {0, 1}) scenario.get_node(index).start();
  EXPECT_EQ(count_copies_after(30min), 0) << "a deleted run's blob is still stored";
  scenario.get_node(2).start();
  EXPECT_EQ(count_copies_after(1min), 0);
}

TEST(RecordMaintenanceTest, AbandonedCreationGetsNoTicksAndCanBeRepeated) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice});
  SimulatedCluster& cluster = scenario.get_cluster();
  cluster.get_network().set_filter([](const NetworkMessage& message) {
    return !parse_envelope(message).vote_request().has_value();
  });
  const pb::ClientRequest request = make_submit_request("scenario", scenario.get_job());
  ASSERT_TRUE(
      has_error(cluster.execute_request(scenario.get_node(0), request), ErrorCode::kUnavailable));
  cluster.get_network().set_filter([](const NetworkMessage&) { return true; });
  scenario.get_loop().run_for(1min);
  ASSERT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 3);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::active_record_count), 0);

  scenario.get_node(1).crash(CrashKind::kProcess);
  scenario.get_node(1).start();
  scenario.get_loop().run_for(1min);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::active_record_count), 0);
  scenario.submit_job();
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecordMaintenanceTest, LateMessageDoesNotRecreateADeletedRecord) {
  Scenario scenario;
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  scenario.submit_job();
  std::vector<NetworkMessage> calls;
  network.set_observer([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (!envelope.is_reply() && envelope.record_sync().decided().summary().is_deleted()) {
      calls.push_back(message);
    }
  });
  scenario.get_cluster().execute_request(make_delete_request(scenario.get_run_id()));
  scenario.get_loop().run_for(10s);
  ASSERT_FALSE(calls.empty());
  network.deliver_message(std::exchange(calls, {}).front());
  scenario.get_loop().run_for(10s);
  EXPECT_LE(calls.size(), 1);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 0);
}

TEST(RecordMaintenanceTest, ManyStoredRecordsGrowOntoAddedNodes) {
  Scenario scenario({.node_count = 3, .problem = kOneSlice, .solve_duration = 1ms});
  const std::vector<std::string> run_ids = submit_runs(scenario, 400);
  scenario.get_loop().run_for(30s);
  for (int count = 0; count < 2; ++count) scenario.get_cluster().add_node();
  scenario.get_loop().run_for(30s);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::held_record_count), 5 * std::ssize(run_ids));
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(RecordMaintenanceTest, RecomputationsDoNotDelayTheCopiesOfOtherRuns) {
  Scenario scenario({.solve_duration = 1ms});
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  submit_runs(scenario, 200);
  scenario.get_loop().run_for(1min);
  // No recomputation ends. Each run starts its copies with its first CopyRequest.
  std::set<std::string> repairing_run_ids;
  network.set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (!envelope.has_copy_request()) return true;
    const bool has_live_source =
        std::ranges::any_of(envelope.copy_request().source_names(),
                            [](const std::string& name) { return name < "n3"; });
    if (has_live_source) repairing_run_ids.insert(envelope.run_id());
    return has_live_source;
  });
  for (const int index : {3, 4}) scenario.get_node(index).crash(CrashKind::kProcess);
  scenario.get_loop().run_for(20s);
  EXPECT_EQ(repairing_run_ids.size(), 200);
}

TEST(RecordMaintenanceTest, CallsAfterARestartDoNotGrowWithTheHistory) {
  constexpr int kRunCount = 200;
  Scenario scenario({.problem = kOneSlice, .solve_duration = 1ms});
  SimulatedCluster& cluster = scenario.get_cluster();
  const std::vector<std::string> run_ids = submit_runs(scenario, kRunCount);
  scenario.get_loop().run_for(30s);
  for (SimulatedNode& node : cluster.get_nodes()) node.crash(CrashKind::kProcess);
  int outstanding_count = 0;
  int max_outstanding_count = 0;
  cluster.get_network().set_conditions({.latency = 100ms});
  cluster.get_network().set_observer([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (envelope.has_record_sync()) outstanding_count += envelope.is_reply() ? -1 : 1;
    max_outstanding_count = std::max(max_outstanding_count, outstanding_count);
  });
  for (SimulatedNode& node : cluster.get_nodes()) node.start();
  scenario.get_loop().run_for(3s);

  // A requested run does not wait for the others.
  EXPECT_GT(scenario.sum_statistic(&NodeStatistics::active_record_count), kRunCount);
  const pb::ClientRequest request = make_get_request(std::ranges::max(run_ids));
  EXPECT_EQ(cluster.execute_request(scenario.get_node(0), request).run().state(),
            pb::RUN_STATE_COMPLETE);
  scenario.get_loop().run_for(1min);
  EXPECT_LT(max_outstanding_count, 2 * kRunCount);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::active_record_count), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
