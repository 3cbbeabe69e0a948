// A full-grid solver of second order that gives each level its own step and method.
#pragma once

#include <vector>

#include "common/limits.h"
#include "ocean_heat/coarse/multirate_settings.h"
#include "ocean_heat/coarse/tiled_solver.h"

namespace parareal::ocean_heat {

// Each macro step advances the MixedLayer and then the DeepLevels. The mixed layer reaches below
// the deepest inversion; a macro step that finds a deeper one is repeated. The solver holds no
// field between calls.
class MultirateSolver final : public TiledSolver {
 public:
  // `run_step_count` affects only the declared cost.
  MultirateSolver(const Integrator& integrator, const MultirateSettings& settings,
                  int64_t run_step_count = kMaxStepCount)
      : TiledSolver(integrator.get_basin().grid),
        integrator_(integrator),
        settings_(settings),
        run_step_count_(run_step_count) {}

  PararealCoarseSolver get_description() const override;
  SolveEstimate estimate_solve(int64_t first_step_index, int64_t step_count) const override;
  int64_t advance_tile(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                       int64_t step_count) override;

 private:
  const Integrator& integrator_;
  MultirateSettings settings_;
  int64_t run_step_count_;
  mutable std::vector<double> level_shares_;  // Computed by the first estimate.
};

}  // namespace parareal::ocean_heat
