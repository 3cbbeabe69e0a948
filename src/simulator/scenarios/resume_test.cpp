// A run of any method resumes from its last saved slice that has a copy. The cluster's checker
// compares every certificate, with its counted work and its means, to the in-process run.
#include <gmock/gmock.h>

#include <algorithm>
#include <ranges>

#include "protocol/record/record_state.h"
#include "protocol/slices/saved_blobs.h"
#include "scheme/selection/method.h"
#include "simulator/method_cases.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::IsSubsetOf;

constexpr int kNodeCount = 12;
constexpr int kSliceCount = 32;
constexpr int kLostOwnerCount = 5;

// The second parameter is whether solves are split.
class ResumeTest : public testing::TestWithParam<std::tuple<MethodCase, bool>> {
 protected:
  explicit ResumeTest(Duration solve_duration = 4s, int slice_count = kSliceCount)
      : scenario_({.node_count = kNodeCount,
                   .problem = make_problem_options(std::get<MethodCase>(GetParam()), slice_count),
                   .max_tile_count = std::get<bool>(GetParam()) ? 8 : 0,
                   .solve_duration = solve_duration}) {}

  void SetUp() override {
    ASSERT_EQ(get_method(scenario_.get_job().problem()), std::get<MethodCase>(GetParam()).method);
    cluster_.set_task_observer([this](const TaskStart& start) {
      if (start.task.slice_index() >= saved_.accepted_count()) return;
      repeated_indexes_.insert(start.task.slice_index());
      if (start.task_id == 0) tile_node_indexes_[start.task.slice_index()].insert(start.node_index);
    });
    scenario_.submit_job();
  }

  void TearDown() override { EXPECT_EQ(scenario_.get_violation(), ""); }

  void wait_until_saved(int saved_count) {
    scenario_.wait_until_accepted(saved_count);
    saved_ = scenario_.get_status();
    ASSERT_EQ(saved_.state(), pb::RUN_STATE_RUNNING);
  }

  // The nodes with the latest outputs.
  std::set<std::string> list_latest_owners() const {
    std::set<std::string> names;
    for (const pb::SavedSlice& slice : std::views::reverse(saved_.slices())) {
      for (const pb::NodeReference& copy : slice.output_copies()) {
        if (names.size() < kLostOwnerCount) names.insert(copy.name());
      }
    }
    return names;
  }

  // Returns the slices of which a blob has lost all its copies.
  std::set<int> destroy_nodes(const std::set<std::string>& names) {
    for (const std::string& name : names) {
      cluster_.get_node(name).crash(CrashKind::kPowerLoss);
      cluster_.get_node(name).get_disk().restore_image({});
    }
    std::set<int> lost_indexes;
    for (const pb::SavedSlice& slice : saved_.slices()) {
      for (const BlobRole role : list_blob_roles(slice)) {
        if (std::ranges::all_of(get_copies(slice, role),
                                [&](const auto& copy) { return names.contains(copy.name()); })) {
          lost_indexes.insert(slice.certificate().slice_index());
        }
      }
    }
    return lost_indexes;
  }

  // Leaves only the records and the saved copies.
  void lose_all_unsaved_work() {
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (!node.is_running()) continue;
      node.crash(CrashKind::kPowerLoss);
      node.get_disk().erase_unsaved_work();
      node.start();
    }
  }

  // Keeps the run from completing until the next call. An owner that holds the record reports its
  // slice without the network, so the pushes to later slices are dropped too.
  void block_saving(bool is_blocked) {
    if (!is_blocked) return cluster_.get_network().set_filter({});
    cluster_.get_network().set_filter(
        [saved_count = saved_.accepted_count()](const NetworkMessage& message) {
          const pb::Envelope envelope = parse_envelope(message);
          return !envelope.record_report().has_saved_slice() &&
                 !(envelope.has_slice_push() && envelope.slice_index() > saved_count);
        });
  }

  Scenario scenario_;
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  pb::RunStatus saved_;  // At the latest wait_until_saved.
  std::set<int> repeated_indexes_;
  std::map<int, std::set<int>> tile_node_indexes_;  // By repeated slice.
};

TEST_P(ResumeTest, LossOfAllUnsavedWorkRepeatsNoSavedSlice) {
  for (const int saved_count : {2, 7, 13}) {
    wait_until_saved(saved_count);
    lose_all_unsaved_work();
  }
  scenario_.wait_until_complete();
  EXPECT_THAT(repeated_indexes_, IsEmpty());
  wait_for_cleanup(cluster_);
}

