#include "gang_runtime/hint_estimation.h"

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <cmath>
#include <limits>

#include "scheme/tiling/integer_reduction.h"

namespace parareal {
namespace {

constexpr double kSampleWeight = 0.5;
constexpr int kTimedReductionCount = 7;
// Seconds and work are summed as multiples of this.
constexpr double kFixedPointUnit = 1e-9;

void add_sample(double sample, double& average) {
  if (!std::isfinite(sample) || sample <= 0) return;
  average = average == 0 ? sample : std::lerp(average, sample, kSampleWeight);
}

// Returns the members' sum of `dividend` over their sum of `divisor`, or 0 if that is 0.
Result<double> reduce_ratio(const PararealGang& gang, GangChannel& channel, double dividend,
                            double divisor) {
  std::array<int64_t, 2> sums{std::llround(dividend / kFixedPointUnit),
                              std::llround(divisor / kFixedPointUnit)};
  RETURN_IF_ERROR(
      reduce_integers(channel, gang.member_index, gang.member_count, PARAREAL_REDUCE_SUM, sums));
  return sums[1] > 0 ? static_cast<double>(sums[0]) / static_cast<double>(sums[1]) : 0;
}

}  // namespace

pb::GangHintValues describe_hints(const GangHints& hints) {
  pb::GangHintValues values;
  values.set_step_time_s(hints.step_time_s);
  values.set_exchange_latency_s(hints.exchange_latency_s);
  values.set_byte_time_s(hints.byte_time_s);
  return values;
}

GangHints parse_hints(const pb::GangHintValues& values) {
  return {values.step_time_s(), values.exchange_latency_s(), values.byte_time_s()};
}

Result<double> reduce_step_time(const PararealGang& gang, GangChannel& channel,
                                const pb::TileMeasurement& probe) {
  return reduce_ratio(gang, channel, probe.busy_time_s(), probe.charged_work());
}

Result<double> measure_exchange_latency(const PararealGang& gang, GangChannel& channel) {
  using Clock = std::chrono::steady_clock;
  std::array<std::chrono::duration<double>, kTimedReductionCount> durations;
  for (auto& duration : durations) {
    const auto start_time = Clock::now();
    RETURN_IF_ERROR(reduce_ratio(gang, channel, 0, 0));
    duration = Clock::now() - start_time;
  }
  // The median omits the first reduction, which opens links and waits for the slowest member.
  std::ranges::sort(durations);
  // Each round of a reduction is an exchange among up to 2^3 members.
  const int round_count = (std::bit_width(gang.member_count - 1U) + 2) / 3;
  return reduce_ratio(gang, channel, durations[durations.size() / 2].count(), round_count);
}

void update_hints(std::span<const pb::TileMeasurement> measurements, bool has_opened_links,
                  GangHints& hints) {
  double busy_time_s = 0;
  double work = 0;
  double send_byte_time_s = std::numeric_limits<double>::infinity();
  for (const pb::TileMeasurement& measurement : measurements) {
    busy_time_s += measurement.busy_time_s();
    work += measurement.charged_work();
    send_byte_time_s = std::min(send_byte_time_s, measurement.byte_time_s());
  }
  add_sample(busy_time_s / work, hints.step_time_s);
  // A member receives as many bytes as it sends, at about the same cost.
  add_sample(2 * send_byte_time_s, hints.byte_time_s);
  if (has_opened_links) return;

  // The other members also wait for this one to compute, which no halo depth avoids.
  const pb::TileMeasurement& critical =
      *std::ranges::min_element(measurements, {}, &pb::TileMeasurement::communication_time_s);
  const double transfer_time_s =
      std::min(hints.byte_time_s * static_cast<double>(critical.sent_size_bytes()),
               critical.communication_time_s() / 2);
  add_sample((critical.communication_time_s() - transfer_time_s) /
                 static_cast<double>(critical.exchange_count()),
             hints.exchange_latency_s);
}

}  // namespace parareal
