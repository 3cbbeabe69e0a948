// Runs with keep_every_slices. The HistoryChecker checks every release.
#include <gtest/gtest.h>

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
      return node.is_running() && node.get_disk().has_durable_blob(get_digest(slice_index));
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
};

TEST_P(ThinningTest, ReleasedStatesAreNotRepairedAndBlockNoRemoval) {
  complete_run();
  loop_.run_for(1min);
  EXPECT_EQ(list_stored_indexes(), kKeptIndexes);
  cluster_.set_task_observer([](const TaskStart&) { ADD_FAILURE(); });
  EXPECT_TRUE(has_error(cluster_.execute_request(make_fetch_request(run_id_, get_digest(5))),
                        ErrorCode::kConflict));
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
  int first_index = kSliceCount;
  cluster_.set_task_observer([&](const TaskStart& start) {
    first_index = std::min(first_index, start.task.slice_index());
  });
  loop_.run_for(5min);
  EXPECT_GE(count_copies(7), 2);
  EXPECT_EQ(list_stored_indexes(), kKeptIndexes);
  if (GetParam() == "sequential") {
    EXPECT_EQ(first_index, 4);
  }
}

TEST_P(ThinningTest, PowerLossDuringTheReleaseLeavesNoReleasedState) {
  cluster_.execute_request(make_submit_request("thinned", job_));
  bool is_published = false;
  cluster_.get_network().set_observer([&](const NetworkMessage& message) {
    is_published |=
        std::ranges::any_of(parse_envelope(message).rumors().runs(), &pb::RunSummary::is_thinned);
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
  EXPECT_TRUE(get_status().is_thinned());
  for (int index = 0; index < kSliceCount; ++index) EXPECT_GE(count_copies(index), 2);
}

INSTANTIATE_TEST_SUITE_P(Methods, ThinningTest,
                         testing::Values("sequential", "single-sweep", "multilevel"));

}  // namespace
}  // namespace parareal::simulator
