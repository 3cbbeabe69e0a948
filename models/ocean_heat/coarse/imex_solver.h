#pragma once

#include <algorithm>

#include "ocean_heat/coarse/algebra_cost.h"
#include "ocean_heat/coarse/tiled_solver.h"

namespace parareal::ocean_heat {

// First-order IMEX steps on the full grid, at the horizontal monotonicity limit.
class ImexSolver final : public TiledSolver {
 public:
  // Wide cells have a monotonicity limit of days, which is too inaccurate for the surface terms.
  // See journal/imex-step-limit.md.
  static constexpr double kMinStepRatio = 1.0 / 32;

  explicit ImexSolver(Integrator& integrator)
      : TiledSolver(integrator.get_basin().grid), integrator_(integrator) {}

  PararealCoarseSolver get_description() const override {
    return {.name = "imex1",
            .relative_cost = std::max(kMinStepRatio, integrator_.get_exchange_rates().horizontal *
                                                         integrator_.get_basin().step_duration_s),
            .reduced_value_count = 0};
  }

  SolveEstimate estimate_solve(int64_t /*first_step_index*/, int64_t step_count) const override {
    const double relative_cost = get_description().relative_cost;
    return estimate_first_order_solve(integrator_.get_basin(), relative_cost, 1 / relative_cost,
                                      step_count);
  }

  int64_t advance_tile(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                       int64_t step_count) override {
    const int64_t update_count =
        integrator_.advance_imex(gang, tile_state, first_step_index, step_count, kMinStepRatio,
                                 get_update_cost(kTridiagonalPassCount));
    return update_count + compute_algebra_cost(kTridiagonalPassCount, update_count);
  }

 private:
  Integrator& integrator_;
};

}  // namespace parareal::ocean_heat
