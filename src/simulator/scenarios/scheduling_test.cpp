// Timing properties of the scheduler, in simulated time.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/run_id.h"
#include "protocol/core/hashing.h"
#include "protocol/core/task_properties.h"
#include "simulator/scenario.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

TEST(SchedulingTest, LongSolveOnABusyNodeCausesNoTakeover) {
  Scenario scenario({.node_count = 4, .solve_duration = 300s});
  scenario.submit_job();
  scenario.wait_until_complete();
  EXPECT_EQ(scenario.get_violation(), "");
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::takeover_total), 0);
}

// In lock-step, no fine solve of a sweep would start before all of its coarse solves have ended.
TEST(SchedulingTest, FineSolvesStartWhileTheirSweepIsStillTravelling) {
  constexpr int kSliceCount = 8;
  Scenario scenario({.node_count = kSliceCount, .solve_duration = 20s});
  std::map<std::pair<pb::TaskKind, int>, Instant> first_start_times;
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
    first_start_times.try_emplace({start.task.kind(), start.task.slice_index()},
                                  scenario.get_loop().get_time());
  });
  scenario.submit_job();
  scenario.wait_until_complete();
  ASSERT_EQ(scenario.get_violation(), "");
  for (int index = 0; index + 3 < kSliceCount; ++index) {
    EXPECT_LT(first_start_times.at({pb::TASK_KIND_FINE, index}),
              first_start_times.at({pb::TASK_KIND_COARSE, index + 2}))
        << "slice_index=" << index;
  }
}

TEST(SchedulingTest, SuccessorPreparesItsModelWhenACoarseSolveStarts) {
  constexpr int kSliceIndex = 3;
  Scenario scenario({.node_count = 8, .solve_duration = 200s});
  const auto get_time_s = [&] { return to_seconds(scenario.get_loop().get_time()); };
  std::vector<double> start_times_s;
  int successor_node_index = -1;
  std::map<int, std::vector<double>> preparation_times_s;  // By node index.
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
    if (start.task.kind() != pb::TASK_KIND_COARSE || !start.task.is_chain()) return;
    if (start.task.slice_index() == kSliceIndex) start_times_s.push_back(get_time_s());
    if (start.task.slice_index() == kSliceIndex + 1) successor_node_index = start.node_index;
  });
  scenario.get_cluster().set_preparation_observer(
      [&](int node_index) { preparation_times_s[node_index].push_back(get_time_s()); });
  scenario.submit_job();
  scenario.wait_until_complete();
  ASSERT_EQ(scenario.get_violation(), "");
  ASSERT_GE(start_times_s.size(), 2);
  for (const double start_time_s : start_times_s) {
    EXPECT_THAT(preparation_times_s[successor_node_index],
                testing::Contains(testing::DoubleNear(start_time_s, 1)));
  }
}

TEST(SchedulingTest, CancelledRunFreesItsSlotsAtOnce) {
  Scenario scenario({.node_count = 4, .solve_duration = 300s});
  scenario.submit_job();
  scenario.get_loop().run_for(60s);
  ASSERT_GT(scenario.sum_statistic(&NodeStatistics::running_task_count), 0);
  scenario.get_cluster().execute_request(make_cancel_request(scenario.get_run_id()));
  scenario.get_loop().run_for(2s);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::running_task_count), 0);
  EXPECT_EQ(scenario.get_violation(), "");
}

