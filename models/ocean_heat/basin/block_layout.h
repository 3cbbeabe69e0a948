// The memory layout that the kernels use on every instruction set.
//
// A block is kBlockWidth columns that are adjacent in x, stored as [level][lane], so that a kernel
// descends a block with sequential, aligned loads. Blocks are stored as [y][x]. A dry halo block
// precedes each row, and a dry halo row precedes and follows the grid, so every block of the grid
// has four neighbours. Dry cells hold +0.0. Two-dimensional fields use the layout with one level.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <span>

#include "ocean_heat/basin/grid.h"
#include "ocean_heat/basin/region.h"
#include "ocean_heat/support/aligned_vector.h"

namespace parareal::ocean_heat {

inline constexpr int kBlockWidth = 8;

struct BlockLayout {
  BlockLayout(int nx, int ny, int nz)
      : row_count(ny),
        level_count(nz),
        row_block_count((nx + kBlockWidth - 1) / kBlockWidth),
        row_stride(int64_t{row_block_count + 1} * kBlockWidth) {}
  explicit BlockLayout(const Grid& grid) : BlockLayout(grid.nx, grid.ny, grid.nz) {}

  int64_t get_column_count() const { return (row_count + 2) * row_stride; }
  int64_t get_cell_count() const { return get_column_count() * level_count; }

  // For -1 <= x_index <= nx and -1 <= y_index <= ny, except x_index = nx with y_index = ny.
  int64_t get_column_index(int x_index, int y_index) const {
    return (y_index + 1) * row_stride + kBlockWidth + x_index;
  }
  // The surface cell of a column. Each further level adds kBlockWidth.
  int64_t get_surface_index(int64_t column_index) const {
    const int64_t lane = column_index & (kBlockWidth - 1);
    return (column_index - lane) * level_count + lane;
  }
  int64_t get_cell_index(int x_index, int y_index, int level) const {
    return get_surface_index(get_column_index(x_index, y_index)) + level * kBlockWidth;
  }

  int row_count;
  int level_count;
  int row_block_count;  // Without the halo.
  int64_t row_stride;   // In columns.
};

// Returns the two-dimensional field with the values get_value(x_index, y_index).
template <typename Function>
AlignedVector<double> make_column_field(const Grid& grid, const Function& get_value) {
  const BlockLayout layout(grid);
  AlignedVector<double> field(layout.get_column_count());
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    for (int x_index = 0; x_index < grid.nx; ++x_index) {
      field[layout.get_column_index(x_index, y_index)] = get_value(x_index, y_index);
    }
  }
  return field;
}

// `state` is [nz][y][x] for the columns of `region`. Loading ignores its dry cells, and writes no
// other column of `field`.
void copy_state_to_blocks(const Grid& grid, const Region& region, std::span<const double> state,
                          double* field);
void copy_blocks_to_state(const Grid& grid, const Region& region, const double* field,
                          std::span<double> state);

// Copies the levels [first_level, end_level) of the columns of `window` to a layout whose grid is
// that window. get_target(column_index, level) returns the address of a level of a block there.
// Lanes east of the window receive the values of the columns that follow it.
template <typename Function>
void copy_window(const BlockLayout& layout, const float* field, const Region& window,
                 int first_level, int end_level, const Function& get_target) {
  constexpr size_t kBlockSizeBytes = kBlockWidth * sizeof(float);
  const BlockLayout target_layout(window.get_width(), window.get_height(), 1);
  for (int y_index = 0; y_index < window.get_height(); ++y_index) {
    for (int x_index = 0; x_index < window.get_width(); x_index += kBlockWidth) {
      const int64_t target_index = target_layout.get_column_index(x_index, y_index);
      std::array<const float*, kBlockWidth> columns{};
      for (int lane = 0; lane < kBlockWidth; ++lane) {
        columns[lane] = field + layout.get_cell_index(window.x_begin + x_index + lane,
                                                      window.y_begin + y_index, 0);
      }
      for (int level = first_level; level < end_level; ++level) {
        float* target = get_target(target_index, level);
        const int offset = level * kBlockWidth;
        if (window.x_begin % kBlockWidth == 0) {
          std::memcpy(target, columns[0] + offset, kBlockSizeBytes);
        } else {
          for (int lane = 0; lane < kBlockWidth; ++lane) target[lane] = columns[lane][offset];
        }
      }
    }
  }
}

}  // namespace parareal::ocean_heat
