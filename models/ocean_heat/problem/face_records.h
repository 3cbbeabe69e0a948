// The records of the input face_velocities, and their summary.
//
// A record is [nz][ny][nx]. The 8 bytes of a value are two floats: the adjusted velocities through
// the cell's west face and south face.
//
// A cell's horizontal exchange rate is horizontal_diffusivity * diffusion_factor + advection_rate.
// A summary has the terms that maximize it for some diffusivity, so it gives the maxima over all
// its records for any parameters.
#pragma once

#include <span>
#include <vector>

#include "common/result.h"
#include "ocean_heat/basin/basin.h"

namespace parareal::ocean_heat {

struct RateTerm {
  int level;
  bool is_bottom;           // The cell below is dry.
  double diffusion_factor;  // Per square metre.
  double advection_rate;    // Per second.
};

std::vector<double> encode_face_velocities(const Grid& grid, const FaceVelocities& velocities);
// Ignores the values of closed faces, and refuses others that are not finite.
Result<FaceVelocities> decode_face_velocities(const Grid& grid, std::span<const double> record);

std::vector<double> summarize_currents(const Grid& grid, const OpenBoundary& boundary,
                                       const FaceVelocities& velocities);
// Both are of one grid. `first` may be empty.
std::vector<double> merge_current_summaries(std::span<const double> first,
                                            std::span<const double> second);
// Refuses the summary of currents that were adjusted to another grid or other open columns.
Result<std::vector<RateTerm>> parse_current_summary(const Grid& grid, const OpenBoundary& boundary,
                                                    std::span<const double> summary);

}  // namespace parareal::ocean_heat
