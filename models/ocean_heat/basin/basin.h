// Everything that defines the discrete equations.
#pragma once

#include <utility>

#include "ocean_heat/basin/block_layout.h"
#include "ocean_heat/basin/forcing.h"
#include "ocean_heat/basin/grid.h"
#include "ocean_heat/basin/stencil.h"
#include "ocean_heat/support/aligned_vector.h"

namespace parareal::ocean_heat {

// In m/s and in the block layout. A face that touches land or a wall has velocity 0.
struct FaceVelocities {
  explicit FaceVelocities(const Grid& grid)
      : eastward(BlockLayout(grid).get_cell_count()), northward(eastward.size()) {}

  AlignedVector<float> eastward;   // Through each cell's west face.
  AlignedVector<float> northward;  // Through each cell's south face.
};

struct Basin {
  Basin(Grid grid, const Mixing& mixing, FaceVelocities velocities, Forcing forcing,
        double step_duration_s)
      : grid(std::move(grid)),
        mixing(mixing),
        stencil(this->grid, mixing),
        velocities(std::move(velocities)),
        forcing(std::move(forcing)),
        step_duration_s(step_duration_s) {}

  Grid grid;
  Mixing mixing;
  Stencil stencil;
  FaceVelocities velocities;
  Forcing forcing;
  double step_duration_s;  // Of the fine solver.
};

// What a kernel needs to run on a window of `parent`, in the window's own block layout. The forcing
// is read from the parent's fields.
struct BasinView {
  const Basin& parent;
  const Stencil& stencil;
  const FaceVelocities& velocities;
  // The parent's indexes of the window's first column.
  int x_origin = 0;
  int y_origin = 0;
};

inline BasinView get_whole_view(const Basin& basin) {
  return {basin, basin.stencil, basin.velocities};
}

}  // namespace parareal::ocean_heat
