#include "protocol/queue/start_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <random>

namespace parareal {
namespace {

using RunIds = std::vector<std::string_view>;

RunIds select_runs(std::vector<StartCandidate> runs, int limit,
                   const std::map<std::string_view, StartPool>& pools_by_owner = {}) {
  sort_candidates(runs);
  return select_due_runs(runs, limit, [&](const StartCandidate& run) {
    const auto pool = pools_by_owner.find(run.owner);
    return pool == pools_by_owner.end() ? StartPool{1, 1000} : pool->second;
  });
}

TEST(StartOrderPromotionTest, LongRunGoesBeforeShortOnesWithEarlierDeadlines) {
  std::vector<StartCandidate> runs{
      {.run_id = "short", .owner = "", .deadline_at_ms = 1000, .serial_time_ms = 10},
      {.run_id = "long", .owner = "", .deadline_at_ms = 2000, .serial_time_ms = 600},
      {.run_id = "longest", .owner = "", .deadline_at_ms = 2000, .serial_time_ms = 1700}};
  promote_long_runs(runs, /*max_count=*/1);
  sort_candidates(runs);
  EXPECT_EQ(runs[0].run_id, "longest");
  EXPECT_EQ(runs[1].run_id, "short");
}

TEST(StartOrderTest, OrderIsPriorityThenDeadlineThenOwnerThenSubmission) {
  const std::vector<StartCandidate> runs{
      {.run_id = "low", .owner = "c", .priority_rank = 2, .deadline_at_ms = 1},
      {.run_id = "a1", .owner = "a", .submitted_at_ms = 1},
      {.run_id = "a2", .owner = "a", .submitted_at_ms = 2},
      {.run_id = "b1", .owner = "b", .submitted_at_ms = 3},
      {.run_id = "infeasible", .owner = "a", .deadline_at_ms = 5, .is_deadline_infeasible = true},
      {.run_id = "late", .owner = "a", .deadline_at_ms = 20, .submitted_at_ms = 4},
      {.run_id = "early", .owner = "a", .deadline_at_ms = 10, .submitted_at_ms = 5},
      {.run_id = "urgent", .owner = "a", .priority_rank = 0, .submitted_at_ms = 6}};
  EXPECT_EQ(select_runs(runs, 8),
            (RunIds{"urgent", "early", "late", "infeasible", "a1", "b1", "a2", "low"}));
  EXPECT_EQ(select_runs(runs, 2), (RunIds{"urgent", "early"}));
}

TEST(StartOrderTest, OnlyARunThatOvertakesAStartedOneExceedsTheLimit) {
  const auto select_third = [](StartCandidate run) {
    run.submitted_at_ms = 1;
    return select_runs({{.run_id = "1", .owner = "a", .is_started = true},
                        {.run_id = "2", .owner = "a", .is_started = true},
                        run},
                       2)
        .size();
  };
  EXPECT_EQ(select_third({.run_id = "3", .owner = "a"}), 0);
  EXPECT_EQ(select_third({.run_id = "3", .owner = "b", .priority_rank = 2}), 0);
  EXPECT_EQ(select_third({.run_id = "3", .owner = "b"}), 1);
  EXPECT_EQ(select_third({.run_id = "3", .owner = "a", .priority_rank = 0}), 1);
  EXPECT_EQ(select_third({.run_id = "3", .owner = "a", .deadline_at_ms = 9}), 1);
}

TEST(StartOrderTest, RunsThatNoNodeCanSolveBlockNoOtherRun) {
  EXPECT_EQ(select_runs({{.run_id = "1", .owner = "stalled", .is_started = true},
                         {.run_id = "2", .owner = "stalled", .is_started = true},
                         {.run_id = "3", .owner = "stalled"},
                         {.run_id = "4", .owner = "a", .submitted_at_ms = 1}},
                        1, {{"stalled", {0, 0}}}),
            RunIds{"4"});
}

TEST(StartOrderTest, SmallPoolTakesOnlyItsOwnLimit) {
  EXPECT_EQ(select_runs({{.run_id = "1", .owner = "pool", .priority_rank = 0},
                         {.run_id = "2", .owner = "pool", .priority_rank = 0},
                         {.run_id = "3", .owner = "a"}},
                        2, {{"pool", {2, 1}}}),
            (RunIds{"1", "3"}));
}

TEST(StartOrderTest, RandomArrivalsAllStartAndEachPriorityStaysWithinTwiceTheLimit) {
  constexpr std::array<std::string_view, 3> kOwners{"a", "b", "c"};
  constexpr int kRunCount = 200;
  for (int seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    const int limit = 1 + seed % 5;
    std::deque<std::string> run_ids;
    std::vector<StartCandidate> runs;
    while (std::ssize(run_ids) < kRunCount || !runs.empty()) {
      for (int count = 0; count < 3 && std::ssize(run_ids) < kRunCount; ++count) {
        runs.push_back({.run_id = run_ids.emplace_back(std::to_string(run_ids.size())),
                        .owner = kOwners[random() % 3],
                        .priority_rank = static_cast<int>(random() % 3),
                        .deadline_at_ms = random() % 2 == 0 ? 0 : 1000 - std::ssize(run_ids),
                        .submitted_at_ms = std::ssize(run_ids)});
      }
      const RunIds due_ids = select_runs(runs, limit);
      std::array<int, 3> counts{};
      for (StartCandidate& run : runs) {
        run.is_started |= std::ranges::count(due_ids, run.run_id) > 0;
        counts[run.priority_rank] += run.is_started;
      }
      ASSERT_LE(std::ranges::max(counts), 2 * limit) << "seed=" << seed;
      ASSERT_GE(counts[0] + counts[1] + counts[2], std::min<int>(limit, std::ssize(runs)));
      ASSERT_TRUE(select_runs(runs, limit).empty()) << "seed=" << seed;
      runs.erase(std::ranges::find_if(runs, &StartCandidate::is_started));
    }
  }
}

}  // namespace
}  // namespace parareal