TEST_P(ResumeTest, LossOfConsecutiveOwnersRepeatsOnlySlicesWithoutACopy) {
  wait_until_saved(18);
  const std::set<std::string> names = list_latest_owners();
  const std::set<int> lost_indexes = destroy_nodes(names);
  ASSERT_TRUE(lost_indexes.contains(saved_.accepted_count() - 1));
  scenario_.wait_until_complete();
  EXPECT_THAT(repeated_indexes_, IsSubsetOf(lost_indexes));
  wait_for_recovery(cluster_, names);
}

TEST_P(ResumeTest, DrainMovesTheCheckpoints) {
  wait_until_saved(13);
  block_saving(true);
  const std::set<std::string> names = list_latest_owners();
  for (const std::string& name : names)
    cluster_.execute_request(make_mode_request(name, pb::NODE_MODE_DRAINING));
  for (const std::string& name : names) {
    pb::ClientRequest request = make_get_request(scenario_.get_run_id());
    request.mutable_get_run()->set_referenced_node_name(name);
    cluster_.wait_until_clear(
        [&] { return cluster_.execute_request(request).run().node_reference_count() ? name : ""; },
        5min);
  }
  wait_until_saved(13);
  destroy_nodes(names);
  lose_all_unsaved_work();
  block_saving(false);
  scenario_.wait_until_complete();
  EXPECT_THAT(repeated_indexes_, IsEmpty());
}

