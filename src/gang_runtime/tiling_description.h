// Converts tilings and tiles to and from their wire format.
#pragma once

#include <parareal/model.h>

#include <span>
#include <vector>

#include "common/result.h"
#include "gang_runtime/gang.pb.h"

namespace parareal {

void describe_tiling(const PararealTiling& tiling, pb::GangControl::Ready& ready);
// The result's column costs point into `ready`.
Result<PararealTiling> parse_tiling(const pb::GangControl::Ready& ready, int64_t value_count);

void describe_tiles(std::span<const PararealTile> tiles, pb::GangControl::Command& command);
Result<std::vector<PararealTile>> parse_tiles(const pb::GangControl::Command& command,
                                              const PararealTiling& tiling);

}  // namespace parareal
