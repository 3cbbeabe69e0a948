// The stream of segment states on a slice link.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kSegmentSliceCount = 8;
constexpr int kSliceCount = 3 * kSegmentSliceCount;
constexpr Duration kSolveDuration = 20s;

ScenarioOptions make_scenario_options() {
  return {
      .node_count = 8,
      .problem = {.step_count = int64_t{100} * kSliceCount,
                  .slice_count = kSliceCount,
                  .tolerance = 10,
                  .scheme_options = {make_text_parameter("method", "single-sweep"),
                                     make_number_parameter("max_work_ratio", 3),
                                     make_number_parameter("segment_slices", kSegmentSliceCount)}},
      .solve_duration = kSolveDuration};
}

TEST(SegmentLinkTest, LastSegmentIsSolvedBeforeTheFrontierReachesIt) {
  Scenario scenario(make_scenario_options());
  scenario.submit_job();
  // Two coarse solves and one segment take 1.2 segments; two segments in sequence take 1.75.
  scenario.get_loop().run_for(kSegmentSliceCount * kSolveDuration * 3 / 2);
  EXPECT_EQ(scenario.get_status().accepted_count(), kSliceCount);
  EXPECT_EQ(scenario.get_violation(), "");
}

// A successor that has logged the accepted message no longer demands anything from its predecessor,
// even if it has lost a segment state that it once acknowledged.
TEST(SegmentLinkTest, AcceptedMessageIsPushedWithAllSegmentStates) {
  Scenario scenario(make_scenario_options());
  int total_state_count = 0;
  scenario.get_cluster().get_network().set_observer([&](const NetworkMessage& network_message) {
    const pb::SlicePush push = parse_envelope(network_message).slice_push();
    for (const pb::SliceMessage& message : push.messages()) {
      EXPECT_GE(push.segment_states_size(), message.segment_state_count());
      total_state_count += message.segment_state_count();
    }
  });
  scenario.submit_job();
  scenario.wait_until_complete();
  EXPECT_GT(total_state_count, 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
