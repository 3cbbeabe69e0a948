#pragma once

#include <optional>

#include "ocean_heat/coarse/merged_grid_solver.h"

namespace parareal::ocean_heat {

// IMEX steps on the merged grid.
class CoarsenedSolver final : public MergedGridSolver {
 public:
  explicit CoarsenedSolver(Integrator& fine_integrator);

  PararealCoarseSolver get_description() const override;
  int64_t advance_state(std::span<double> reduced_state, int64_t first_step_index,
                        int64_t step_count) override;

 private:
  Integrator& fine_integrator_;
  std::optional<Basin> basin_;
  std::optional<Integrator> integrator_;
};

}  // namespace parareal::ocean_heat
