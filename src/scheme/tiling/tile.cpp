#include "scheme/tiling/tile.h"

#include <algorithm>

#include "common/check.h"

namespace parareal {
namespace {

void check_tile(const PararealTiling& tiling, const PararealTile& tile,
                std::span<const double> state) {
  CHECK(std::ssize(state) == get_tile_value_count(tiling, get_whole_tile(tiling)),
        "state has {} values", state.size());
  for (const int axis : {0, 1}) {
    CHECK(tile.begin[axis] >= 0 && tile.begin[axis] <= tile.end[axis] &&
              tile.end[axis] <= tiling.shape[axis + 1],
          "tile has the range [{}, {}) on axis={}", tile.begin[axis], tile.end[axis], axis);
  }
}

}  // namespace

std::vector<double> extract_tile(const PararealTiling& tiling, const PararealTile& tile,
                                 std::span<const double> state) {
  check_tile(tiling, tile, state);
  std::vector<double> tile_state(get_tile_value_count(tiling, tile));
  copy_region(tile, {tiling.shape[0], tiling.shape[3]}, state.data(), get_whole_tile(tiling),
              tile_state.data(), tile);
  return tile_state;
}

void insert_tile(const PararealTiling& tiling, const PararealTile& tile,
                 std::span<const double> tile_state, std::span<double> state) {
  check_tile(tiling, tile, state);
  CHECK(std::ssize(tile_state) == get_tile_value_count(tiling, tile), "tile_state has {} values",
        tile_state.size());
  copy_region(tile, {tiling.shape[0], tiling.shape[3]}, tile_state.data(), tile, state.data(),
              get_whole_tile(tiling));
}

}  // namespace parareal
