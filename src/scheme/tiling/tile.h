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

inline PararealTile expand_tile(const PararealTile& tile, int64_t depth_y, int64_t depth_x) {
  return {{tile.begin[0] - depth_y, tile.begin[1] - depth_x},
          {tile.end[0] + depth_y, tile.end[1] + depth_x}};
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

// The regions that one member copies in a halo exchange.
struct HaloRegions {
  std::vector<PararealTile> sent;
  std::vector<PararealTile> received_sources;  // Each of `received`, in its sender's tile.
  std::vector<PararealTile> received;
};

// The dimensions before and after y and x in a row-major array.
struct ColumnShape {
  int64_t outer_count = 1;
  int64_t inner_count = 1;
};

inline int64_t get_row_offset(const PararealTile& bounds, int64_t outer_index, int64_t y,
                              int64_t x) {
  return (outer_index * get_extent(bounds, 0) + y - bounds.begin[0]) * get_extent(bounds, 1) + x -
         bounds.begin[1];
}

// Copies `region` between two arrays that hold the columns of their bounds, which both contain it.
inline void copy_region(const PararealTile& region, ColumnShape shape, const double* source,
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

// Returns the `tile_state` of advance_tile.
std::vector<double> extract_tile(const PararealTiling& tiling, const PararealTile& tile,
                                 std::span<const double> state);
void insert_tile(const PararealTiling& tiling, const PararealTile& tile,
                 std::span<const double> tile_state, std::span<double> state);

}  // namespace parareal
