// Everything that defines the discrete equations.
#pragma once

#include <utility>
#include <vector>

#include "ocean_heat/basin/block_layout.h"
#include "ocean_heat/basin/forcing.h"
#include "ocean_heat/basin/grid.h"
#include "ocean_heat/basin/open_boundary.h"
#include "ocean_heat/basin/stencil.h"
#include "ocean_heat/basin/velocity_records.h"

namespace parareal::ocean_heat {

struct Basin {
  Basin(Grid grid, const Mixing& mixing, FaceVelocities velocities, Forcing forcing,
        double step_duration_s)
      : grid(std::move(grid)),
        mixing(mixing),
        stencil(this->grid, mixing),
        velocities(std::move(velocities)),
        forcing(std::move(forcing)),
        step_duration_s(step_duration_s) {}

  size_t count_velocity_records() const { return owned_record_count + later_velocities.size(); }
  // The record of the currents that is nearest to the middle of a fine step.
  size_t find_velocity_index(int64_t step_index) const;
  VelocityPointer get_velocities(int64_t step_index) const;
  // The number of consecutive steps from `first_step_index` < `end_step_index` that use one record.
  int64_t count_steady_steps(int64_t first_step_index, int64_t end_step_index) const;

  // Splits the steps where the currents change, and calls visit(first_step_index, step_count).
  template <typename Visitor>
  void visit_steady_intervals(int64_t first_step_index, int64_t step_count,
                              const Visitor& visit) const {
    const int64_t end_index = first_step_index + step_count;
    for (int64_t index = first_step_index; index < end_index;) {
      const int64_t count = count_steady_steps(index, end_index);
      visit(index, count);
      index += count;
    }
  }

  Grid grid;
  Mixing mixing;
  Stencil stencil;
  FaceVelocities velocities;      // The first record, unless `owned_record_count` is 0.
  size_t owned_record_count = 1;  // 0 for a series, all of whose records are loaded on demand.
  Forcing forcing;
  double step_duration_s;              // Of the fine solver.
  VelocityRecords later_velocities;    // The other records.
  std::vector<double> velocity_times;  // Of all records.
  OpenBoundary boundary;
};

// What a kernel needs to run on a window of `parent`, in the window's own block layout. The forcing
// is read from the parent's fields.
struct BasinView {
  const Basin& parent;
  const Stencil& stencil;
  const FaceVelocities& velocities;
  // The parent's indexes of the window's first column.
  int x_origin = 0;
  int y_origin = 0;
};

}  // namespace parareal::ocean_heat
