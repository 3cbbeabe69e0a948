// Divides a state's columns among the members of a gang.
#pragma once

#include <parareal/model.h>

#include <span>
#include <vector>

namespace parareal {

inline constexpr int kMaxTileCount = 1024;

struct TileLayout {
  std::vector<PararealTile> tiles;
  std::vector<double> cost_shares;  // Each tile's fraction of the state's cost.
};

// The most tiles that `min_tile_size` and `alignment` allow; 0 if the state cannot be split.
int get_max_tile_count(const PararealTiling& tiling);

// Gives member i the tile i, whose cost is nearly proportional to `speeds[i]` > 0. Members with
// close indexes get close tiles, and those from get_max_tile_count(tiling) > 0 on get none.
TileLayout compute_tile_layout(const PararealTiling& tiling, std::span<const double> speeds);

}  // namespace parareal
