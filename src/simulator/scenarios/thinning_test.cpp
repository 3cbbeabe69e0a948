// Runs with keep_every_slices. The HistoryChecker checks every release.
#include <gmock/gmock.h>

#include "common/run_id.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kSliceCount = 14;
const std::vector<int> kKeptIndexes{3, 7, 11, 13};

// The parameter is the method.
class ThinningTest : public testing::TestWithParam<std::string> {
 protected:
  ThinningTest() { job_.set_keep_every_slices(4); }
  void TearDown() override { EXPECT_EQ(scenario_.get_violation(), ""); }

  static ScenarioOptions make_options() {
    ScenarioOptions options{
        .problem = {.step_count = int64_t{100} * kSliceCount,
                    .slice_count = kSliceCount,
                    .scheme_options = {make_text_parameter("method", GetParam())}}};
    if (GetParam() != "sequential")
      options.problem.scheme_options.push_back(make_number_parameter("segment_slices", 5));
    return options;
  }

  void complete_run() {
    cluster_.execute_request(make_submit_request("thinned", job_));
    cluster_.wait_for_outcome(run_id_, 10min);
    slices_ = get_status().slices();
    ASSERT_EQ(slices_.size(), kSliceCount);
  }

  pb::RunStatus get_status() { return cluster_.execute_request(make_get_request(run_id_)).run(); }
  const Digest& get_digest(int index) { return slices_[index].certificate().output().digest(); }

  int count_copies(int slice_index) {
    return std::ranges::count_if(cluster_.get_nodes(), [&](SimulatedNode& node) {
      return node.get_name() != lost_node_name_ &&
             node.get_disk().has_durable_blob(get_digest(slice_index));
    });
  }

  std::vector<int> list_stored_indexes() {
    std::vector<int> indexes;
    for (int index = 0; index < kSliceCount; ++index) {
      if (count_copies(index) > 0) indexes.push_back(index);
    }
    return indexes;
  }

  Scenario scenario_{make_options()};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  EventLoop& loop_ = scenario_.get_loop();
  pb::Job job_ = scenario_.get_job();
  const std::string run_id_ = compute_run_id("thinned");
  google::protobuf::RepeatedPtrField<pb::SavedSlice> slices_;
  std::string lost_node_name_;
};

TEST_P(ThinningTest, ReleasedStatesAreNotRepairedAndBlockNoRemoval) {
  complete_run();
  loop_.run_for(1min);
  EXPECT_EQ(list_stored_indexes(), kKeptIndexes);
  cluster_.set_task_observer([](const TaskStart&) { ADD_FAILURE(); });
  EXPECT_TRUE(has_error(cluster_.execute_request(make_fetch_request(run_id_, get_digest(5))),
                        ErrorCode::kConflict));
  // The power loss reverts its removals of files, and it never starts again.
  lost_node_name_ = "n1";
  scenario_.get_node(1).crash(CrashKind::kPowerLoss);
  loop_.run_for(20s);
  EXPECT_EQ(cluster_.execute_request(make_removal_request({"n1", "n2"})).error_message(), "");
  loop_.run_for(1min);
  EXPECT_EQ(list_stored_indexes(), kKeptIndexes);
  EXPECT_EQ(get_status().degraded_slice_count(), 0);
}

TEST_P(ThinningTest, KeptOutputWithoutCopiesIsRecomputed) {
  complete_run();
  loop_.run_for(1min);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!node.get_disk().has_durable_blob(get_digest(7))) continue;
    node.crash(CrashKind::kProcess);
    node.get_disk().corrupt_blob(get_digest(7));
    node.start();
  }
  std::vector<int> solved_indexes;
  cluster_.set_task_observer(
      [&](const TaskStart& start) { solved_indexes.push_back(start.task.slice_index()); });
  loop_.run_for(5min);
  EXPECT_GE(count_copies(7), 2);
  EXPECT_EQ(list_stored_indexes(), kKeptIndexes);
  EXPECT_THAT(solved_indexes, testing::IsSubsetOf({4, 5, 6, 7}));
}

TEST_P(ThinningTest, PowerLossDuringTheReleaseLeavesNoReleasedState) {
  cluster_.execute_request(make_submit_request("thinned", job_));
  bool is_published = false;
  cluster_.get_network().set_observer([&](const NetworkMessage& message) {
    is_published |= std::ranges::count(parse_envelope(message).rumors().runs(), kSliceCount,
                                       &pb::RunSummary::thinned_slice_count) > 0;
  });
  ASSERT_TRUE(loop_.run_until([&] { return is_published; }, 10min));
  loop_.run_for(20ms);
  for (SimulatedNode& node : cluster_.get_nodes()) node.crash(CrashKind::kPowerLoss);
  for (SimulatedNode& node : cluster_.get_nodes()) node.start();
  complete_run();
  loop_.run_for(2min);
  EXPECT_EQ(list_stored_indexes(), kKeptIndexes);
}

