// Rectangles of columns, and copies of their values.
#pragma once

#include <parareal/model.h>

#include <algorithm>
#include <span>
#include <vector>

namespace parareal {

inline int64_t get_extent(const PararealTile& tile, int axis) {
  return tile.end[axis] - tile.begin[axis];
}

inline bool is_tile_empty(const PararealTile& tile) {
  return get_extent(tile, 0) <= 0 || get_extent(tile, 1) <= 0;
}

inline PararealTile intersect_tiles(const PararealTile& left, const PararealTile& right) {
  return {{std::max(left.begin[0], right.begin[0]), std::max(left.begin[1], right.begin[1])},
          {std::min(left.end[0], right.end[0]), std::min(left.end[1], right.end[1])}};
}

inline int64_t get_column_count(const PararealTile& tile) {
  return get_extent(tile, 0) * get_extent(tile, 1);
}

inline int64_t get_tile_value_count(const PararealTiling& tiling, const PararealTile& tile) {
  return tiling.shape[0] * get_column_count(tile) * tiling.shape[3];
}

inline PararealTile get_whole_tile(const PararealTiling& tiling) {
  return {{0, 0}, {tiling.shape[1], tiling.shape[2]}};
}

// The dimensions before and after y and x in a row-major array.
struct ColumnShape {
  int64_t outer_count = 1;
  int64_t inner_count = 1;
};

// Copies `region` between two arrays that hold the columns of their bounds, which both contain it.
void copy_region(const PararealTile& region, ColumnShape shape, const double* source,
                 const PararealTile& source_bounds, double* destination,
                 const PararealTile& destination_bounds);

// Returns the `tile_state` of advance_tile.
std::vector<double> extract_tile(const PararealTiling& tiling, const PararealTile& tile,
                                 std::span<const double> state);
void insert_tile(const PararealTiling& tiling, const PararealTile& tile,
                 std::span<const double> tile_state, std::span<double> state);

}  // namespace parareal
