#pragma once

#include "ocean_heat/coarse/coarse_solver.h"
#include "ocean_heat/tiling/gang.h"

namespace parareal::ocean_heat {

// A coarse solver that a gang can compute. Its unsplit solve is that of a gang of one.
class TiledSolver : public CoarseSolver {
 public:
  explicit TiledSolver(const Grid& grid) : grid_(grid) {}

  // Collective. Neither the bits nor the returned cost, the whole gang's, depend on the tiles.
  virtual int64_t advance_tile(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                               int64_t step_count) = 0;

  int64_t advance_state(std::span<double> state, int64_t first_step_index,
                        int64_t step_count) final {
    Gang gang(grid_);
    return advance_tile(gang, state, first_step_index, step_count);
  }

 private:
  const Grid& grid_;
};

}  // namespace parareal::ocean_heat