TEST(SchedulingTest, OtherChainsDoNotPreemptAnUrgentLatencyRun) {
  constexpr int kNodeCount = 8;
  ReferenceSet references;
  const pb::Job normal_job =
      make_job(add_test_problem(references, {.step_count = 6400, .slice_count = 64}), 20s);
  pb::Job urgent_job =
      make_job(add_test_problem(references, {.schedule = pb::SCHEDULE_LATENCY}), 20s);
  urgent_job.set_priority(pb::PRIORITY_URGENT);
  const std::string urgent_id = compute_run_id("urgent");
  SimulatedCluster cluster(references, {});
  for (int index = 0; index < kNodeCount; ++index) cluster.add_node();
  cluster.wait_until_formed();

  // By node index.
  std::map<int, double> urgent_end_times_s;
  std::map<int, std::vector<TaskId>> urgent_solve_ids;
  int preemption_count = 0;
  cluster.set_task_observer([&](const TaskStart& start) {
    const double time_s = to_seconds(cluster.get_loop().get_time());
    if (start.run_id != urgent_id) {
      // Vector arithmetic may start, but only beside the urgent solve.
      const SimulatedProcessor& processor = cluster.get_nodes()[start.node_index].get_processor();
      std::vector<TaskId>& ids = urgent_solve_ids[start.node_index];
      std::erase_if(ids, [&](TaskId id) { return !processor.has_task(id); });
      const bool is_suspended = !ids.empty() && std::ranges::all_of(ids, [&](TaskId id) {
        return processor.is_task_suspended(id);
      });
      preemption_count += is_suspended || (!is_arithmetic(start.task) &&
                                           time_s < urgent_end_times_s[start.node_index]);
    } else if (!is_arithmetic(start.task)) {
      urgent_solve_ids[start.node_index].push_back(start.task_id);
      if (start.task.kind() == pb::TASK_KIND_FINE)
        urgent_end_times_s[start.node_index] = time_s + start.work_s;
    }
  });
  cluster.execute_request(make_submit_request("normal", normal_job));
  cluster.execute_request(make_submit_request("urgent", urgent_job));
  ASSERT_EQ(cluster.wait_for_outcome(urgent_id, 1h).run().state(), pb::RUN_STATE_COMPLETE);
  EXPECT_EQ(preemption_count, 0);
}

TEST(SchedulingTest, NodeRunsOneArithmeticTaskPerSlot) {
  Scenario scenario({.node_count = 2});
  for (SimulatedNode& node : scenario.get_cluster().get_nodes())
    node.set_worker_defect(WorkerDefect::kHangs);
  std::map<int, std::vector<TaskId>> task_ids;  // By node index.
  scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
    if (!is_arithmetic(start.task)) return;
    for (const TaskId task_id : task_ids[start.node_index])
      EXPECT_FALSE(scenario.get_node(start.node_index).get_processor().has_task(task_id));
    task_ids[start.node_index].push_back(start.task_id);
  });
  for (int index = 0; index < 8; ++index)
    scenario.get_cluster().execute_request(
        make_submit_request(std::to_string(index), scenario.get_job()));
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(scenario.sum_statistic(&NodeStatistics::running_task_count), 2);
}

TEST(SchedulingTest, GrantThatArrivesAfterTheEndOfItsRunStartsNoTask) {
  Scenario scenario({.node_count = 8, .solve_duration = 200s});
  SimulatedNetwork& network = scenario.get_cluster().get_network();
  // The fine solve of slice 0 is stolen, and its input is saved.
  std::optional<NetworkMessage> grant;
  network.set_observer([&](const NetworkMessage& message) {
    const pb::Task task = parse_envelope(message).solve_grant().task();
    if (task.kind() == pb::TASK_KIND_FINE && task.slice_index() == 0) grant = message;
  });
  scenario.submit_job();
  scenario.wait_until_complete();
  scenario.get_loop().run_for(10s);
  network.set_observer({});
  ASSERT_TRUE(grant);
  pb::Envelope pushed_grant = parse_envelope(*grant);
  pushed_grant.clear_is_reply();
  grant->bytes = pushed_grant.SerializeAsString();
  int start_count = 0;
  scenario.get_cluster().set_task_observer([&](const TaskStart&) { ++start_count; });
  network.deliver_message(*grant);
  scenario.get_loop().run_for(10s);
  EXPECT_EQ(start_count, 0);
}

// Records when the tasks of slice 0 start.
class FirstSliceTest : public testing::Test {
 protected:
  static constexpr int kNodeCount = 8;

  FirstSliceTest() {
    scenario_.get_cluster().set_task_observer([this](const TaskStart& start) {
      if (start.task.slice_index() > 0) return;
      start_times_s_[start.task.kind()].push_back(to_seconds(scenario_.get_loop().get_time()));
      if (start.task.kind() == pb::TASK_KIND_COARSE) coarse_solve_s_ = start.work_s;
    });
  }