TEST_P(ThinningTest, RunOfTheSameProblemKeepsItsStates) {
  scenario_.submit_job();
  complete_run();
  scenario_.wait_until_complete();
  loop_.run_for(1min);
  EXPECT_EQ(get_status().thinned_slice_count(), kSliceCount);
  for (int index = 0; index < kSliceCount; ++index) EXPECT_GE(count_copies(index), 2);
}

INSTANTIATE_TEST_SUITE_P(Methods, ThinningTest,
                         testing::Values("sequential", "single-sweep", "multilevel"));

constexpr int kLongSliceCount = 40;
constexpr int kInterval = 8;

class EarlyThinningTest : public testing::Test {
 protected:
  explicit EarlyThinningTest(TestProblemOptions problem = {.step_count = int64_t{100} *
                                                                         kLongSliceCount,
                                                           .slice_count = kLongSliceCount})
      : scenario_({.problem = make_sequential(std::move(problem)), .solve_duration = 30s}) {
    job_.set_keep_every_slices(kInterval);
  }
  void TearDown() override { EXPECT_EQ(scenario_.get_violation(), ""); }

  static TestProblemOptions make_sequential(TestProblemOptions problem) {
    problem.tolerance = 0;
    return problem;
  }

  pb::RunStatus get_status() { return cluster_.execute_request(make_get_request(run_id_)).run(); }
  void submit_job() { cluster_.execute_request(make_submit_request("thinned", job_)); }

  // Returns just before the next slice is saved.
  pb::RunStatus wait_until_released(int accepted_count) {
    cluster_.wait_until_clear(
        [&] { return get_status().accepted_count() < accepted_count ? "too few slices" : ""; }, 1h);
    loop_.run_for(20s);
    return get_status();
  }

  int count_copies(const pb::SavedSlice& slice) {
    return std::ranges::count_if(cluster_.get_nodes(), [&](SimulatedNode& node) {
      return node.get_disk().has_durable_blob(slice.certificate().output().digest());
    });
  }

  std::vector<int> list_stored_indexes(const pb::RunStatus& status) {
    std::vector<int> indexes;
    for (const pb::SavedSlice& slice : status.slices()) {
      if (count_copies(slice) > 0) indexes.push_back(slice.certificate().slice_index());
    }
    return indexes;
  }

  void expect_thinned_result() {
    EXPECT_EQ(cluster_.wait_for_outcome(run_id_, 2h).run().state(), pb::RUN_STATE_COMPLETE);
    loop_.run_for(2min);
    EXPECT_THAT(list_stored_indexes(get_status()), testing::ElementsAre(7, 15, 23, 31, 39));
    EXPECT_EQ(get_status().degraded_slice_count(), 0);
  }

  Scenario scenario_;
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  EventLoop& loop_ = scenario_.get_loop();
  pb::Job job_ = scenario_.get_job();
  std::string run_id_ = compute_run_id("thinned");
};

TEST_F(EarlyThinningTest, RunningRunKeepsItsLatestTwoOutputs) {
  int solve_count = 0;
  cluster_.set_task_observer(
      [&](const TaskStart& start) { solve_count += start.task.kind() == pb::TASK_KIND_FINE; });
  submit_job();
  EXPECT_THAT(list_stored_indexes(wait_until_released(6)), testing::ElementsAre(4, 5));
  EXPECT_THAT(list_stored_indexes(wait_until_released(21)), testing::ElementsAre(7, 15, 19, 20));
  expect_thinned_result();
  EXPECT_EQ(solve_count, kLongSliceCount);
}

TEST_F(EarlyThinningTest, CancelledRunKeepsItsLatestOutputs) {
  submit_job();
  wait_until_released(13);
  cluster_.execute_request(make_cancel_request(run_id_));
  loop_.run_for(5min);
  EXPECT_THAT(list_stored_indexes(get_status()), testing::ElementsAre(7, 11, 12));
}

TEST_F(EarlyThinningTest, LossOfTheLatestOutputsRepeatsOnlySlicesAfterAKeptOne) {
  submit_job();
  const pb::RunStatus status = wait_until_released(21);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.crash(CrashKind::kPowerLoss);
    node.get_disk().erase_unsaved_work();
    for (const int index : {19, 20}) {
      const Digest& digest = status.slices(index).certificate().output().digest();
      if (node.get_disk().has_durable_blob(digest)) node.get_disk().corrupt_blob(digest);
    }
    node.start();
  }
  int first_index = kLongSliceCount;
  cluster_.set_task_observer([&](const TaskStart& start) {
    if (start.task.kind() == pb::TASK_KIND_FINE)
      first_index = std::min(first_index, start.task.slice_index());
  });
  expect_thinned_result();
  EXPECT_GE(first_index, 16);
}

