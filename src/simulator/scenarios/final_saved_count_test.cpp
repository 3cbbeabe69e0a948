// The saved slices of a cancelled run, while one of its holders is paused or cut off.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

class FinalSavedCountTest : public testing::TestWithParam<bool> {};

TEST_P(FinalSavedCountTest, AbsentHolderAddsNoSliceAfterTheCancel) {
  const bool is_paused = GetParam();
  for (int trial_index = 0; trial_index < 12; ++trial_index) {
    Scenario scenario({.node_count = 3,
                       .problem = {.slice_count = 200, .tolerance = 0},
                       .solve_duration = 100ms,
                       .seed = static_cast<uint64_t>(trial_index + 1)});
    SimulatedCluster& cluster = scenario.get_cluster();
    scenario.submit_job();
    scenario.wait_until_accepted(4);
    scenario.get_loop().run_for(trial_index * 70ms);
    const int absent_index = trial_index % 3;
    const int shown_count = scenario.get_status().accepted_count();
    if (is_paused) {
      scenario.get_node(absent_index).pause();
    } else {
      isolate_node(cluster, absent_index);
    }
    const pb::RunStatus cancelled = cluster
                                        .execute_request(scenario.get_node((absent_index + 1) % 3),
                                                         make_cancel_request(scenario.get_run_id()))
                                        .run();
    ASSERT_EQ(cancelled.state(), pb::RUN_STATE_CANCELLED);
    EXPECT_GE(cancelled.accepted_count(), shown_count);
    if (is_paused) scenario.get_node(absent_index).resume();
    cluster.get_network().unblock_all();
    scenario.get_loop().run_for(20s);
    query_every_node(cluster);
    EXPECT_EQ(scenario.get_status().accepted_count(), cancelled.accepted_count())
        << "trial_index=" << trial_index;
    EXPECT_EQ(scenario.get_violation(), "");
  }
}

INSTANTIATE_TEST_SUITE_P(PauseAndPartition, FinalSavedCountTest, testing::Bool());

}  // namespace
}  // namespace parareal::simulator