  Scenario scenario_{{.node_count = kNodeCount, .solve_duration = 200s}};
  std::map<pb::TaskKind, std::vector<double>> start_times_s_;
  double coarse_solve_s_ = 0;
};

TEST_F(FirstSliceTest, SolveBehindALongChainSolveStartsOnAnIdleNode) {
  scenario_.submit_job();
  scenario_.wait_until_complete();
  ASSERT_EQ(scenario_.get_violation(), "");
  EXPECT_LT(start_times_s_[pb::TASK_KIND_FINE].at(0),
            start_times_s_[pb::TASK_KIND_COARSE].at(0) + coarse_solve_s_ / 2);
}

TEST_F(FirstSliceTest, ChainsThatStartOnOneNodeDoNotWaitForEachOther) {
  std::string request_id = "second";
  while (compute_hash(compute_run_id(request_id)) % kNodeCount !=
         compute_hash(scenario_.get_run_id()) % kNodeCount) {
    request_id += "x";
  }
  scenario_.submit_job();
  scenario_.get_cluster().execute_request(make_submit_request(request_id, scenario_.get_job()));
  scenario_.wait_until_complete();
  ASSERT_EQ(scenario_.get_violation(), "");
  const std::vector<double>& start_times_s = start_times_s_[pb::TASK_KIND_COARSE];
  EXPECT_LT(start_times_s.at(1), start_times_s.at(0) + coarse_solve_s_ / 2);
}

// Pauses the node on which a chosen task first starts, and measures when the task starts again.
class PausedTaskTest : public testing::Test {
 protected:
  // Beyond a full mesh, so that a substitute need not be the paused node's neighbour.
  static constexpr int kNodeCount = 40;

  static Duration measure_restart_delay(Scenario& scenario, pb::TaskKind kind, int slice_index) {
    EventLoop& loop = scenario.get_loop();
    std::optional<pb::Task> paused_task;
    std::vector<Instant> start_times;
    scenario.get_cluster().set_task_observer([&](const TaskStart& start) {
      if (start.task.kind() != kind || start.task.slice_index() != slice_index) return;
      if (!paused_task) {
        paused_task = start.task;
        loop.schedule(0s, [&node = scenario.get_node(start.node_index)] { node.pause(); });
      }
      if (start.task.SerializeAsString() == paused_task->SerializeAsString()) {
        start_times.push_back(loop.get_time());
      }
    });
    // Until the delays of the heartbeats during the cluster's start are forgotten.
    loop.run_for(30s);
    scenario.submit_job();
    scenario.wait_until_complete();
    scenario.get_cluster().set_task_observer({});
    EXPECT_EQ(scenario.get_violation(), "");
    return start_times.at(1) - start_times.at(0);
  }
};

TEST_F(PausedTaskTest, ChainOfShortSolvesBypassesALateNode) {
  for (int slice_index = 1; slice_index < 6; ++slice_index) {
    Scenario scenario({.node_count = kNodeCount, .solve_duration = 2s});
    EXPECT_LT(measure_restart_delay(scenario, pb::TASK_KIND_COARSE, slice_index), 2200ms)
        << "slice_index=" << slice_index;
  }
}

TEST_F(PausedTaskTest, ChainOfLongSolvesWaitsForTheFailureTimeout) {
  Scenario scenario({.node_count = kNodeCount, .solve_duration = 20s});
  EXPECT_GT(measure_restart_delay(scenario, pb::TASK_KIND_COARSE, 3), 5s);
}

// The fine solve of slice 0 is stolen, since its owner runs a coarse solve.
TEST_F(PausedTaskTest, LateThiefLosesAShortSolve) {
  Scenario scenario({.node_count = kNodeCount, .solve_duration = 4s});
  EXPECT_LT(measure_restart_delay(scenario, pb::TASK_KIND_FINE, 0), 2200ms);
  EXPECT_GT(scenario.sum_statistic(&NodeStatistics::stolen_task_total), 0);
}

}  // namespace
}  // namespace parareal::simulator
