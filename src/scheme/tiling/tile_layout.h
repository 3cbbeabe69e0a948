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

// A summed-area table of the column costs.
class CostTable {
 public:
  explicit CostTable(const PararealTiling& tiling);

  // The fraction of the state's cost. Positive, so that a region without cost is divided by its
  // area.
  double get_share(const PararealTile& tile) const;

 private:
  double get_sum(int64_t end_y, int64_t end_x) const {
    return end_y == 0 || end_x == 0 ? 0 : sums_[(end_y - 1) * width_ + end_x - 1];
  }

  int64_t width_;
  int64_t column_count_;
  std::vector<double> sums_;  // Empty if the costs are equal.
};

// The most tiles that `min_tile_size` and `alignment` allow; 0 if the state cannot be split.
int get_max_tile_count(const PararealTiling& tiling);

// Gives member i the tile i, whose cost is nearly proportional to `speeds[i]` > 0. Members with
// close indexes get close tiles, and those from get_max_tile_count(tiling) > 0 on get none.
// `node_indexes` is empty or has each member's node. Consecutive members of one node get a compact
// region, so that few halos cross the network.
TileLayout compute_tile_layout(const PararealTiling& tiling, std::span<const double> speeds,
                               std::span<const int> node_indexes = {});

}  // namespace parareal
