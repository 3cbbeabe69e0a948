// Nodes that lack the slots for some of the cluster's runs.
#include <gtest/gtest.h>

#include <ranges>

#include "common/run_id.h"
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

// Three small nodes, and large ones of which only the absent one has workers that survive.
class AbsentLargeNodeTest : public testing::Test {
 protected:
  void add_large_nodes(int crashing_count) {
    for (int count = 0; count < crashing_count; ++count)
      cluster_.add_node({.solve_slot_count = 2}).set_worker_defect(WorkerDefect::kDies);
    scenario_.get_loop().run_for(10s);
  }

  void submit_runs() {
    for (int index = 0; index < kRunCount; ++index)
      cluster_.execute_request(make_submit_request(std::to_string(index), scenario_.get_job()));
  }

  int64_t count_runs_after(Duration delay, pb::RunState state) {
    scenario_.get_loop().run_for(delay);
    return std::ranges::count(std::views::iota(0, kRunCount), state, [&](int index) {
      const std::string run_id = compute_run_id(std::to_string(index));
      return cluster_.execute_request(make_get_request(run_id)).run().state();
    });
  }

  static constexpr int kRunCount = 6;
  Scenario scenario_{
      {.node_count = 3,
       .problem = {.step_count = 4800, .slice_count = 48, .tolerance = 0, .slots_per_solve = 2},
       .solve_duration = 10s}};
  SimulatedCluster& cluster_ = scenario_.get_cluster();
  const int absent_index_ = cluster_.add_node({.solve_slot_count = 2}).get_index();
};

TEST_F(AbsentLargeNodeTest, NewRunsCompleteAfterALongAbsence) {
  add_large_nodes(2);
  scenario_.get_node(absent_index_).crash(CrashKind::kPowerLoss);
  submit_runs();
  EXPECT_EQ(count_runs_after(5min, pb::RUN_STATE_RUNNING), kRunCount);
  scenario_.get_node(absent_index_).start();
  EXPECT_EQ(count_runs_after(90min, pb::RUN_STATE_COMPLETE), kRunCount);
}

TEST_F(AbsentLargeNodeTest, RunThatHasSucceededThereWaitsWithoutTimeout) {
  add_large_nodes(2);
  scenario_.submit_job();
  scenario_.wait_until_accepted(9);
  isolate_node(cluster_, absent_index_);
  scenario_.get_loop().run_for(15min);
  cluster_.get_network().unblock_all();
  scenario_.wait_until_complete();
  EXPECT_EQ(scenario_.get_violation(), "");
}

}  // namespace
}  // namespace parareal::simulator
