#include "gang_runtime/core/tile_balancer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "gang_runtime/core/test_costs.h"

namespace parareal {
namespace {

// Solves take 1 s on a balanced layout.
class BalancedGang {
 public:
  BalancedGang(int64_t grid_size, std::vector<double> member_speeds,
               const std::function<double(double, double)>& get_cost = get_uniform_cost)
      : costs(make_cost_table(grid_size, get_cost)), balancer(make_square_tiling(grid_size)) {
    set_speeds(std::move(member_speeds));
  }

  // The balancer does not learn them from this call.
  void set_speeds(std::vector<double> speeds) {
    speeds_ = std::move(speeds);
    balancer.set_members(make_members(speeds_.size()));
  }

  double get_solve_time_s() const { return std::ranges::max(compute_busy_times_s()); }

  // Returns their mean time without the noise.
  double run_solves(int solve_count) {
    double total_time_s = 0;
    for (int index = 0; index < solve_count; ++index) {
      total_time_s += get_solve_time_s();
      std::vector<double> busy_times_s = compute_busy_times_s();
      for (double& time_s : busy_times_s) time_s *= std::exp(noise * distribution_(generator_));
      const LayoutPointer layout = balancer.get_layout();
      balancer.record_solve(busy_times_s, change_time_s);
      change_count += layout != balancer.get_layout();
    }
    return total_time_s / solve_count;
  }

  CostTable costs;
  TileBalancer balancer;
  double noise = 0.01;
  double change_time_s = 0.1;
  int change_count = 0;

 private:
  std::vector<double> compute_busy_times_s() const {
    std::vector<double> times_s;
    for (const PararealTile& tile : balancer.get_layout()->tiles) {
      times_s.push_back(costs.get_share(tile) * std::reduce(speeds_.begin(), speeds_.end()) /
                        speeds_[times_s.size()]);
    }
    return times_s;
  }

  std::vector<double> speeds_;
  std::mt19937 generator_{1};
  std::normal_distribution<double> distribution_;
};

std::vector<double> make_speeds(int member_count, double spread = 1) {
  std::vector<double> speeds(member_count);
  for (int index = 0; index < member_count; ++index)
    speeds[index] = std::pow(spread, index % 4 / 3.0);
  return speeds;
}

double get_smooth_cost(double y, double x) { return 1 + 3 * std::pow(std::sin(3 * y) * x, 2); }

TEST(TileBalancerTest, FindsACostlyCorner) {
  BalancedGang gang(64, make_speeds(8), get_corner_cost);
  EXPECT_GT(gang.get_solve_time_s(), 4);
  gang.run_solves(10);
  EXPECT_LT(gang.run_solves(20), 1.1);
}

TEST(TileBalancerTest, LearnsSpeedsFromOneSolve) {
  BalancedGang gang(200, make_speeds(13, /*spread=*/2));
  gang.run_solves(1);
  EXPECT_LT(gang.get_solve_time_s(), 1.04);
}

TEST(TileBalancerTest, GivesAVerySlowMemberASmallTile) {
  BalancedGang gang(200, {1, 1, 1.0 / 30, 1, 1, 1});
  gang.run_solves(4);
  EXPECT_LT(gang.run_solves(10), 1.05);
}

TEST(TileBalancerTest, ContradictoryTimesOfChangingMembersGiveValidLayouts) {
  std::mt19937 generator(1);
  TileBalancer balancer(make_square_tiling(200));
  std::vector<GangMemberAddress> members = make_members(8);
  for (int count = 0; count < 100; ++count) {
    members[generator() % members.size()].member_id = members.size() + count;
    std::swap(members[0], members[generator() % members.size()]);
    std::vector<double> busy_times_s(3 + generator() % 6);
    for (double& time_s : busy_times_s) time_s = generator() % 4 == 0 ? 150 : 1;
    balancer.set_members(std::span(members).first(busy_times_s.size()));
    ASSERT_EQ(balancer.get_layout()->tiles.size(), busy_times_s.size());
    balancer.record_solve(busy_times_s, /*change_time_s=*/0.1);
  }
}

TEST(TileBalancerTest, LearnsCostsAndSpeedsTogether) {
  BalancedGang gang(200, make_speeds(13, /*spread=*/2), get_smooth_cost);
  gang.run_solves(12);
  EXPECT_LT(gang.run_solves(20), 1.05);
}

TEST(TileBalancerTest, KeepsTheCostsWhenMembersChange) {
  BalancedGang gang(200, make_speeds(13), get_smooth_cost);
  gang.run_solves(10);
  gang.set_speeds(make_speeds(7));
  EXPECT_LT(gang.get_solve_time_s(), 1.1);
  EXPECT_GT(BalancedGang(200, make_speeds(7), get_smooth_cost).get_solve_time_s(), 1.4);
}

TEST(TileBalancerTest, FollowsCostsThatMove) {
  BalancedGang gang(64, make_speeds(8), get_smooth_cost);
  gang.run_solves(20);
  gang.costs = make_cost_table(64, [](double y, double x) { return get_smooth_cost(y, 1 - x); });
  EXPECT_GT(gang.get_solve_time_s(), 1.5);
  gang.run_solves(20);
  EXPECT_LT(gang.run_solves(10), 1.05);
}

TEST(TileBalancerTest, NoiseCausesFewChanges) {
  for (const double noise : {0.01, 0.03, 0.1, 0.3}) {
    BalancedGang gang(64, make_speeds(8));
    gang.noise = noise;
    EXPECT_LT(gang.run_solves(100), 1 + 1.5 * noise) << noise;
    EXPECT_LE(gang.change_count, 5) << noise;
  }
}

TEST(TileBalancerTest, NoiseOfShortSolvesDoesNotHideASlowMemberInALongOne) {
  BalancedGang gang(64, make_speeds(3));
  const LayoutPointer layout = gang.balancer.get_layout();
  gang.balancer.record_solve(std::vector{0.6, 0.6, 0.6}, 0);
  gang.balancer.record_solve(std::vector{1.0, 0.6, 0.6}, 0);
  ASSERT_EQ(gang.balancer.get_layout(), layout);
  gang.balancer.record_solve(std::vector{10.0, 10.0, 13.0}, 0);
  EXPECT_LT(gang.balancer.get_layout()->cost_shares[2], 0.3);
}

TEST(TileBalancerTest, KeepsALayoutWhoseChangeCostsMoreThanItGains) {
  BalancedGang gang(64, make_speeds(8, /*spread=*/1.3));
  gang.change_time_s = 10;
  gang.run_solves(20);
  EXPECT_EQ(gang.change_count, 0);
}

TEST(TileBalancerTest, ToleratesTimesThatAreZeroOrInvalid) {
  BalancedGang gang(16, make_speeds(3));
  const LayoutPointer layout = gang.balancer.get_layout();
  for (const double time_s : {0.0, -1.0, HUGE_VAL, std::nan("")}) {
    gang.balancer.record_solve(std::vector{0.0, time_s, 0.0}, 0);
  }
  EXPECT_EQ(gang.balancer.get_layout(), layout);
  // No costs and speeds can explain times that ignore the layout.
  for (int index = 0; index < 200; ++index) {
    std::vector<double> times_s(3);
    times_s[index / 20 % 3] = 1;
    gang.balancer.record_solve(times_s, 0);
  }
  gang.run_solves(40);
  EXPECT_LT(gang.get_solve_time_s(), 1.2);
}

}  // namespace
}  // namespace parareal
