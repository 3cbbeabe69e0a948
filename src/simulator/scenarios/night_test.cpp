#include "simulator/night.h"

#include <gtest/gtest.h>

#include <cmath>
#include <filesystem>

namespace parareal::simulator {
namespace {

class NightTest : public testing::Test {
 protected:
  NightTest() {
    options_.node_count = 26;
    options_.run_count = 2;
    options_.grid = {12, 12, 4};
    options_.step_count = 50000;
    options_.slice_count = 128;
    options_.event_time_s = 1000;
    options_.cache_directory = fmt::format("{}night-{}", testing::TempDir(), getpid());
  }
  ~NightTest() override { std::filesystem::remove_all(options_.cache_directory); }

  NightOptions options_;
};

TEST_F(NightTest, CachedRecordingGivesTheSameNight) {
  const NightResult recorded = *run_night(options_);
  const NightResult replayed = *run_night(options_);
  EXPECT_EQ(recorded.makespan_s, replayed.makespan_s);
  EXPECT_GT(recorded.work_ratio, 1);
  EXPECT_GT(recorded.utilization, 0);
  EXPECT_LE(recorded.utilization, recorded.busy_share + 0.01);
  EXPECT_LE(recorded.busy_share, 1);
}

TEST_F(NightTest, FaultsAndUnequalSpeedsDoNotChangeTheCertifiedWork) {
  const double expected_work_ratio = run_night(options_)->work_ratio;
  options_.killed_share = 0.04;
  options_.paused_share = 0.04;
  options_.speed_spread = 2;
  const NightResult night = *run_night(options_);
  EXPECT_EQ(night.work_ratio, expected_work_ratio);
  EXPECT_GT(night.statistics.takeover_total, 0);
}

TEST_F(NightTest, DeadlinesWith15PercentOfSlackAreMetAlthoughANodeDies) {
  options_.run_count = 4;
  options_.step_count = 12500;
  options_.slice_count = 32;
  options_.killed_share = 0.04;
  options_.deadline_slack = 0.15;
  // The first run ends after about 350 s.
  for (const auto& [heartbeat_interval_s, event_time_s] : {std::pair(2, 400), {1, 100}}) {
    options_.heartbeat_interval_s = heartbeat_interval_s;
    options_.event_time_s = event_time_s;
    const NightResult night = *run_night(options_);
    for (const NightRun& run : std::span(night.runs).first(3))
      EXPECT_LT(run.duration_s, run.deadline_s) << run.name << ", event_time_s=" << event_time_s;
  }
}

// promise-77
TEST_F(NightTest, DISABLED_ForecastOfAnUnsplitNightWithIdleSlotsIsWithin10Percent) {
  options_.is_splitting_disabled = true;
  const NightResult night = *run_night(options_);
  double max_forecast_s = 0;
  for (const double forecast_s : night.forecast_timeline_s)
    max_forecast_s = std::fmax(max_forecast_s, forecast_s);
  EXPECT_LT(max_forecast_s / night.makespan_s, 1.1) << "the forecast is late";
}

// The runs with later deadlines leave the queue while those with earlier ones are unfinished.
TEST_F(NightTest, ShortRunsMeetTheTightestDeadlinesThatAreAccepted) {
  options_.node_count = 4;
  options_.slot_counts = {2};
  options_.run_count = 96;
  options_.case_name = "DN";
  options_.grid = {8, 8, 4};
  options_.is_splitting_disabled = true;
  options_.scheme_options = {"method=sequential"};
  options_.step_count = 20;
  options_.slice_count = 2;
  options_.step_cost_us = 1e6;
  options_.cost_spread = 6;
  options_.state_size_mb = 0.1;
  options_.heartbeat_interval_s = 2;
  options_.deadline_slack = 0.1;
  const NightResult night = *run_night(options_);
  for (const NightRun& run : std::span(night.runs).first(72))
    EXPECT_LT(run.duration_s, run.deadline_s) << run.name;
  EXPECT_NEAR(night.planned_s / night.makespan_s, 1, 0.1);
}

class WideSolveNightTest : public NightTest {
 protected:
  WideSolveNightTest() {
    options_.node_count = 4;
    options_.case_name = "DN";
    options_.grid = {8, 8, 4};
    options_.is_splitting_disabled = true;
    options_.scheme_options = {"method=sequential"};
    options_.slots_per_solve = {4, 8, 16};
    options_.slot_counts = {16, 8, 32, 16};
    options_.step_count = 4000;
    options_.slice_count = 40;
    options_.step_cost_us = 800000;
    options_.state_size_mb = 250;
    options_.heartbeat_interval_s = 8;
  }
};

TEST_F(WideSolveNightTest, RunStaysOnItsNodeAndWaitsForNoTransfer) {
  options_.run_count = 1;
  const NightResult night = *run_night(options_);
  EXPECT_LT(night.move_share, 0.1);
  EXPECT_LT(night.makespan_s, 1.02 * 3200);
}

TEST_F(WideSolveNightTest, MoreRunsThanNodesEndNearTheFloor) {
  options_.run_count = 15;
  options_.speed_spread = 2;
  const NightResult night = *run_night(options_);
  EXPECT_LT(night.makespan_s, 1.15 * night.live_floor_s);
}

TEST_F(NightTest, LiveFloorIntegratesTheCapacityThatWasAlive) {
  options_.storage_node_count = 6;
  options_.storage_slot_count = 0;
  options_.slot_counts = {2};
  options_.killed_share = 0.5;
  const NightResult night = *run_night(options_);
  // 40 slots do 40,000 s of the 54,000 s before the loss, and 20 slots the rest.
  EXPECT_NEAR(night.live_floor_s, 1700, 1e-6);
  EXPECT_GT(night.makespan_s, night.live_floor_s);
}

TEST_F(NightTest, MixedNightSurvivesJoinsReplacementsABurstAndTheShrink) {
  options_.is_mixed = true;
  const double expected_work_ratio = run_night(options_)->work_ratio;
  options_.storage_node_count = 3;
  options_.slot_counts = {1, 2};
  options_.speed_spread = 3;
  options_.heartbeat_interval_s = 10;
  options_.join_period_s = 100;
  options_.replaced_share = 1;
  options_.killed_share = 1;
  options_.return_delay_s = 900;
  options_.should_shrink = true;
  const NightResult night = *run_night(options_);
  EXPECT_EQ(night.work_ratio, expected_work_ratio);
  EXPECT_GT(night.replacement_count, 5);
}

TEST_F(NightTest, DelayedFirstPacketsCauseNoWarning) {
  options_.node_count = 40;
  options_.step_cost_us = 50000;
  options_.heartbeat_interval_s = 1;
  options_.link_setup_s = 2.5;
  options_.should_measure_traffic = true;
  const NightResult night = *run_night(options_);
  EXPECT_EQ(night.warnings, std::vector<std::string>());
  const auto& rates = night.traffic.rates_by_body_name;
  EXPECT_GT(rates.at("recruit_request").idle_link_message_count, 0);
  EXPECT_NEAR(rates.at("heartbeat").message_count, 16, 0.5);
}

TEST_F(NightTest, SlowNodesDoNotLengthenAChain) {
  options_.node_count = 64;
  options_.run_count = 1;
  options_.is_splitting_disabled = true;
  const double equal_speeds_s = run_night(options_)->makespan_s;
  options_.speed_spread = 2;
  EXPECT_LT(run_night(options_)->makespan_s, 1.01 * equal_speeds_s);
}

// A split run has no idle fast node to move to, and its first tasks must measure the speeds.
TEST_F(NightTest, SlowNodesLengthenASplitRunByAFewPercent) {
  options_.node_count = 64;
  options_.run_count = 1;
  options_.heartbeat_interval_s = 3;  // Shorter than a gang's task.
  const double equal_speeds_s = run_night(options_)->makespan_s;
  options_.speed_spread = 2;
  EXPECT_LT(run_night(options_)->makespan_s, 1.05 * equal_speeds_s);
}

// The known issue test-2. About half of the schedules exceed the limit, so several are tried.
TEST_F(NightTest, DISABLED_SlowNodesDoNotLengthenASplitRun) {
  options_.node_count = 64;
  options_.run_count = 1;
  for (options_.seed = 0; options_.seed < 12; ++options_.seed) {
    options_.speed_spread = 1;
    const double equal_speeds_s = run_night(options_)->makespan_s;
    options_.speed_spread = 2;
    ASSERT_LT(run_night(options_)->makespan_s, 1.01 * equal_speeds_s)
        << "slow nodes lengthen the run with seed=" << options_.seed;
  }
}

TEST_F(NightTest, LowPriorityLatencyRunDoesNotDelayOtherRuns) {
  const double undisturbed_s = run_night(options_)->makespan_s;
  options_.added_schedule = "latency";
  options_.added_priority = pb::PRIORITY_LOW;
  const NightResult night = *run_night(options_);
  EXPECT_LT(std::max(night.runs[0].duration_s, night.runs[1].duration_s), 1.1 * undisturbed_s);
}

}  // namespace
}  // namespace parareal::simulator
