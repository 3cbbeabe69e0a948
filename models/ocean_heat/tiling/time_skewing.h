// Temporal cache blocking for a five-point stencil that alternates between two buffers.
#pragma once

#include <algorithm>

#include "ocean_heat/basin/block_layout.h"

namespace parareal::ocean_heat {

// journal/fine-kernel.md has the measurements behind both values.
inline constexpr int kMaxSkewedStepCount = 8;
inline constexpr int kStripRowCellCount = 16384;

// Calls visit(step_index, span) so as to cover every block once for each
// of `step_count` consecutive steps. Each step trails the previous one by one row and one block:
// its inputs are then complete, and the values that it overwrites have no reader left.
template <typename Visitor>
void visit_skewed_spans(const BlockLayout& layout, int step_count, const Visitor& visit) {
  const int max_lag = step_count - 1;
  const int strip_block_count =
      std::max(1, kStripRowCellCount / (layout.level_count * kBlockWidth));
  for (int strip_start = 0; strip_start < layout.row_block_count + max_lag;
       strip_start += strip_block_count) {
    for (int leading_row = 0; leading_row < layout.row_count + max_lag; ++leading_row) {
      for (int lag = 0; lag <= max_lag; ++lag) {
        const int y_index = leading_row - lag;
        const int first_block = std::max(strip_start - lag, 0);
        const int end_block =
            std::min(strip_start + strip_block_count - lag, layout.row_block_count);
        if (y_index >= 0 && y_index < layout.row_count && first_block < end_block) {
          visit(lag, RowSpan{y_index, first_block * kBlockWidth, end_block * kBlockWidth});
        }
      }
    }
  }
}

}  // namespace parareal::ocean_heat
