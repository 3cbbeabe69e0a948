// Removes the divergence of the currents on each level. The model has no vertical velocity, so its
// advection conserves heat only without divergence.
//
// The adjusted currents are u - grad(potential), where div grad(potential) = div u and nothing
// crosses a coast or a wall. Of all currents without divergence, they are the closest to u in the
// volume-weighted 2-norm. The potential is 0 in open columns, which may have any divergence: it is
// their exchange with the ocean outside the grid.
#pragma once

#include <span>
#include <vector>

#include "common/result.h"
#include "ocean_heat/basin/basin.h"

namespace parareal::ocean_heat {

// Returns the potential [ny][nx] of one level, in m^2/s. It is 0 if the level has no divergence.
Result<std::vector<double>> compute_velocity_potential(const Grid& grid,
                                                       const OpenBoundary& boundary,
                                                       const FaceVelocities& velocities, int level);

// The sum of the magnitudes of the cells' net inflows, relative to that of their faces' transports.
// Only the inflows include the adjustment by `potential`, which is [nz][ny][nx] or empty.
double measure_divergence(const Grid& grid, const OpenBoundary& boundary,
                          const FaceVelocities& velocities, std::span<const double> potential = {});

// `potential` is [nz][ny][nx].
void subtract_potential_gradient(const Grid& grid, std::span<const double> potential,
                                 FaceVelocities& velocities);

// Over the open faces. The root mean squares are weighted by volume.
struct AdjustmentSize {
  double rms_velocity_m_s = 0;  // Before the adjustment.
  double rms_change_m_s = 0;
  double max_change_m_s = 0;
};

AdjustmentSize measure_adjustment(const Grid& grid, std::span<const double> potential,
                                  const FaceVelocities& velocities);

}  // namespace parareal::ocean_heat
