// The arguments of the multirate solver's kernels. Fields are in the block layout of the kernel's
// basin, which holds a range of levels. Increments and rates are per fine step.
#pragma once

#include <cstdint>

namespace parareal::ocean_heat {

// The largest sums of a cell's horizontal coefficients, with the currents at full strength.
struct HorizontalRates {
  double diffusion;
  double advection;
};

// Vertical diffusion between a basin's first or last level and the level outside it, whose
// temperature is earlier + later_weight * (later - earlier). Fields are two-dimensional.
struct AdjacentLevel {
  const double* earlier;
  const double* later;
  double later_weight;
  double weight;  // Of the temperature difference in the increment.
  // The face is open in the columns where level_counts > face_index.
  const double* level_counts;
  double face_index;
};

// With the explicit increment N, the surface source S and the vertical flux divergence V,
//   T' = T + step_count * (N + trend_weight * (N - old N) + S
//                          + previous_weight * previous V + start_weight * V(T) + end_weight *
//                          V(T')).
struct MultistepStep {
  double step_count;
  double trend_weight;
  double previous_weight;
  double start_weight;
  double end_weight;
  AdjacentLevel below;
  double* increments;   // Holds old N, and receives N.
  double* divergences;  // Holds previous V, and receives V(T).
  double* scratch;      // As for run_imex_step.
};

// One stage of a Runge-Kutta method on a single level. With E the input after an Euler step,
//   stage = previous + euler_weight * (E - previous), output = start + weight * (stage - start).
// `previous` may be the output.
struct LevelStage {
  const double* previous;
  double euler_weight;
  const double* start;
  double weight;
  AdjacentLevel above;
  AdjacentLevel below;
};

struct MultistepResult {
  int64_t update_count;
  bool has_inversion_below;  // Whether the level below is warmer than the last level anywhere.
};

// Smaller inversions are rounding noise.
inline constexpr double kMinInversionK = 1e-9;

}  // namespace parareal::ocean_heat
