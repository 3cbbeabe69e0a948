// Time stepping on one basin.
#pragma once

#include <cstdint>
#include <span>

#include "ocean_heat/basin/basin.h"
#include "ocean_heat/kernels/kernels.h"
#include "ocean_heat/support/aligned_vector.h"

namespace parareal::ocean_heat {

// Holds a state in the block layout between load_state and store_state. The first load_state
// allocates the buffers. `basin` must outlive the integrator.
class Integrator {
 public:
  explicit Integrator(const Basin& basin, const Kernels& kernels = get_fastest_kernels());

  const Basin& get_basin() const { return basin_; }
  const Kernels& get_kernels() const { return kernels_; }
  const ExchangeRates& get_exchange_rates() const { return exchange_rates_; }

  void load_state(std::span<const double> state);
  void store_state(std::span<double> state) const;

  // The fine solver: explicit Euler with the forcing at the start of each step.
  void advance_fine(int64_t first_step_index, int64_t step_count);

  // Covers the same fine steps with the fewest equal IMEX steps that are monotone, and at least
  // `min_step_ratio` of them per fine step. A merged grid can join cells that land separates, and
  // be arbitrarily stiff, so no step is shorter than a fine one. Returns the physics cell updates.
  int64_t advance_imex(int64_t first_step_index, int64_t step_count, double min_step_ratio = 0);

 private:
  // Runs `step_count` steps with the forcing at get_time_s(index of the step), through calls of
  // run_blocks(step, y_index, first_block, end_block).
  template <typename TimeFunction, typename Kernel>
  void run_steps(int64_t step_count, double duration_s, const TimeFunction& get_time_s,
                 const Kernel& run_blocks);

  const Basin& basin_;
  const Kernels& kernels_;
  ExchangeRates exchange_rates_;
  AlignedVector<double> current_;
  AlignedVector<double> next_;
  AlignedVector<double> scratch_;
};

}  // namespace parareal::ocean_heat
