#include "gang_runtime/core/tile_balancer.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace parareal {
namespace {

constexpr double kDecayPerSolve = 0.8;
constexpr double kMinRelativeGain = 0.003;
// A candidate is judged on the mean loads, in which the last solve has this weight.
constexpr double kLastSolveWeight = 0.4;
// A new layout is replaced after one solve if that gains this fraction plus a multiple of the
// noise.
constexpr double kMinImmediateGain = 0.08;
constexpr double kNoiseFactor = 1.5;
// A candidate takes milliseconds to compute, so short solves share one.
constexpr double kMaxCandidateAgeS = 0.5;
constexpr double kNegligibleRise = 0.001;
// A new layout is expected to save this multiple of what it would have saved so far.
constexpr double kGainHorizon = 3;
// Timers, page faults and a model's tables for the new layout dominate a shorter probe.
constexpr double kMinProbeTimeS = 0.02;
// Probes go on after a change without improvement only for this gain.
constexpr double kMinRetryGain = 0.3;
// A solve this much longer than the previous one is less noisy, and replaces the measurements.
constexpr double kMaxSolveTimeRatio = 4;
constexpr double kMaxLastingLoad = 1.15;
// Limits the growth of a tile that took almost no time.
constexpr double kMinLoad = 0.02;

// Returns the times over their mean, or nothing if they are unusable.
std::vector<double> compute_loads(std::span<const double> busy_times_s) {
  const double mean_time_s =
      std::reduce(busy_times_s.begin(), busy_times_s.end()) / std::ssize(busy_times_s);
  if (!std::isnormal(mean_time_s) || std::ranges::min(busy_times_s) < 0) return {};
  std::vector<double> loads;
  for (const double time_s : busy_times_s)
    loads.push_back(std::max(time_s / mean_time_s, kMinLoad));
  return loads;
}

// As a logarithm.
double find_largest_rise(std::span<const double> earlier_loads, std::span<const double> loads) {
  double ratio = 1;
  for (size_t index = 0; index < loads.size(); ++index) {
    ratio = std::max(ratio, loads[index] / earlier_loads[index]);
  }
  return std::log(ratio);
}

}  // namespace

void TileBalancer::set_members(std::span<const GangMemberAddress> members) {
  if (std::ranges::equal(members, member_ids_, {}, &GangMemberAddress::member_id)) return;
  member_ids_.clear();
  for (const GangMemberAddress& member : members) member_ids_.push_back(member.member_id);
  estimator_.set_members(members);
  measurements_ = {};
  set_layout(estimator_.compute_layout(members.size()));
}

LayoutPointer TileBalancer::compute_smaller_layout() const {
  return std::make_shared<const TileLayout>(estimator_.compute_layout(member_ids_.size() - 1));
}

void TileBalancer::set_layout(TileLayout layout) {
  layout_ = std::make_shared<const TileLayout>(std::move(layout));
  previous_load_ = measurements_.loads.empty() ? HUGE_VAL : std::ranges::max(measurements_.loads);
  measurements_ = {};
}

bool TileBalancer::has_improved(std::span<const double> loads) const {
  return std::ranges::max(loads) < (1 - kMinImmediateGain) * previous_load_;
}

double TileBalancer::get_min_immediate_gain() const {
  return kMinImmediateGain + kNoiseFactor * noise_;
}

void TileBalancer::record_probe(std::span<const double> busy_times_s, double change_time_s) {
  const std::vector<double> loads = compute_loads(busy_times_s);
  const double probe_time_s = std::ranges::max(busy_times_s);
  if (loads.empty() || probe_time_s < kMinProbeTimeS || measurements_.solve_count > 0) return;
  const double min_gain = std::max({get_min_immediate_gain(), change_time_s / probe_time_s,
                                    has_improved(loads) ? 0 : kMinRetryGain});
  if (1 - 1 / std::ranges::max(loads) < min_gain) return;
  measurements_.loads = loads;
  update_candidate(loads);
  if (compute_gain(loads) > min_gain) set_layout(std::move(measurements_.candidate->layout));
}

