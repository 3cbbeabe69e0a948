#include "ocean_heat/basin/block_layout.h"

#include <algorithm>

namespace parareal::ocean_heat {
namespace {

// Calls visit(state_index, cell_index, grid column index, level, lane_count) for each level of each
// block's part of `region`. A row of blocks stays in the cache while its levels are visited.
template <typename Visitor>
void visit_block_levels(const Grid& grid, const Region& region, const Visitor& visit) {
  const BlockLayout layout(grid);
  for (int y_index = region.y_begin; y_index < region.y_end; ++y_index) {
    for (int level = 0; level < grid.nz; ++level) {
      const int64_t row_index = int64_t{level} * region.get_height() + y_index - region.y_begin;
      const auto visit_lanes = [&](int x_index, int lane_count) {
        visit(row_index * region.get_width() + x_index - region.x_begin,
              layout.get_cell_index(x_index, y_index, level), y_index * grid.nx + x_index, level,
              lane_count);
      };
      int x_index = region.x_begin;
      if (const int lane = x_index % kBlockWidth; lane > 0) {
        visit_lanes(x_index, std::min(kBlockWidth - lane, region.get_width()));
        x_index += kBlockWidth - lane;
      }
      // The constant lane count lets the compiler unroll the copy.
      for (; x_index + kBlockWidth <= region.x_end; x_index += kBlockWidth) {
        visit_lanes(x_index, kBlockWidth);
      }
      if (x_index < region.x_end) visit_lanes(x_index, region.x_end - x_index);
    }
  }
}

}  // namespace

[[gnu::flatten]] void copy_state_to_blocks(const Grid& grid, const Region& region,
                                           std::span<const double> state, double* field) {
  visit_block_levels(
      grid, region,
      [&](int64_t state_index, int64_t cell_index, int column_index, int level, int lane_count) {
        const int* level_counts = &grid.level_counts[column_index];
        for (int lane = 0; lane < lane_count; ++lane) {
          const double value = state[state_index + lane];
          field[cell_index + lane] = level < level_counts[lane] ? value : 0.0;
        }
      });
}

[[gnu::flatten]] void copy_blocks_to_state(const Grid& grid, const Region& region,
                                           const double* field, std::span<double> state) {
  visit_block_levels(
      grid, region, [&](int64_t state_index, int64_t cell_index, int, int, int lane_count) {
        std::memcpy(&state[state_index], field + cell_index, lane_count * sizeof(double));
      });
}

}  // namespace parareal::ocean_heat
