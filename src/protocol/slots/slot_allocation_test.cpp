#include "protocol/slots/slot_allocation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace parareal {
namespace {

using testing::ElementsAre;

RunRequests make_sequential_run(double work, int max_gang_size = 1000) {
  return {.fine_solve_us = 1e6, .chain = {work, max_gang_size}};
}

std::vector<RunGrants> allocate_two_runs(const RunRequests& first, const RunRequests& second) {
  return allocate_slots(std::vector{first, second}, 40);
}

int count_gang_slots(const RunGrants& grants) {
  return std::reduce(grants.segment_slot_counts.begin(), grants.segment_slot_counts.end(),
                     grants.chain_slot_count);
}

TEST(SlotAllocationTest, RunsOfOneOwnerEndTogether) {
  const auto grants = allocate_two_runs(make_sequential_run(100), make_sequential_run(300));
  EXPECT_EQ(grants[0].chain_slot_count, 10);
  EXPECT_EQ(grants[1].chain_slot_count, 30);
}

TEST(SlotAllocationTest, OwnerWithLittleWorkEndsAtMostTwiceAsSoon) {
  RunRequests small = make_sequential_run(50);
  small.owner_hash = 1;
  EXPECT_EQ(allocate_two_runs(small, make_sequential_run(900))[0].chain_slot_count, 4);
}

TEST(SlotAllocationTest, InefficientGangGetsTheSlotsToEndWithTheOthers) {
  RunRequests inefficient = make_sequential_run(100);
  inefficient.chain.cost_ratio = 1.5;
  EXPECT_EQ(allocate_two_runs(make_sequential_run(100), inefficient)[1].chain_slot_count, 24);
}

TEST(SlotAllocationTest, InefficientGangCedesFewSlotsToOtherOwners) {
  std::vector runs{make_sequential_run(400), make_sequential_run(100), make_sequential_run(100),
                   make_sequential_run(100)};
  for (size_t index = 0; index < runs.size(); ++index) runs[index].owner_hash = index;
  EXPECT_EQ(allocate_slots(runs, 70)[0].chain_slot_count, 31);
  for (RunRequests& run : runs) run.chain.cost_ratio = 1.3;
  EXPECT_NEAR(allocate_slots(runs, 70)[0].chain_slot_count, 40, 1);
}

RunRequests make_run_with_deadline(double work, double time_s, int max_gang_size = 1000) {
  RunRequests run = make_sequential_run(work, max_gang_size);
  run.precedence.deadline_at_ms = 1;
  run.time_to_deadline_us = 1e6 * time_s;
  return run;
}

TEST(SlotAllocationTest, FeasibleDeadlineGoesBeforeAnInfeasibleOneAndThatBeforeNone) {
  std::vector runs{make_sequential_run(100), make_run_with_deadline(900, 1, 15),
                   make_run_with_deadline(100, 500, 30)};
  runs[1].precedence.is_deadline_infeasible = true;
  std::vector<int> counts(runs.size());
  std::ranges::transform(allocate_slots(runs, 40), counts.begin(), count_gang_slots);
  EXPECT_THAT(counts, ElementsAre(0, 10, 30));
}

TEST(SlotAllocationTest, EarlierDeadlineGetsAllSlotsIfItHasTheLeastSlack) {
  const auto grants =
      allocate_two_runs(make_run_with_deadline(3400, 100), make_run_with_deadline(3400, 200));
  EXPECT_EQ(grants[0].chain_slot_count, 40);
}

TEST(SlotAllocationTest, RunThatCannotUseMoreSlotsDoesNotWaitForAnEarlierDeadline) {
  const auto grants = allocate_two_runs(make_run_with_deadline(3400, 100),
                                        make_run_with_deadline(760, 200, /*max_gang_size=*/4));
  EXPECT_EQ(grants[1].chain_slot_count, 4);
}

TEST(SlotAllocationTest, RunWithoutATimingCountsAsTheMean) {
  RunRequests unmeasured = make_sequential_run(100);
  unmeasured.fine_solve_us = 0;
  EXPECT_EQ(allocate_two_runs(unmeasured, make_sequential_run(100))[0].chain_slot_count, 20);
}

TEST(SlotAllocationTest, OneRunWithoutATimingGetsASlotIfRunsOutnumberTheSlots) {
  std::vector<RunRequests> runs;
  for (const double work : {1, 2, 3, 40, 50}) runs.push_back(make_sequential_run(work));
  runs[3].fine_solve_us = runs[4].fine_solve_us = 0;
  const auto list_counts = [&](int slot_count) {
    std::vector<int> counts(runs.size());
    std::ranges::transform(allocate_slots(runs, slot_count), counts.begin(), count_gang_slots);
    return counts;
  };
  EXPECT_THAT(list_counts(3), ElementsAre(1, 1, 0, 1, 0));
  EXPECT_THAT(list_counts(1), ElementsAre(1, 0, 0, 0, 0));
  runs[4].chain.held_count = 1;
  EXPECT_THAT(list_counts(3), ElementsAre(1, 1, 0, 0, 1));
}

TEST(SlotAllocationTest, UrgentRunGetsItsLargestUsefulGang) {
  RunRequests urgent = make_sequential_run(1, /*max_gang_size=*/32);
  urgent.precedence.priority = pb::PRIORITY_URGENT;
  const auto grants = allocate_two_runs(make_sequential_run(500), urgent);
  EXPECT_EQ(grants[0].chain_slot_count, 8);
  EXPECT_EQ(grants[1].chain_slot_count, 32);
}

TEST(SlotAllocationTest, UrgentUnsplitRunKeepsTheSlotsOfOneSolveFromALowPriorityGang) {
  RunRequests urgent = make_sequential_run(4, /*max_gang_size=*/1);
  urgent.precedence.priority = pb::PRIORITY_URGENT;
  urgent.is_chain_unsplit = true;
  urgent.slots_per_solve = 4;
  const auto grants = allocate_two_runs(make_sequential_run(500), urgent);
  EXPECT_EQ(grants[0].chain_slot_count, 36);
  EXPECT_EQ(grants[1].chain_slot_count, 0);
}

TEST(SlotAllocationTest, TinyRunGetsASlotBesideALongOne) {
  RunRequests tiny = make_sequential_run(1);
  EXPECT_EQ(allocate_two_runs(tiny, make_sequential_run(1e5))[0].chain_slot_count, 1);
  tiny.is_chain_unsplit = true;
  EXPECT_EQ(allocate_two_runs(tiny, make_sequential_run(1e5))[1].chain_slot_count, 39);
}

TEST(SlotAllocationTest, ChainUsesTheSlotsOfItsRunsSolvesUntilTheseExist) {
  RunRequests iterated = make_sequential_run(1000);
  iterated.tasks.work = 5000;
  EXPECT_EQ(allocate_two_runs(iterated, make_sequential_run(4000))[0].chain_slot_count, 24);
  EXPECT_EQ(allocate_two_runs(iterated, make_sequential_run(4000))[1].chain_slot_count, 16);
  iterated.tasks.max_count = 100;
  const auto grants = allocate_two_runs(iterated, make_sequential_run(4000));
  EXPECT_NEAR(grants[0].share.task_slot_count, 20, 0.1);
  EXPECT_EQ(grants[0].chain_slot_count, 4);
  EXPECT_EQ(grants[1].chain_slot_count, 16);
}

TEST(SlotAllocationTest, SmallImbalanceResizesNoGang) {
  RunRequests first = make_sequential_run(103);
  RunRequests second = make_sequential_run(97);
  first.chain.held_count = second.chain.held_count = 20;
  EXPECT_EQ(allocate_two_runs(first, second)[0].chain_slot_count, 20);
  // The last held slot moves above a work ratio of 1.05 * 20.9 / 19.1, which is 111.45 / 97.
  first.chain.work = 111;
  EXPECT_EQ(allocate_two_runs(first, second)[0].chain_slot_count, 20);
  first.chain.work = 112;
  EXPECT_EQ(allocate_two_runs(first, second)[0].chain_slot_count, 21);
}

TEST(SlotAllocationTest, HalfOfTheSegmentsWaitUnlessSlotsWouldIdle) {
  const RunRequests run{.tasks = {400}, .segments = std::vector<SlotRequest>(4, {16, 16})};
  EXPECT_THAT(allocate_slots({&run, 1}, 6)[0].segment_slot_counts, ElementsAre(3, 3, 0, 0));
  EXPECT_THAT(allocate_slots({&run, 1}, 60)[0].segment_slot_counts, ElementsAre(16, 16, 16, 12));
}

TEST(SlotAllocationTest, RunningSegmentGrowsOnlyToEndWithItsRun) {
  RunRequests run{.tasks = {400}, .segments = {{16, 64, 1}, {4, 64}}};
  EXPECT_THAT(allocate_slots({&run, 1}, 10)[0].segment_slot_counts, ElementsAre(1, 9));
  run.tasks = {};
  EXPECT_THAT(allocate_slots({&run, 1}, 10)[0].segment_slot_counts, ElementsAre(8, 2));
}

TEST(SlotAllocationTest, GrantsRespectEveryLimitAndLeaveNoUsableSlotIdle) {
  std::mt19937 random(1);
  const auto draw_count = [&](int limit) { return static_cast<int>(random() % limit); };
  const auto draw_request = [&] {
    return SlotRequest{0.5 * draw_count(100), draw_count(20), draw_count(20)};
  };
  for (int trial_index = 0; trial_index < 500; ++trial_index) {
    std::vector<RunRequests> runs(1 + draw_count(8));
    int usable_count = 0;
    for (RunRequests& run : runs) {
      run = {.precedence = {pb::Priority(draw_count(3))},
             .owner_hash = static_cast<uint32_t>(draw_count(3)),
             .fine_solve_us = 1e6 * draw_count(4),
             .chain = draw_request()};
      usable_count += run.chain.max_count;
      for (int count = draw_count(4); count > 0; --count)
        usable_count += run.segments.emplace_back(draw_request()).max_count;
    }
    const int slot_count = draw_count(200);
    const std::vector<RunGrants> grants = allocate_slots(runs, slot_count);
    int granted_count = 0;
    for (size_t index = 0; index < runs.size(); ++index) {
      ASSERT_LE(grants[index].chain_slot_count, runs[index].chain.max_count);
      for (size_t position = 0; position < runs[index].segments.size(); ++position)
        ASSERT_LE(grants[index].segment_slot_counts.at(position),
                  runs[index].segments[position].max_count);
      granted_count += count_gang_slots(grants[index]);
    }
    ASSERT_EQ(granted_count, std::min(slot_count, usable_count)) << "trial_index=" << trial_index;
  }
}

// The other gangs keep their members until their tasks end.
TEST(SlotAllocationTest, GrantOfAGangThatFollowsItAloneDoesNotOscillate) {
  std::mt19937 random(2);
  const auto draw_count = [&](int limit) { return static_cast<int>(random() % limit); };
  for (int trial_index = 0; trial_index < 50000; ++trial_index) {
    std::vector<RunRequests> runs(2 + draw_count(2));
    for (RunRequests& run : runs) {
      run.chain = {0.5 * draw_count(100), draw_count(4), draw_count(3)};
      run.tasks.work = 10.0 * draw_count(50);
      for (int count = 1 + draw_count(7); count > 0; --count)
        run.segments.push_back({1.0 + draw_count(50), 1 + draw_count(20), draw_count(3)});
    }
    const int slot_count = draw_count(20);
    const int segment_index = draw_count(std::ssize(runs[0].segments));
    int& held_count = runs[0].segments[segment_index].held_count;
    for (int resize_count = 0;; ++resize_count) {
      const int grant = allocate_slots(runs, slot_count)[0].segment_slot_counts[segment_index];
      if (std::exchange(held_count, grant) == grant) break;
      ASSERT_LT(resize_count, 10) << "trial_index=" << trial_index;
    }
  }
}

}  // namespace
}  // namespace parareal