TEST(FormerOwnerTest, EndsItsTaskSoonAfterTheSliceIsSaved) {
  Scenario scenario({.problem = {.step_count = 6400, .slice_count = 64, .tolerance = 0}});
  SimulatedCluster& cluster = scenario.get_cluster();
  SimulatedNode* owner = nullptr;
  cluster.set_task_observer([&](const TaskStart& start) {
    if (owner) return;
    owner = &scenario.get_node(start.node_index);
    owner->set_worker_defect(WorkerDefect::kHangs);
  });
  scenario.submit_job();
  scenario.get_loop().run_for(500ms);
  ASSERT_NE(owner, nullptr);
  cluster.execute_request(make_mode_request(owner->get_name(), pb::NODE_MODE_DRAINING));
  ASSERT_GT(owner->get_processor().get_task_count(), 0);
  scenario.wait_until_accepted(1);
  scenario.get_loop().run_for(3s);
  EXPECT_EQ(owner->get_processor().get_task_count(), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST_P(ResumeTest, RepairRestoresTheCopiesOfACheckpoint) {
  wait_until_saved(13);
  block_saving(true);
  scenario_.get_loop().run_for(1min);
  wait_until_saved(13);
  for (const pb::NodeReference& copy : saved_.slices().rbegin()->output_copies()) {
    destroy_nodes({copy.name()});
    scenario_.get_loop().run_for(30s);
  }
  lose_all_unsaved_work();
  block_saving(false);
  scenario_.wait_until_complete();
  EXPECT_THAT(repeated_indexes_, IsEmpty());
}

TEST_P(ResumeTest, RunWithoutCheckpointsIsReplayedToTheSameBits) {
  wait_until_saved(7);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.crash(CrashKind::kPowerLoss);
    DiskImage image = node.get_disk().get_image();
    for (auto& [key, value] : image.metadata) {
      pb::SavedSlice slice;
      if (!key.starts_with(get_saved_slice_key_prefix(scenario_.get_run_id()))) continue;
      ASSERT_TRUE(slice.ParseFromString(value));
      slice.clear_checkpoint();
      value = slice.SerializeAsString();
    }
    node.get_disk().restore_image(image);
    node.get_disk().erase_unsaved_work();
  }
  scenario_.get_loop().run_for(1s);
  for (SimulatedNode& node : cluster_.get_nodes()) node.start();
  scenario_.wait_until_complete();
  EXPECT_EQ(std::ssize(repeated_indexes_), saved_.accepted_count());
}

INSTANTIATE_TEST_SUITE_P(Methods, ResumeTest,
                         testing::Combine(testing::ValuesIn(kMethodCases), testing::Bool()),
                         format_case);

// A solve outlasts the detection of a loss.
class LongSolveResumeTest : public ResumeTest {
 protected:
  LongSolveResumeTest() : ResumeTest(/*solve_duration=*/60s) {}
};

TEST_P(LongSolveResumeTest, AwaitedRecomputationRunsOnAGangAndShowsInTheStatus) {
  wait_until_saved(18);
  const int saved_count = saved_.accepted_count();
  destroy_nodes(list_latest_owners());
  for (SimulatedNode& node : cluster_.get_nodes()) {
    // A gang's leader and the later slices may have unlisted copies.
    for (const auto& [digest, blob] : node.get_disk().get_image().blobs) {
      if (!node.get_disk().is_pinned(digest)) node.get_disk().corrupt_blob(digest);
    }
    node.scrub_blobs();
  }
  std::set<int> shown_counts;
  cluster_.wait_until_clear(
      [&] {
        const pb::RunStatus status = scenario_.get_status();
        shown_counts.insert(status.recomputing_slice_count());
        return status.accepted_count() > saved_count ? "" : "the run has not resumed";
      },
      2min);
  EXPECT_EQ(*shown_counts.rbegin(), kLostOwnerCount - 1);
  // A segment starts from the coarse output of the previous one's first slice, so the run does not
  // await that segment's other slices.
  const int stride = std::get<MethodCase>(GetParam()).segment_slice_count;
  ASSERT_EQ(saved_count % stride, 0);
  for (int index = saved_count - kLostOwnerCount + 1; index < saved_count; index += stride)
    EXPECT_GT(tile_node_indexes_[index].size(), 1) << "slice_index=" << index;
  EXPECT_EQ(scenario_.get_status().recomputing_slice_count(), 0);
  scenario_.wait_until_complete();
}

TEST_P(LongSolveResumeTest, CompleteRunRepeatsOnlySlicesNearTheLostOnes) {
  saved_ = scenario_.wait_until_complete();
  scenario_.get_loop().run_for(1min);
  const std::set<std::string> names = list_latest_owners();
  const std::set<int> lost_indexes = destroy_nodes(names);
  wait_for_recovery(cluster_, names, /*timeout_scale=*/4);
  ASSERT_FALSE(repeated_indexes_.empty());
  // A lost start state of a segment is the coarse solve of the segment before.
  const int segment_slice_count = std::get<MethodCase>(GetParam()).segment_slice_count;
  for (const int index : repeated_indexes_) {
    EXPECT_TRUE(lost_indexes.contains(index) || lost_indexes.contains(index + segment_slice_count))
        << "slice_index=" << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Methods, LongSolveResumeTest,
                         testing::Combine(testing::Values(MethodCase{Method::kSequential},
                                                          MethodCase{Method::kSingleSweep, 4}),
                                          testing::Values(true)),
                         format_case);

class LongRunResumeTest : public ResumeTest {
 protected:
  LongRunResumeTest() : ResumeTest(/*solve_duration=*/200ms, /*slice_count=*/160) {}

  int count_files(const pb::Checkpoint& checkpoint) {
    int count = 0;
    for (SimulatedNode& node : cluster_.get_nodes())
      count += node.get_disk().find_blob(checkpoint.blobs(0).blob().digest()) != nullptr;
    return count;
  }
};

TEST_P(LongRunResumeTest, CheckpointsExpireDuringTheRunOrAtItsEnd) {
  wait_until_saved(20);
  const pb::Checkpoint early_checkpoint = saved_.slices(10).checkpoint();
  const pb::Checkpoint lasting_checkpoint = saved_.slices(15).checkpoint();
  wait_until_saved(100);
  block_saving(true);
  scenario_.get_loop().run_for(30s);
  EXPECT_FALSE(saved_.slices(10).has_checkpoint());
  EXPECT_EQ(count_files(early_checkpoint), 0);
  EXPECT_EQ(count_files(lasting_checkpoint), 2);
  EXPECT_EQ(count_files(saved_.slices(90).checkpoint()), 2);
  block_saving(false);
  const pb::RunStatus status = scenario_.wait_until_complete();
  EXPECT_TRUE(std::ranges::none_of(status.slices(), &pb::SavedSlice::has_checkpoint));
  scenario_.get_loop().run_for(30s);
  EXPECT_EQ(count_files(lasting_checkpoint), 0);
}

INSTANTIATE_TEST_SUITE_P(Methods, LongRunResumeTest,
                         testing::Values(std::tuple(MethodCase{Method::kWindowed}, false)),
                         format_case);

}  // namespace
}  // namespace parareal::simulator
