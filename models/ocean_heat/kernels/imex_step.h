// The IMEX kernel: explicit horizontal and surface terms, backward Euler in the vertical.
#pragma once

#include "ocean_heat/kernels/vertical_solver.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

template <bool kIsSurface, bool /*kIsLast*/>
class ImexRightSide {
 public:
  ImexRightSide(const GroupRow& row, int /*level*/) : row_(row) {}

  Vector operator()(const CellGroup& cells) const {
    if constexpr (!kIsSurface) return cells.centre + cells.horizontal_increment;
    const ColumnGroup group(row_, static_cast<int>(cells.x_index));
    return cells.centre +
           (cells.horizontal_increment + group.compute_surface_increment(cells.centre));
  }

 private:
  const GroupRow& row_;
};

[[gnu::flatten]] static int64_t run_imex_step(const BasinView& basin, const Step& step,
                                              RowSpan span, double* scratch) {
  return solve_columns</*kIsImplicit=*/true, ImexRightSide>(GroupRow(basin, step, span),
                                                            step.duration_s, scratch);
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
