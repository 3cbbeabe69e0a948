// The choice of the halo depth from a gang's measured times. It never affects a result.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "ocean_heat/tiling/exchange_cycle.h"

namespace parareal::ocean_heat {

inline constexpr int kMaxHaloDepth = 32;

class CyclePlanner {
 public:
  explicit CyclePlanner(const Grid& grid);

  // The cycle with the shortest estimated time per step. Its step count is equal on all members.
  ExchangeCycle choose_cycle(const PararealGang& gang) const;

 private:
  // Seconds per step, by the cycle's step count minus 1.
  struct StepTimes {
    std::array<double, kMaxHaloDepth> overlapped{};
    std::array<double, kMaxHaloDepth> sequential{};
  };

  void add_step_times(const PararealGang& gang, const Region& tile, StepTimes& times) const;
  double count_wet_cells(const Region& region) const;

  Region bounds_;
  std::vector<int32_t> summed_areas_;  // [ny + 1][nx + 1]: the wet cells south-west of a corner.
};

}  // namespace parareal::ocean_heat
