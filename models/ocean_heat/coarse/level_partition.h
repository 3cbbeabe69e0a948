// What the mixed layer and the deep levels share while the currents and the number of mixed levels
// stay the same.
#pragma once

#include <cstdint>
#include <span>

#include "ocean_heat/coarse/algebra_cost.h"
#include "ocean_heat/coarse/multirate_settings.h"
#include "ocean_heat/kernels/kernels.h"
#include "ocean_heat/support/field_arena.h"
#include "ocean_heat/tiling/gang.h"
#include "ocean_heat/tiling/shift_planner.h"
#include "ocean_heat/tiling/subdomain.h"

namespace parareal::ocean_heat {

// One call of MultirateSolver::advance_tile.
struct MultirateSolve {
  const Basin& basin;
  const Kernels& kernels;
  const MultirateSettings& settings;
  std::span<const HorizontalRates> level_rates;
  Gang& gang;
  ShiftPlanner* shift_planner;  // Null unless the gang is split.
  std::span<double> tile_state;
  int64_t end_index;
  CostCounter cost;  // Of this member.
};

// A level's temperatures at two step indexes, which define them at any other by linearity.
struct LevelTrajectory {
  double* earlier;
  double* later;
  int64_t earlier_index;
  int64_t later_index;

  double get_later_weight(double step_index) const {
    return (step_index - static_cast<double>(earlier_index)) /
           static_cast<double>(later_index - earlier_index);
  }
};

// The weight, in one fine step of `level`, of the temperature difference across the top of level
// `face_index` >= 1, without convection.
double get_face_rate(const Basin& basin, int face_index, int level);

struct LevelPartition {
  // Neither a mixed nor a deep level needs more two-dimensional fields of doubles.
  static constexpr int kMaxFieldCountPerLevel = 8;

  LevelPartition(MultirateSolve& solve, int mixed_level_count, int64_t step_index);

  // The exchange of `level` through the bottom of the mixed layer during `step_count` fine steps,
  // with the level on the other side as it is at `step_index`.
  AdjacentLevel get_adjacent_level(int level, const LevelTrajectory& trajectory, double step_index,
                                   double step_count) const;

  MultirateSolve& solve;
  int mixed_level_count;
  Subdomain subdomain;  // Of the mixed levels.
  Stencil stencil;      // Of every level of the subdomain's columns.
  FieldArena arena;
};

}  // namespace parareal::ocean_heat