void TileBalancer::record_solve(std::span<const double> busy_times_s, double change_time_s) {
  is_converging_ = false;
  const std::vector<double> loads = compute_loads(busy_times_s);
  if (loads.empty()) return;
  Measurements& measured = measurements_;
  const double solve_time_s = std::reduce(busy_times_s.begin(), busy_times_s.end());
  if (solve_time_s > kMaxSolveTimeRatio * std::exchange(last_solve_time_s_, solve_time_s)) {
    measured.solve_count = 0;
    measured.missed_gain = noise_ = 0;
    previous_load_ = HUGE_VAL;
  }
  const double break_even_gain = change_time_s / (kGainHorizon * std::ranges::max(busy_times_s));
  if (++measured.solve_count == 1) {
    measured.loads = measured.last_loads = loads;
    update_candidate(loads);
    // After a change without improvement, a second solve must tell noise from imbalance.
    is_converging_ = has_improved(loads) &&
                     compute_gain(loads) > std::max(get_min_immediate_gain(), break_even_gain);
    if (is_converging_) set_layout(std::move(measured.candidate->layout));
    return;
  }
  std::vector<double> mean_loads = measured.loads;
  for (size_t index = 0; index < loads.size(); ++index) {
    mean_loads[index] = std::lerp(mean_loads[index], loads[index], kLastSolveWeight);
  }
  measured.missed_gain =
      std::max(0.0, measured.missed_gain + compute_gain(mean_loads) - kMinRelativeGain);
  const double weight = std::max(1 - kDecayPerSolve, 1.0 / measured.solve_count);
  for (size_t index = 0; index < loads.size(); ++index) {
    measured.loads[index] = std::lerp(measured.loads[index], loads[index], weight);
  }
  const double rise = find_largest_rise(std::exchange(measured.last_loads, loads), loads);
  noise_ = std::lerp(rise, noise_, noise_ > 0 ? kDecayPerSolve : 0);
  const bool should_change = measured.missed_gain > std::max(noise_, break_even_gain);
  if (measured.solve_count >= reset_solve_count_ &&
      std::ranges::max(measured.loads) > kMaxLastingLoad + noise_) {
    // Either outdated observations hide a better layout, or the columns allow none.
    estimator_.forget_earlier_observations();
    reset_solve_count_ *= 2;
  }
  measured.candidate_age_s += std::ranges::max(busy_times_s);
  if (should_change || measured.candidate_age_s > kMaxCandidateAgeS)
    update_candidate(measured.loads);
  if (should_change && measured.candidate) set_layout(std::move(measured.candidate->layout));
}

void TileBalancer::update_candidate(std::span<const double> measured_loads) {
  // The largest load of a balanced layout is above 1 by about this logarithm. That part of the
  // imbalance is discounted, or the next layout would be fitted to noise.
  const double load_noise = noise_ / std::sqrt(2 * std::max(1, measurements_.solve_count));
  const double imbalance = std::log(std::ranges::max(measured_loads));
  const double signal_share = imbalance > load_noise ? 1 - load_noise / imbalance : 0;
  std::vector<double> loads;
  for (const double load : measured_loads) loads.push_back(std::pow(load, signal_share));
  const std::vector<double>& previous_loads = measurements_.candidate_loads;
  const bool has_observation = !previous_loads.empty();
  if (has_observation && find_largest_rise(previous_loads, loads) < kNegligibleRise) return;
  measurements_.candidate_loads = loads;
  if (has_observation) {
    estimator_.replace_last_observation(loads);
  } else {
    estimator_.add_observation(layout_->tiles, loads);
  }
  measurements_.candidate.reset();
  measurements_.candidate_age_s = 0;
  if (std::ranges::max(loads) < 1 + kMinRelativeGain) return;
  Candidate candidate{estimator_.compute_layout(loads.size()), {}};
  std::ranges::transform(estimator_.predict_busy_times(candidate.layout.tiles),
                         estimator_.predict_busy_times(layout_->tiles),
                         std::back_inserter(candidate.time_ratios), std::divides());
  measurements_.candidate = std::move(candidate);
  if (compute_gain(loads) <= 0) measurements_.candidate.reset();
}

double TileBalancer::compute_gain(std::span<const double> loads) const {
  if (!measurements_.candidate) return 0;
  double largest_load = 0;
  for (size_t index = 0; index < loads.size(); ++index) {
    largest_load =
        std::max(largest_load, loads[index] * measurements_.candidate->time_ratios[index]);
  }
  return 1 - largest_load / std::ranges::max(loads);
}

}  // namespace parareal
