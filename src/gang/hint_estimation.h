// Derives a gang's hints from its members' measurements.
#pragma once

#include <span>

#include "gang/gang.pb.h"
#include "scheme/tiling/tile_gang.h"

namespace parareal {

// Moves `hints` toward the measurements of one split solve. With `has_opened_links`, the solve's
// communication time includes handshakes and is ignored.
void update_hints(std::span<const pb::TileMeasurement> measurements, bool has_opened_links,
                  GangHints& hints);

}  // namespace parareal
