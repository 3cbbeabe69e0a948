// The IMEX kernel: explicit horizontal and surface terms, backward Euler in the vertical.
#pragma once

#include "ocean_heat/kernels/vertical_solver.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

[[gnu::flatten]] static int64_t run_imex_step(const BasinView& basin, const Step& step,
                                              RowSpan span, double* scratch) {
  return solve_row_groups(
      basin, step, span, step.duration_s, scratch,
      [&](const ColumnGroup& group, VerticalSolver& solver) {
        const Vector surface_increment = group.compute_surface_increment(group.load_input(0));
        solver.start_solve(
            [&]<LevelKind kKind, LevelPosition kPosition>(int level, Vector centre, Vector) {
              const Vector increment = group.compute_horizontal_increment<kKind>(level, centre);
              return centre +
                     (is_surface<kPosition>(level) ? increment + surface_increment : increment);
            });
      });
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
