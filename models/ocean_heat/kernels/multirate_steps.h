// The arguments of the multirate solver's kernels. Increments and rates are per fine step.
#pragma once

#include <cstdint>

#include "ocean_heat/basin/stencil.h"

namespace parareal::ocean_heat {

// The largest sums of a cell's horizontal coefficients, with the currents at full strength.
struct HorizontalRates {
  double diffusion;
  double advection;
  double total;
};

// Vertical diffusion through the bottom of the mixed layer, with the level on its other side, whose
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
  const double* old_increments;
  double* increments;   // Receives N. It may be `old_increments`.
  double* divergences;  // Holds previous V, and receives V(T).
  double* scratch;      // As for run_imex_step.
  // Two-dimensional. The kernel adds sum_weight * the last level of T.
  double* last_level_sums;
  double sum_weight;
};

// One level of `stencil`'s grid. Its fields are two-dimensional, and unspecified in dry cells and
// at closed faces.
struct LevelView {
  const Stencil* stencil;
  int level;
  const float* eastward;
  const float* northward;
};

// One stage of a Runge-Kutta method on a single level. With E the input after an Euler step,
//   stage = previous + euler_weight * (E - previous), output = start + weight * (stage - start).
// `previous` may be the output.
struct LevelStage {
  double* input;
  double* output;
  double duration_s;
  double current_scale;
  // The Euler step's vertical increment is the weighted sum of these two fields, plus the exchange
  // with `above` unless its fields are null.
  double* earlier_increments;
  double* later_increments;
  double earlier_weight;
  double later_weight;
  AdjacentLevel above;
  const double* previous;
  double euler_weight;
  double* start;
  double weight;
};

// increments = above_weight * (above - centre) + below_weight * (below - centre), over open faces.
struct VerticalExchange {
  const double* above;
  const double* centre;
  const double* below;
  double above_weight;
  double below_weight;
  double* increments;
};

struct MultistepResult {
  int64_t update_count;
  bool has_inversion_below;  // Whether the level below is warmer than the last level anywhere.
};

// Smaller inversions are rounding noise.
inline constexpr double kMinInversionK = 1e-9;

}  // namespace parareal::ocean_heat
