#include "protocol/gangs/member_speeds.h"

#include <algorithm>
#include <numeric>

namespace parareal {
namespace {

// A larger difference comes from a costly slice or tile rather than from a slow machine.
constexpr double kMaxSpeedFactor = 3;
constexpr double kNoiseFactor = 1.2;

bool is_plausible(double ratio) { return ratio >= 1 / kMaxSpeedFactor && ratio <= kMaxSpeedFactor; }

double compute_mean(std::span<const double> values) {
  return std::reduce(values.begin(), values.end()) / values.size();
}

}  // namespace

std::vector<double> estimate_member_speeds(std::span<const double> ratios) {
  std::vector<double> speeds(ratios.size(), 1);
  std::vector<double> known_ratios;
  std::ranges::copy_if(ratios, std::back_inserter(known_ratios), is_plausible);
  if (known_ratios.empty() ||
      std::ranges::max(known_ratios) < kNoiseFactor * std::ranges::min(known_ratios)) {
    return speeds;
  }
  const double mean_ratio = compute_mean(known_ratios);
  std::ranges::transform(ratios, speeds.begin(), [&](double ratio) {
    return is_plausible(ratio) ? mean_ratio / ratio : 1;
  });
  return speeds;
}

std::vector<double> measure_solve_time_ratios(const GangTiming& timing,
                                              std::span<const double> known_ratios) {
  std::vector<double> solve_times_us;  // Of the whole state.
  std::vector<double> fastest_times_us;
  for (size_t index = 0; index < known_ratios.size(); ++index) {
    const GangTiming::Member& member = timing.members[index];
    if (known_ratios.size() == 1 || !(member.cost_share > 0) || member.busy_time.count() <= 0)
      return std::vector<double>(known_ratios.size());
    solve_times_us.push_back(member.busy_time.count() / member.cost_share);
    if (is_plausible(known_ratios[index]))
      fastest_times_us.push_back(solve_times_us.back() / known_ratios[index]);
  }
  const double fastest_us =
      fastest_times_us.empty() ? std::ranges::min(solve_times_us) : compute_mean(fastest_times_us);
  std::vector<double> ratios(known_ratios.size());
  std::ranges::transform(solve_times_us, ratios.begin(), [&](double time_us) {
    return is_plausible(time_us / fastest_us) ? time_us / fastest_us : 0;
  });
  return ratios;
}

}  // namespace parareal
