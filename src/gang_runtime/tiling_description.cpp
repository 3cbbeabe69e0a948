#include "gang_runtime/tiling_description.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace parareal {

void describe_tiling(const PararealTiling& tiling, pb::GangControl::Ready& ready) {
  ready.mutable_shape()->Add(std::begin(tiling.shape), std::end(tiling.shape));
  for (const int axis : {0, 1}) {
    ready.add_min_tile_size(tiling.min_tile_size[axis]);
    ready.add_alignment(tiling.alignment[axis]);
  }
  if (const double* costs = tiling.column_costs) {
    ready.mutable_column_costs()->Add(costs, costs + tiling.shape[1] * tiling.shape[2]);
  }
}

Result<PararealTiling> parse_tiling(const pb::GangControl::Ready& ready, int64_t value_count) {
  const auto& shape = ready.shape();
  const auto& costs = ready.column_costs();
  // The product is formed in floating point, where it cannot overflow.
  if (shape.size() != PARAREAL_MAX_RANK || *std::min_element(shape.begin(), shape.end()) < 1 ||
      std::accumulate(shape.begin(), shape.end(), 1.0, std::multiplies<double>()) !=
          static_cast<double>(value_count) ||
      ready.min_tile_size_size() != 2 || ready.alignment_size() != 2 ||
      (!costs.empty() && costs.size() != shape[1] * shape[2])) {
    return make_error(ErrorCode::kDataLoss, "its tiling does not fit value_count={}", value_count);
  }
  PararealTiling tiling{};
  std::copy(shape.begin(), shape.end(), tiling.shape);
  for (const int axis : {0, 1}) {
    tiling.min_tile_size[axis] = ready.min_tile_size(axis);
    tiling.alignment[axis] = ready.alignment(axis);
  }
  if (!costs.empty()) tiling.column_costs = costs.data();
  return tiling;
}

void describe_tiles(std::span<const PararealTile> tiles, pb::GangControl::Command& command) {
  for (const PararealTile& tile : tiles) {
    pb::GangControl::Tile& description = *command.add_tiles();
    description.set_begin_y(tile.begin[0]);
    description.set_begin_x(tile.begin[1]);
    description.set_end_y(tile.end[0]);
    description.set_end_x(tile.end[1]);
  }
}

Result<std::vector<PararealTile>> parse_tiles(const pb::GangControl::Command& command,
                                              const PararealTiling& tiling) {
  std::vector<PararealTile> tiles;
  for (const pb::GangControl::Tile& description : command.tiles()) {
    const PararealTile tile{{description.begin_y(), description.begin_x()},
                            {description.end_y(), description.end_x()}};
    for (const int axis : {0, 1}) {
      if (tile.begin[axis] >= tile.end[axis] || tile.end[axis] > tiling.shape[axis + 1]) {
        return make_error(ErrorCode::kDataLoss, "tile {} is empty or exceeds the state",
                          tiles.size());
      }
    }
    tiles.push_back(tile);
  }
  return tiles;
}

}  // namespace parareal
