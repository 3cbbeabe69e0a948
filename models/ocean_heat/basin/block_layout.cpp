#include "ocean_heat/basin/block_layout.h"

#include <algorithm>

namespace parareal::ocean_heat {
namespace {

// Calls visit(state_index, cell_index, x_index, y_index, level, lane_count) for each level of each
// block. A row of blocks stays in the cache while its levels are visited.
template <typename Visitor>
void visit_block_levels(const Grid& grid, const Visitor& visit) {
  const BlockLayout layout(grid);
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    for (int level = 0; level < grid.nz; ++level) {
      for (int x_index = 0; x_index < grid.nx; x_index += kBlockWidth) {
        visit(grid.get_state_index(x_index, y_index, level),
              layout.get_cell_index(x_index, y_index, level), x_index, y_index, level,
              std::min(kBlockWidth, grid.nx - x_index));
      }
    }
  }
}

}  // namespace

void copy_state_to_blocks(const Grid& grid, std::span<const double> state,
                          std::span<double> field) {
  visit_block_levels(grid, [&](int64_t state_index, int64_t cell_index, int x_index, int y_index,
                               int level, int lane_count) {
    const int* level_counts = &grid.level_counts[y_index * grid.nx + x_index];
    for (int lane = 0; lane < lane_count; ++lane) {
      const double value = state[state_index + lane];
      field[cell_index + lane] = level < level_counts[lane] ? value : 0.0;
    }
  });
}

void copy_blocks_to_state(const Grid& grid, std::span<const double> field,
                          std::span<double> state) {
  visit_block_levels(grid,
                     [&](int64_t state_index, int64_t cell_index, int, int, int, int lane_count) {
                       for (int lane = 0; lane < lane_count; ++lane) {
                         state[state_index + lane] = field[cell_index + lane];
                       }
                     });
}

}  // namespace parareal::ocean_heat
