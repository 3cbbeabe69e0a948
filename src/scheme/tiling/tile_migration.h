// Changes a gang's layout without passing the state through one process.
#pragma once

#include <span>
#include <vector>

#include "parareal/model.h"
#include "scheme/tiling/tile_gang.h"

namespace parareal {

// Collective. Converts the member's `tile_state` from `old_tiles` to the layout of `gang`, which
// has as many tiles.
Result<std::vector<double>> migrate_tile(const TileGang& gang, const PararealTiling& tiling,
                                         std::span<const PararealTile> old_tiles,
                                         std::span<const double> tile_state);

}  // namespace parareal
