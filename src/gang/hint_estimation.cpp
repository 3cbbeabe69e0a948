#include "gang/hint_estimation.h"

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

Result<GangHints> calibrate_hints(GangChannel& channel, int member_index, int member_count,
                                  const pb::TileMeasurement& probe) {
  using Clock = std::chrono::steady_clock;
  std::array<int64_t, 3> sums{};
  const auto sum_over_members = [&] {
    return reduce_integers(channel, member_index, member_count, PARAREAL_REDUCE_SUM, sums);
  };
  std::array<std::chrono::duration<double>, kTimedReductionCount> durations;
  for (auto& duration : durations) {
    const auto start_time = Clock::now();
    RETURN_IF_ERROR(sum_over_members());
    duration = Clock::now() - start_time;
  }
  // The median omits the first reduction, which opens links and waits for the slowest member.
  std::ranges::sort(durations);
  const double reduction_time_s = durations[durations.size() / 2].count();
  std::ranges::transform(std::array{probe.busy_time_s(), probe.charged_work(), reduction_time_s},
                         sums.begin(),
                         [](double value) { return std::llround(value / kFixedPointUnit); });
  RETURN_IF_ERROR(sum_over_members());

  const auto [busy_time, work, reduction_time] = sums;
  // Each round of a reduction is an exchange among up to 2^3 members.
  const int round_count = (std::bit_width(member_count - 1U) + 2) / 3;
  GangHints hints;
  add_sample(static_cast<double>(busy_time) / static_cast<double>(work), hints.step_time_s);
  add_sample(kFixedPointUnit * static_cast<double>(reduction_time) / (member_count * round_count),
             hints.exchange_latency_s);
  return hints;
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
