#pragma once

#include "ocean_heat/basin/basin.h"
#include "ocean_heat/coarse/coarse_solver.h"

namespace parareal::ocean_heat {

// A solver whose reduced state lies on a grid that merges 2 x 2 columns. A merged cell is wet if
// any of its cells is.
class MergedGridSolver : public CoarseSolver {
 public:
  // The mean of the wet cells.
  void restrict_state(std::span<const double> state, std::span<double> reduced_state) override;
  // Bilinear interpolation between the wet merged cells.
  void prolong_state(std::span<const double> reduced_state, std::span<double> state) override;

 protected:
  // `fine_basin` must outlive the solver.
  explicit MergedGridSolver(const Basin& fine_basin);

  const Basin& get_fine_basin() const { return fine_basin_; }
  const Grid& get_grid() const { return grid_; }
  // Wet merged cells per wet fine cell.
  double compute_cell_ratio() const;
  Forcing coarsen_forcing() const;
  // A merged column is open if any of its fine columns is, and has their mean temperatures.
  OpenBoundary coarsen_boundary() const;

 private:
  const Basin& fine_basin_;
  const Grid& fine_grid_;
  Grid grid_;
};

}  // namespace parareal::ocean_heat
