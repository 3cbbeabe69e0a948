// A pollutant in a closed bay: upwind advection by two gyres, diffusion, decay and a pulsed
// outfall, with explicit Euler steps. It stands for a user's existing code, and knows nothing of
// parareal.
#ifndef PLUME_SOLVER_H
#define PLUME_SOLVER_H

#include <stdint.h>

typedef struct Bay {
  int64_t nx, ny, nz;
  double dx_m, peak_current_m_s, diffusivity_m2_s;
  double mixing_rate_per_s;  // Between adjacent levels.
  double decay_rate_per_s;
  double outfall_x, outfall_y;  // As fractions of the bay's size.
  double outfall_period_s;
  double* rates_per_s;  // Set by compute_rates.
} Bay;

// The columns with begin_y <= y < end_y and begin_x <= x < end_x.
typedef struct Box {
  int64_t begin_y, end_y, begin_x, end_x;
} Box;

// Allocates `bay->rates_per_s`. Returns the longest step for which each new concentration is a
// weighted mean of old ones, 0 and the outfall's; or 0 if memory is exhausted.
double compute_rates(Bay* bay);

// Advances the columns of `box`. Both arrays are [nz][y][x] over `bounds`, which is at least one
// column wider on each side, and hold 0 outside the bay.
void take_step(const Bay* bay, double time_s, double dt_s, Box box, Box bounds,
               const double* old_values, double* new_values);

#endif  // PLUME_SOLVER_H
