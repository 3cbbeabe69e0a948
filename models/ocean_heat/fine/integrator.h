// Time stepping on one basin.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "ocean_heat/basin/basin.h"
#include "ocean_heat/fine/current_rates.h"
#include "ocean_heat/kernels/kernels.h"
#include "ocean_heat/support/aligned_vector.h"
#include "ocean_heat/tiling/cycle_planner.h"
#include "ocean_heat/tiling/gang.h"
#include "ocean_heat/tiling/shift_planner.h"
#include "ocean_heat/tiling/subdomain.h"

namespace parareal::ocean_heat {

// Advances the tile of a gang's member; `tile_state` is [nz][y][x]. The bits do not depend on the
// tiles. The buffers have the size of the latest solve's tile. `basin` must outlive the integrator.
class Integrator {
 public:
  explicit Integrator(const Basin& basin, const Kernels& kernels = get_fastest_kernels());
  Integrator(const Basin& basin, CurrentRates rates,
             const Kernels& kernels = get_fastest_kernels());

  const Basin& get_basin() const { return basin_; }
  const Kernels& get_kernels() const { return kernels_; }
  const ExchangeRates& get_exchange_rates() const { return rates_.exchange; }
  // Per level, the maxima over the whole basin and all records, from which the multirate solvers
  // choose their steps. Every member of a gang has the same values, without a reduction.
  const std::vector<HorizontalRates>& get_level_rates() const { return rates_.levels; }
  // Null unless `gang` is split. All solvers share its plans, which last as long as the layout.
  ShiftPlanner* prepare_shift_planner(const Gang& gang) const;

  // The fine solver: explicit Euler with the forcing at the start of each step.
  void advance_fine(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                    int64_t step_count);

  // Covers the same fine steps with the fewest equal IMEX steps that are monotone, and at least
  // `min_step_ratio` of them per fine step. A merged grid can join cells that land separates, and
  // be arbitrarily stiff, so no step is shorter than a fine one. Returns the physics cell updates
  // of the whole gang. Each is reported to `gang` as `update_cost` updates.
  int64_t advance_imex(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                       int64_t step_count, double min_step_ratio = 0, double update_cost = 1);

 private:
  ExchangeCycle choose_cycle(const Gang& gang);
  const Subdomain& prepare_subdomain(const Region& tile, int halo_depth, int64_t step_index);
  // As advance_imex, within one record of the currents. Returns the updates of the tile.
  int64_t run_imex_steps(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                         int64_t step_count, double min_step_ratio, double update_cost);
  // Runs `step_count` steps with the forcing at get_time_s(index of the step), through calls of
  // run_span(view, step, span), which returns its cost. They start at the fine step
  // `first_step_index`, and use its currents.
  template <typename TimeFunction, typename Kernel>
  void run_steps(Gang& gang, std::span<double> tile_state, int64_t first_step_index,
                 int64_t step_count, double duration_s, const TimeFunction& get_time_s,
                 const Kernel& run_span);

  const Basin& basin_;
  const Kernels& kernels_;
  CurrentRates rates_;
  std::optional<CyclePlanner> planner_;
  mutable std::optional<ShiftPlanner> shift_planner_;
  std::optional<Subdomain> subdomain_;
  AlignedVector<double> current_;
  AlignedVector<double> next_;
  AlignedVector<double> scratch_;
};

}  // namespace parareal::ocean_heat
