// A compute node that gets SIGTERM hands over its work, and exits within its notice.
#include "protocol/core/timing.h"
#include "simulator/fleet_scenario.h"
#include "simulator/method_cases.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

// Returns the time until the exit.
Duration terminate_node(FleetScenario& scenario, SimulatedNode& node) {
  const Instant start_time = scenario.get_loop().get_time();
  node.terminate();
  scenario.get_loop().run_until([&] { return !node.is_running(); }, 25s);
  EXPECT_FALSE(node.is_running());
  return scenario.get_loop().get_time() - start_time;
}

TEST(WorkHandoverTest, IdleNodeExitsWithinSeconds) {
  FleetScenario scenario({});
  SimulatedNode& node = *scenario.add_compute_nodes(2).front();
  scenario.get_cluster().wait_until_formed();
  EXPECT_LT(terminate_node(scenario, node), 5s);
}

// A slice takes the gang 5 minutes, so the loss of a leader's finished parts would show.
TEST(WorkHandoverTest, ReplacingEveryNodeOfAGangCostsSecondsAndFailsNoAttempt) {
  const auto measure_run_s = [](bool must_replace_nodes) {
    FleetScenario scenario({.problem = {.step_count = 4000, .slice_count = 2, .tolerance = 0},
                            .max_tile_count = 4,
                            .solve_duration = 20min});
    const std::vector<SimulatedNode*> nodes = scenario.add_compute_nodes(4);
    scenario.get_cluster().wait_until_formed();
    scenario.submit_job();
    scenario.get_loop().run_for(100s);
    for (SimulatedNode* node : nodes) {
      if (!must_replace_nodes) break;
      scenario.get_loop().run_for(23s);
      scenario.add_compute_nodes(1);
      EXPECT_LT(terminate_node(scenario, *node), kHandoverTimeout);
      EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::gang_failure_total), 0);
    }
    return scenario.measure_run_s();
  };
  EXPECT_LT(measure_run_s(true), measure_run_s(false) + 15);
}

TEST(WorkHandoverTest, ReplacingHalfOfTheOwnersRepeatsNoFinishedFineSolve) {
  constexpr Duration kSolveDuration = 10s;
  FleetScenario scenario({.problem = make_problem_options({Method::kTextbook, 4}, 32),
                          .solve_duration = kSolveDuration});
  const std::vector<SimulatedNode*> nodes = scenario.add_compute_nodes(8, /*slot_count=*/4);
  scenario.get_cluster().wait_until_formed();
  std::map<std::string, Instant> start_times;
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
    if (start.task.kind() != pb::TASK_KIND_FINE) return;
    const Instant now = scenario.get_loop().get_time();
    const auto entry = start_times.try_emplace(start.task.SerializeAsString(), now).first;
    EXPECT_LT(now - entry->second, kSolveDuration + 1s)
        << "slice_index=" << start.task.slice_index();
  });
  scenario.submit_job();
  scenario.get_loop().run_for(75s);
  ASSERT_LT(scenario.get_status().accepted_count(), 16);
  scenario.add_compute_nodes(4, /*slot_count=*/4);
  for (SimulatedNode* node : std::span(nodes).first(4)) node->terminate();
  scenario.wait_until_complete();
}

TEST(WorkHandoverTest, NodeAbandonsASolveThatOutlastsItsNotice) {
  FleetScenario scenario(
      {.problem = {.step_count = 400, .slice_count = 4, .tolerance = 0}, .solve_duration = 100s});
  SimulatedNode& node = *scenario.add_compute_nodes(1).front();
  scenario.submit_job();
  scenario.wait_until_accepted(1);
  scenario.get_loop().run_for(10s);
  EXPECT_LT(terminate_node(scenario, node), 6s);
  scenario.add_compute_nodes(1);
  scenario.wait_until_complete();
}

TEST(WorkHandoverTest, LastNodeSavesASolveThatEndsWithinItsNotice) {
  FleetScenario scenario(
      {.problem = {.step_count = 400, .slice_count = 4, .tolerance = 0}, .solve_duration = 12s});
  SimulatedNode& node = *scenario.add_compute_nodes(1).front();
  scenario.submit_job();
  scenario.wait_until_accepted(1);
  scenario.get_loop().run_for(3s);
  EXPECT_LT(terminate_node(scenario, node), kHandoverTimeout);
  EXPECT_EQ(scenario.get_status().accepted_count(), 2);
}

}  // namespace
}  // namespace parareal::simulator
