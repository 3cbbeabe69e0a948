#include "scheme/tiling/tile.h"

#include <algorithm>

#include "common/check.h"

namespace parareal {
namespace {

int64_t get_row_offset(const PararealTile& bounds, int64_t outer_index, int64_t y, int64_t x) {
  return (outer_index * get_extent(bounds, 0) + y - bounds.begin[0]) * get_extent(bounds, 1) + x -
         bounds.begin[1];
}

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

void copy_region(const PararealTile& region, ColumnShape shape, const double* source,
                 const PararealTile& source_bounds, double* destination,
                 const PararealTile& destination_bounds) {
  const int64_t row_size = get_extent(region, 1) * shape.inner_count;
  const int64_t x = region.begin[1];
  for (int64_t outer_index = 0; outer_index < shape.outer_count; ++outer_index) {
    for (int64_t y = region.begin[0]; y < region.end[0]; ++y) {
      std::copy_n(
          source + get_row_offset(source_bounds, outer_index, y, x) * shape.inner_count, row_size,
          destination + get_row_offset(destination_bounds, outer_index, y, x) * shape.inner_count);
    }
  }
}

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
