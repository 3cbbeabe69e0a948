// Nodes that lack the slots for some of the cluster's runs.
#include <gtest/gtest.h>

#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(SmallNodeTest, GetsNoSolveThatNeedsMoreSlotsThanItHas) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    const TestProblemOptions narrow_options{.step_count = 2400, .slice_count = 24};
    TestProblemOptions wide_options = narrow_options;
    wide_options.slots_per_solve = 4;
    Scenario scenario({.node_count = 4, .problem = wide_options, .seed = seed});
    SimulatedCluster& cluster = scenario.get_cluster();
    const int wide_index = cluster.add_node({.solve_slot_count = 4}).get_index();
    scenario.get_loop().run_for(10s);
    cluster.get_network().set_observer([&](const NetworkMessage& message) {
      const pb::Envelope envelope = parse_envelope(message);
      if (envelope.has_solve_grant() && envelope.run_id() == scenario.get_run_id()) {
        EXPECT_EQ(message.destination_index, wide_index) << "seed=" << seed;
      }
    });
    scenario.submit_job();
    const pb::Job narrow_job = make_job(scenario.add_problem(narrow_options), 2s);
    for (const char* request_id : {"a", "b", "c"})
      cluster.execute_request(make_submit_request(request_id, narrow_job));
    scenario.wait_until_complete();
    ASSERT_EQ(scenario.get_violation(), "") << "seed=" << seed;
  }
}

TEST(SmallNodeTest, FaultyLargeNodesDoNotFailARunWhileTheHealthyOneIsAbsent) {
  Scenario scenario(
      {.node_count = 3,
       .problem = {.step_count = 4800, .slice_count = 48, .tolerance = 0, .slots_per_solve = 2},
       .solve_duration = 10s});
  SimulatedCluster& cluster = scenario.get_cluster();
  const int healthy_index = cluster.add_node({.solve_slot_count = 2}).get_index();
  for (int count = 0; count < 2; ++count)
    cluster.add_node({.solve_slot_count = 2}).set_worker_defect(WorkerDefect::kDies);
  scenario.get_loop().run_for(10s);
  scenario.submit_job();
  scenario.wait_until_accepted(9);
  isolate_node(cluster, healthy_index);
  scenario.get_loop().run_for(1min);
  cluster.get_network().unblock_all();
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
