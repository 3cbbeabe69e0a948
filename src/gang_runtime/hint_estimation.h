// Derives a gang's hints from its members' measurements.
#pragma once

#include <span>

#include "gang_runtime/gang.pb.h"
#include "scheme/tiling/tile_gang.h"

namespace parareal {

pb::GangHintValues describe_hints(const GangHints& hints);
GangHints parse_hints(const pb::GangHintValues& values);

// Whether a model can choose its halo depth from them.
inline bool are_hints_complete(const GangHints& hints) {
  return hints.step_time_s > 0 && hints.exchange_latency_s > 0;
}

// Both are collective, and return the same seconds on every member. `probe` is this member's
// measurement of a short fine solve. The latency is timed with a few reductions.
Result<double> reduce_step_time(const PararealGang& gang, GangChannel& channel,
                                const pb::TileMeasurement& probe);
Result<double> measure_exchange_latency(const PararealGang& gang, GangChannel& channel);

// Moves `hints` toward the measurements of one split solve. With `has_opened_links`, the solve's
// communication time includes handshakes and is ignored.
void update_hints(std::span<const pb::TileMeasurement> measurements, bool has_opened_links,
                  GangHints& hints);

}  // namespace parareal
