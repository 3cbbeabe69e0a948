// The time-independent coefficients of the discretization, per second of model time.
#pragma once

#include <vector>

#include "ocean_heat/basin/block_layout.h"
#include "ocean_heat/basin/grid.h"
#include "ocean_heat/support/aligned_vector.h"

namespace parareal::ocean_heat {

struct Mixing {
  double horizontal_diffusivity_m2_s = 0;
  double background_diffusivity_m2_s = 0;
  double surface_diffusivity_m2_s = 0;     // Vertical; decays with depth.
  double convective_diffusivity_m2_s = 0;  // Added where warmer water lies below.
  double piston_velocity_m_s = 0;          // Of the surface restoring.

  bool has_convection() const { return convective_diffusivity_m2_s > 0; }
};

// A neighbour's horizontal coefficient is diffusion + advection * max(inflow velocity, 0). In x,
// each term is the product of a factor for the row and a factor for the column.
struct RowCoefficients {
  double x_diffusion;
  double x_advection;
  double south_diffusion;
  double south_advection;
  double north_diffusion;
  double north_advection;
};

// The upward flux through the face below a level is max(conductance * d, convective_conductance *
// d), where d is the lower temperature minus the upper one. Both are 0 for the last level.
struct LevelCoefficients {
  double conductance_m_s;
  double convective_conductance_m_s;  // Includes conductance_m_s.
  double inverse_thickness;
};

struct Stencil {
  Stencil(const Grid& grid, const Mixing& mixing);

  BlockLayout layout;
  std::vector<RowCoefficients> rows;
  std::vector<LevelCoefficients> levels;
  std::vector<double> level_indexes;  // 0 to nz. A load is cheaper than a conversion.
  // Column factors by x index, padded with 0 to whole blocks.
  AlignedVector<double> west_diffusion;
  AlignedVector<double> east_diffusion;
  AlignedVector<double> x_advection;
  double restoring_rate;
  AlignedVector<double> level_counts;  // Two-dimensional, in the block layout.
  // By column index / kBlockWidth: the maximum in each block, and the minimum in the block and the
  // columns next to it. Above that minimum, every horizontal face of the block is open.
  std::vector<int> block_level_counts;
  std::vector<int> block_open_level_counts;
};

}  // namespace parareal::ocean_heat