TEST_F(EarlyThinningTest, RetryThatLosesItsSourceKeepsItsLatestOutputs) {
  submit_job();
  wait_until_released(21);
  cluster_.execute_request(make_cancel_request(run_id_));
  // The retry cannot import a slice without copies.
  cluster_.get_network().set_filter([](const NetworkMessage& message) {
    return parse_envelope(message).copy_request().size_bytes() == 0;
  });
  const pb::RunStatus retry = cluster_.execute_request(make_retry_request(run_id_)).run();
  ASSERT_EQ(retry.thinned_slice_count(), 19);
  cluster_.execute_request(make_delete_request(std::exchange(run_id_, retry.run_id())));
  loop_.run_for(5s);
  cluster_.get_network().set_filter({});
  cluster_.wait_until_clear(
      [&] {
        const pb::RunStatus status = get_status();
        EXPECT_LE(status.thinned_slice_count(), std::max(status.accepted_count() - 2, 0));
        return status.accepted_count() < 21 ? "too few slices" : "";
      },
      1h);
  expect_thinned_result();
}

TEST_F(EarlyThinningTest, RetryThatIsCancelledDuringItsImportKeepsItsLatestOutputs) {
  submit_job();
  const Digest blocked_digest = wait_until_released(21).slices(15).certificate().output().digest();
  cluster_.execute_request(make_cancel_request(run_id_));
  cluster_.get_network().set_filter([&](const NetworkMessage& message) {
    return parse_envelope(message).copy_request().digest() != blocked_digest;
  });
  run_id_ = cluster_.execute_request(make_retry_request(run_id_)).run().run_id();
  loop_.run_for(5s);
  const pb::RunStatus retry = cluster_.execute_request(make_cancel_request(run_id_)).run();
  ASSERT_THAT(retry.accepted_count(), testing::AllOf(testing::Gt(0), testing::Lt(19)));
  cluster_.get_network().set_filter({});
  loop_.run_for(10min);
  const pb::RunStatus status = get_status();
  EXPECT_EQ(status.thinned_slice_count(), std::max(status.accepted_count() - 2, 0));
  EXPECT_EQ(status.slices().rbegin()->output_copies_size(), 2);
}

TEST_F(EarlyThinningTest, DrainAndRestartsDoNotStopTheRun) {
  submit_job();
  wait_until_released(5);
  EXPECT_EQ(cluster_.execute_request(make_removal_request({"n2"})).error_message(), "");
  for (const int node_index : {0, 1, 3, 4}) {
    scenario_.get_node(node_index).crash(CrashKind::kPowerLoss);
    loop_.run_for(47s);
    scenario_.get_node(node_index).start();
    loop_.run_for(47s);
  }
  EXPECT_EQ(cluster_.wait_for_outcome(run_id_, 2h).run().state(), pb::RUN_STATE_COMPLETE);
  loop_.run_for(2min);
  const pb::RunStatus status = get_status();
  EXPECT_EQ(status.thinned_slice_count(), kLongSliceCount);
  EXPECT_EQ(status.degraded_slice_count(), 0);
}

// The model forgets its state within a slice, and its forcing repeats after five slices.
class PeriodicThinningTest : public EarlyThinningTest {
 protected:
  PeriodicThinningTest()
      : EarlyThinningTest({.step_count = int64_t{11000} * 14,
                           .slice_count = 14,
                           .model_parameters = {make_number_parameter("rate", 0.01)}}) {}
};

TEST_F(PeriodicThinningTest, UnrecordedSliceKeepsItsCopiesOfAReleasedState) {
  job_.set_keep_every_slices(100);
  // It owns all slices, so their reports cross the network.
  cluster_.add_node({.solve_slot_count = 8, .role = pb::NODE_ROLE_COMPUTE});
  loop_.run_for(20s);
  // The record learns of slice 5 only after nodes have read that it releases slice 0.
  int max_saved_count = 5;
  bool is_read_blocked = true;
  cluster_.get_network().set_filter([&](const NetworkMessage& message) {
    const pb::Envelope envelope = parse_envelope(message);
    if (is_read_blocked && envelope.forwarded_request().request().get_run().include_job())
      return false;
    return envelope.record_report().saved_slice().certificate().slice_index() < max_saved_count;
  });
  submit_job();
  const pb::RunStatus status = wait_until_released(5);
  loop_.run_for(30s);
  is_read_blocked = false;
  loop_.run_for(1min);
  ASSERT_EQ(get_status().accepted_count(), 5);
  EXPECT_GE(count_copies(status.slices(0)), 2);
  max_saved_count = 6;
  const pb::RunStatus later_status = wait_until_released(6);
  ASSERT_EQ(later_status.slices(5).certificate().output().digest(),
            later_status.slices(0).certificate().output().digest());
  EXPECT_GE(count_copies(later_status.slices(5)), 2);
  cluster_.get_network().set_filter({});
  EXPECT_EQ(cluster_.wait_for_outcome(run_id_, 2h).run().state(), pb::RUN_STATE_COMPLETE);
}

}  // namespace
}  // namespace parareal::simulator
