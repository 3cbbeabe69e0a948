#pragma once

#include "ocean_heat/basin/basin.h"

namespace parareal::ocean_heat {

// A double gyre that follows the coast on each level and has `peak_speed_m_s` at its fastest face.
// On a planar grid its discrete divergence is exactly 0.
FaceVelocities generate_currents(const Grid& grid, double peak_speed_m_s);

}  // namespace parareal::ocean_heat
