// The job's [model] table. The member initializers are the defaults.
#pragma once

#include <array>
#include <cstdint>

#include "common/result.h"
#include "ocean_heat/problem/clock.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

inline constexpr int kMaxLevelCount = 1024;

struct Parameters {
  std::array<int64_t, 3> grid = {200, 200, 50};
  double dx_m = 5000;
  double depth_m = 3000;
  double dt_s = 600;
  double peak_current_m_s = 0.5;
  double horizontal_diffusivity_m2_s = 50;
  double vertical_diffusivity_m2_s = 2e-5;
  double restoring_time_days = 11.574;
  bool convection = true;
  bool weather = false;
  int64_t seed = 0;
  Clock clock = {};
};

// `config` records invalid values itself; their defaults are returned.
Parameters read_parameters(const PararealConfig& config);

// Refuses a grid whose state or working memory exceeds the limits.
Result<void> check_grid_size(int64_t nx, int64_t ny, int64_t nz);

}  // namespace parareal::ocean_heat
