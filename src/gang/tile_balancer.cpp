#include "gang/tile_balancer.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace parareal {
namespace {

constexpr double kDecayPerSolve = 0.8;
constexpr double kMinRelativeGain = 0.015;
// A new layout is expected to save this multiple of what it would have saved recently.
constexpr double kGainHorizon = 3;

}  // namespace

void apply_measured_speeds(std::span<const double> measured_speeds, std::span<double> speeds) {
  double total_speed = 0;
  double total_measured_speed = 0;
  std::vector<size_t> measured_indexes;
  for (size_t index = 0; index < speeds.size(); ++index) {
    if (!std::isfinite(measured_speeds[index]) || measured_speeds[index] <= 0) continue;
    measured_indexes.push_back(index);
    total_speed += speeds[index];
    total_measured_speed += measured_speeds[index];
  }
  for (const size_t index : measured_indexes) {
    speeds[index] = measured_speeds[index] * total_speed / total_measured_speed;
  }
}

TileBalancer::TileBalancer(const PararealTiling& tiling, std::span<const double> speeds)
    : tiling_(tiling) {
  set_layout(compute_tile_layout(tiling, speeds));
}

void TileBalancer::set_layout(TileLayout layout) {
  layout_ = std::make_shared<const TileLayout>(std::move(layout));
  times_per_share_.assign(layout_->tiles.size(), 1);
  solve_count_ = 0;
  elapsed_time_s_ = missed_gain_s_ = 0;
}

void TileBalancer::record_solve(std::span<const double> busy_times_s, double scatter_time_s) {
  const double total_time_s = std::reduce(busy_times_s.begin(), busy_times_s.end());
  if (!std::isfinite(total_time_s) || std::ranges::min(busy_times_s) <= 0) return;
  const bool has_candidate = solve_count_ > 0;
  const double weight = std::max(1 - kDecayPerSolve, 1.0 / ++solve_count_);
  double candidate_time_s = 0;
  std::vector<double> speeds;
  for (size_t index = 0; index < busy_times_s.size(); ++index) {
    // A tile without cost says nothing about its member's speed.
    const double share = layout_->cost_shares[index];
    const double state_time_s = share > 0 ? busy_times_s[index] / share : total_time_s;
    if (has_candidate) {
      candidate_time_s = std::max(candidate_time_s, state_time_s * candidate_.cost_shares[index]);
    }
    times_per_share_[index] =
        std::lerp(times_per_share_[index], state_time_s / total_time_s, weight);
    speeds.push_back(1 / times_per_share_[index]);
  }
  if (has_candidate) {
    const double solve_time_s = std::ranges::max(busy_times_s);
    elapsed_time_s_ = kDecayPerSolve * elapsed_time_s_ + solve_time_s;
    missed_gain_s_ = kDecayPerSolve * missed_gain_s_ + solve_time_s - candidate_time_s;
    if (missed_gain_s_ > kMinRelativeGain * elapsed_time_s_ &&
        kGainHorizon * missed_gain_s_ > scatter_time_s) {
      return set_layout(std::move(candidate_));
    }
  }
  candidate_ = compute_tile_layout(tiling_, speeds);
}

}  // namespace parareal
