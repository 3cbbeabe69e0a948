#include "protocol/scheduling/policy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace parareal {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TaskSnapshot make_waiting_task(TaskId task_id, TaskClass task_class, double critical_path_us = 100,
                               int slot_count = 1) {
  return {task_id,
          {.task_class = task_class, .is_unstarted_solve = false, .deadline_us = -critical_path_us},
          slot_count,
          false};
}

TaskSnapshot make_running_task(TaskId task_id, TaskClass task_class) {
  TaskSnapshot task = make_waiting_task(task_id, task_class);
  task.is_running = true;
  return task;
}

TEST(PolicyTest, LongestCriticalPathStartsFirstUnlessItsOwnerIsOverItsShare) {
  std::vector tasks{make_waiting_task(1, TaskClass::kSolve, 10),
                    make_waiting_task(2, TaskClass::kSolve, 20)};
  EXPECT_THAT(choose_actions(tasks, 1).started_ids, ElementsAre(2));
  tasks[1].key.is_owner_over_share = true;
  EXPECT_THAT(choose_actions(tasks, 1).started_ids, ElementsAre(1));
}

TEST(PolicyTest, EveryUrgentTaskPreemptsEveryLowPriorityTask) {
  for (const TaskClass waiting : {TaskClass::kChain, TaskClass::kSolve, TaskClass::kUnmeasured}) {
    const std::vector tasks{
        make_running_task(1,
                          apply_rank(TaskClass::kChain, Precedence{pb::PRIORITY_LOW}.get_rank())),
        make_waiting_task(2, apply_rank(waiting, Precedence{pb::PRIORITY_URGENT}.get_rank()))};
    const SlotActions actions = choose_actions(tasks, 1);
    EXPECT_THAT(actions.suspended_ids, ElementsAre(1));
    EXPECT_THAT(actions.started_ids, ElementsAre(2));
  }
}

TEST(PolicyTest, OnlyAChainSolveWithAClearlyLongerPathPreemptsWithinItsClass) {
  const auto is_preempted = [](TaskClass task_class, double critical_path_us) {
    const std::vector tasks{make_running_task(1, task_class),
                            make_waiting_task(2, task_class, critical_path_us)};
    return !choose_actions(tasks, 1).suspended_ids.empty();
  };
  EXPECT_FALSE(is_preempted(TaskClass::kChain, 104));
  EXPECT_TRUE(is_preempted(TaskClass::kChain, 106));
  EXPECT_FALSE(is_preempted(TaskClass::kSolve, 1000));
}

TEST(PolicyTest, OnlyAStartedTaskPassesOneThatWaitsForMemory) {
  std::vector tasks{make_waiting_task(1, TaskClass::kSolve, 30),
                    make_waiting_task(2, TaskClass::kSolve, 20),
                    make_waiting_task(3, TaskClass::kSolve, 10)};
  tasks[0].required_memory_bytes = 100;
  tasks[1].required_memory_bytes = 10;
  EXPECT_THAT(choose_actions(tasks, 3, /*free_memory_bytes=*/99).started_ids, ElementsAre(3));
  EXPECT_THAT(choose_actions(tasks, 3, /*free_memory_bytes=*/109).started_ids, ElementsAre(1, 3));
  EXPECT_THAT(choose_actions(tasks, 3, /*free_memory_bytes=*/110).started_ids,
              ElementsAre(1, 2, 3));
}

TEST(PolicyTest, TaskThatLacksMemoryPreemptsNothing) {
  std::vector tasks{make_running_task(1, TaskClass::kSolve),
                    make_waiting_task(2, TaskClass::kChain)};
  tasks[1].required_memory_bytes = 100;
  EXPECT_THAT(choose_actions(tasks, 1, /*free_memory_bytes=*/99).suspended_ids, IsEmpty());
}

TEST(PolicyTest, SolveWithADeadlinePreemptsItsClassOnlyIfItCannotWait) {
  std::vector tasks{make_running_task(1, TaskClass::kSolve),
                    make_waiting_task(2, TaskClass::kSolve)};
  tasks[0].key.latest_start_ms = 9000;
  tasks[0].key.yield_limit_ms = 2000;
  tasks[1].key.latest_start_ms = 3000;
  EXPECT_THAT(choose_actions(tasks, 1).suspended_ids, IsEmpty());
  tasks[1].key.latest_start_ms = 1000;
  EXPECT_THAT(choose_actions(tasks, 1).suspended_ids, ElementsAre(1));
}

TEST(PolicyTest, NothingPreemptsAGangMember) {
  const std::vector tasks{make_running_task(1, TaskClass::kGangMember),
                          make_waiting_task(2, TaskClass::kChain)};
  EXPECT_THAT(choose_actions(tasks, 1).started_ids, IsEmpty());
}

TEST(PolicyTest, WideTaskWaitsForAllItsSlotsAndIsNotPassed) {
  std::vector tasks{make_running_task(1, apply_rank(TaskClass::kSolve, 8)),
                    make_waiting_task(2, TaskClass::kSolve, 200, 3),
                    make_waiting_task(3, TaskClass::kSolve),
                    make_running_task(4, TaskClass::kSolve)};
  SlotActions actions = choose_actions(tasks, 3);
  EXPECT_THAT(actions.started_ids, IsEmpty());
  EXPECT_THAT(actions.suspended_ids, IsEmpty());
  tasks.pop_back();
  actions = choose_actions(tasks, 3);
  EXPECT_THAT(actions.started_ids, ElementsAre(2));
  EXPECT_THAT(actions.suspended_ids, ElementsAre(1));
}

TEST(PolicyTest, TaskWiderThanTheNodeBlocksNothing) {
  const std::vector tasks{make_waiting_task(1, TaskClass::kSolve, 100, 3),
                          make_waiting_task(2, apply_rank(TaskClass::kSolve, 1))};
  EXPECT_THAT(choose_actions(tasks, 2).started_ids, ElementsAre(2));
}

TEST(PolicyTest, ActionsFitTheSlotsAndLeaveNothingToDo) {
  std::mt19937 random(1);
  for (int trial_index = 0; trial_index < 300; ++trial_index) {
    const int slot_count = 1 + static_cast<int>(random() % 6);
    std::vector<TaskSnapshot> tasks;
    for (TaskId task_id = 0; task_id < 12; ++task_id) {
      const auto task_class = TaskClass(random() % (static_cast<int>(TaskClass::kSpare) + 1));
      const auto critical_path_us = static_cast<double>(random() % 50);
      tasks.push_back(make_waiting_task(task_id, task_class, critical_path_us,
                                        1 + static_cast<int>(random() % 3)));
      const SlotActions actions = choose_actions(tasks, slot_count);
      for (const TaskId index : actions.suspended_ids) tasks[index].is_running = false;
      for (const TaskId index : actions.started_ids) tasks[index].is_running = true;
      const SlotActions next_actions = choose_actions(tasks, slot_count);
      ASSERT_EQ(next_actions.free_slot_count, actions.free_slot_count);
      ASSERT_THAT(next_actions.started_ids, IsEmpty());
    }
  }
}

}  // namespace
}  // namespace parareal
