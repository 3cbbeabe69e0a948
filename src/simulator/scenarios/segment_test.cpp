// Faults inside a segment. The cluster's checker compares every certificate, with the digests of
// its state and its means, to the in-process run.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kSegmentSliceCount = 8;
constexpr int kSliceCount = 3 * kSegmentSliceCount;
constexpr Duration kSolveDuration = 40s;

struct SegmentFault {
  const char* method;
  double tolerance;
  // The node that solves this slice is destroyed while the segment's last slice is being solved.
  int lost_slice_index;
};

class SegmentFaultTest : public testing::TestWithParam<SegmentFault> {};

INSTANTIATE_TEST_SUITE_P(
    Methods, SegmentFaultTest,
    testing::Values(SegmentFault{"single-sweep", 10, 15}, SegmentFault{"single-sweep", 10, 14},
                    SegmentFault{"single-sweep", 10, 8}, SegmentFault{"multilevel", 1e-3, 15},
                    SegmentFault{"multilevel", 1e-3, 14}, SegmentFault{"multilevel", 1e-3, 8},
                    SegmentFault{"secant", 1e-3, 15}, SegmentFault{"secant", 1e-3, 14},
                    SegmentFault{"secant", 1e-3, 8}));

TEST_P(SegmentFaultTest, NodeLostAtTheEndOfAnUnacceptedSegmentRepeatsAtMostTwoSolves) {
  const SegmentFault fault = GetParam();
  Scenario scenario(
      {.node_count = kSliceCount,
       .problem = {.step_count = int64_t{100} * kSliceCount,
                   .slice_count = kSliceCount,
                   .tolerance = fault.tolerance,
                   .scheme_options = {make_text_parameter("method", fault.method),
                                      make_number_parameter("segment_slices", kSegmentSliceCount)},
                   .has_output = true},
       .solve_duration = kSolveDuration});
  std::set<std::string> started_tasks;
  int repeated_count = 0;
  std::optional<int> lost_node_index;
  bool is_fault_scheduled = false;
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
    const pb::Task& task = start.task;
    if (task.kind() != pb::TASK_KIND_FINE && task.kind() != pb::TASK_KIND_COARSE) return;
    repeated_count += !started_tasks.insert(task.SerializeAsString()).second;
    if (task.kind() != pb::TASK_KIND_FINE) return;
    if (task.slice_index() == fault.lost_slice_index && !lost_node_index)
      lost_node_index = start.node_index;
    if (task.slice_index() != 2 * kSegmentSliceCount - 1 || std::exchange(is_fault_scheduled, true))
      return;
    scenario.get_loop().schedule(kSolveDuration / 8, [&] {
      SimulatedNode& node = scenario.get_node(*lost_node_index);
      node.crash(CrashKind::kPowerLoss);
      node.get_disk().restore_image({});
    });
  });
  scenario.submit_job();
  scenario.get_cluster().wait_until_clear(
      [&] { return is_fault_scheduled ? "" : "the segment's last solve has not started"; }, 1h);
  scenario.get_loop().run_for(kSolveDuration / 8);
  EXPECT_LE(scenario.get_status().accepted_count(), kSegmentSliceCount);
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
  EXPECT_LE(repeated_count, 2);
}

}  // namespace
}  // namespace parareal::simulator
