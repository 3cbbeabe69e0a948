#include "ocean_heat/coarse/level_partition.h"

namespace parareal::ocean_heat {

double get_face_rate(const Basin& basin, int face_index, int level) {
  const std::vector<LevelCoefficients>& levels = basin.stencil.levels;
  return basin.step_duration_s * levels[face_index - 1].conductance_m_s *
         levels[level].inverse_thickness;
}

LevelPartition::LevelPartition(MultirateSolve& solve, int mixed_level_count, int64_t step_index)
    : solve(solve),
      mixed_level_count(mixed_level_count),
      subdomain(
          solve.basin, solve.gang.get_tile(),
          /*halo_depth=*/1 + (solve.gang.is_split() ? solve.shift_planner->get_max_shift() : 0),
          mixed_level_count, step_index),
      stencil(extract_grid(solve.basin.grid, subdomain.get_window(), solve.basin.grid.nz),
              solve.basin.mixing),
      arena(kMaxFieldCountPerLevel * sizeof(double) * stencil.layout.get_cell_count()) {}

AdjacentLevel LevelPartition::get_adjacent_level(int level, const LevelTrajectory& trajectory,
                                                 double step_index, double step_count) const {
  return {.earlier = trajectory.earlier,
          .later = trajectory.later,
          .later_weight = trajectory.get_later_weight(step_index),
          .weight = step_count * get_face_rate(solve.basin, mixed_level_count, level),
          .level_counts = stencil.level_counts.data(),
          .face_index = static_cast<double>(mixed_level_count)};
}

}  // namespace parareal::ocean_heat
