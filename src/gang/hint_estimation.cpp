#include "gang/hint_estimation.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace parareal {
namespace {

constexpr double kSampleWeight = 0.3;

void add_sample(double sample, double& average) {
  if (!std::isfinite(sample) || sample <= 0) return;
  average = average == 0 ? sample : std::lerp(average, sample, kSampleWeight);
}

}  // namespace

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
