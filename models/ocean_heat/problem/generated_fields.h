// The synthetic basin: levels, bathymetry and initial temperature.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "ocean_heat/basin/grid.h"

namespace parareal::ocean_heat {

// Positions and lengths are fractions of the basin, and phases are in turns. The member
// initializers are the reference basin.
struct BasinShape {
  double coast_amplitude = 0.04;
  double coast_phase = 0;
  double shelf_width = 0.08;
  double island_x = 0.65;
  double island_y = 0.7;
  double island_radius = 0.06;
  double seamount_x = 0.45;
  double seamount_y = 0.3;
  double seamount_height = 0.6;
  double eddy_amplitude_k = 1;
  double eddy_phase_x = 0;
  double eddy_phase_y = 0;
};

// Seed 0 gives the reference basin.
BasinShape generate_shape(int64_t seed);

// Thicknesses grow geometrically from 10 m; they are equal if that is impossible.
Axis generate_depth_axis(int level_count, double depth_m);

// The floor depths [ny][nx], 0 on land.
std::vector<double> generate_bathymetry(const Grid& grid, const BasinShape& shape, double depth_m);

// A temperature that decays with depth from `surface_means`[ny][nx] plus eddies to 4 degrees.
class GeneratedTemperature {
 public:
  GeneratedTemperature(const Grid& grid, const BasinShape& shape,
                       std::span<const double> surface_means);

  double get_value(int64_t column_index, int level) const {
    return kDeepTemperature + surface_anomalies_[column_index] * level_factors_[level];
  }

 private:
  static constexpr double kDeepTemperature = 4;

  std::vector<double> surface_anomalies_;
  std::vector<double> level_factors_;
};

}  // namespace parareal::ocean_heat
