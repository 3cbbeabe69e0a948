// Tells a slow link from an overloaded cluster, by control probes of links that are not in doubt.
#pragma once

#include <algorithm>
#include <array>

#include "protocol/core/timing.h"

namespace parareal {

inline constexpr double kMaxProbeTimeoutFactor = 30;

class RoundTripMonitor {
 public:
  // `timeout_ratio` is the probe's round-trip time over get_probe_timeout.
  void record_answer(double timeout_ratio, Instant sent_at) {
    if (kMargin * timeout_ratio <= get_timeout_factor())
      prompt_probe_time_ = std::max(prompt_probe_time_, sent_at);
    timeout_ratios_ = {timeout_ratio, timeout_ratios_[0], timeout_ratios_[1]};
  }

  // Multiplies the timeouts of probes, so that the median of the latest three is well within them.
  double get_timeout_factor() const {
    const auto [low, high] = std::minmax(timeout_ratios_[0], timeout_ratios_[1]);
    const double median = std::clamp(timeout_ratios_[2], low, high);
    return std::clamp(kMargin * median, 1.0, kMaxProbeTimeoutFactor);
  }

  // Whether a probe that was sent since `time` has been answered well within its timeout.
  bool has_prompt_answer_since(Instant time) const { return prompt_probe_time_ >= time; }

 private:
  static constexpr double kMargin = 3;

  std::array<double, 3> timeout_ratios_{};  // The latest first.
  Instant prompt_probe_time_ = kDistantPast;
};

}  // namespace parareal
