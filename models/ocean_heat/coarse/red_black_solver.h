#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "ocean_heat/coarse/merged_grid_solver.h"

namespace parareal::ocean_heat {

// The cheapest solver, for the chain of the latency schedule. It needs about 1.2 updates per merged
// cell for 400 fine steps of the default basin.
//
// - A merged face sums the fine faces that it covers, so it keeps the fine scheme's coastline and
//   its numerical diffusion. Upwind differences on the merged grid would double the latter.
// - Each cell takes only as many horizontal steps as its own faces require. Red and black cells of
//   a checkerboard update in place at alternate times, which is a staggered leapfrog scheme.
// - One backward Euler step then applies the vertical flux and the surface terms.
class RedBlackSolver final : public MergedGridSolver {
 public:
  explicit RedBlackSolver(const Basin& fine_basin) : MergedGridSolver(fine_basin) {}

  PararealCoarseSolver get_description() const override;
  int64_t advance_state(std::span<double> reduced_state, int64_t first_step_index,
                        int64_t step_count) override;

 private:
  // The weight of a neighbour (west, east, south, north) is diffusion + current scale * advection,
  // per second. It is negative downstream of a fast current.
  struct Cell {
    std::array<float, 4> diffusion;
    std::array<float, 4> advection;
    std::array<int32_t, 4> neighbour_indexes;  // The cell's own index at a closed face.
    int32_t index;
    float min_update_rate;  // Per second, for stability.
  };

  // Within one record of the currents.
  int64_t advance_steady_interval(std::span<double> state, int64_t first_step_index,
                                  int64_t step_count);
  // Omits the cells of open columns.
  void build_cells(const FaceVelocities& velocities);
  void write_open_columns(std::span<double> state, double time_s) const;
  int64_t advance_horizontally(std::span<double> state, double duration_s,
                               double current_scale) const;
  int64_t advance_vertically(std::span<double> state, double duration_s,
                             const ForcingSample& sample) const;

  // All are empty until the first solve.
  std::array<std::vector<Cell>, 2> cells_by_color_;
  std::vector<double> wet_areas_m2_;  // By state index.
  std::optional<Forcing> forcing_;
  OpenBoundary boundary_;
  std::optional<size_t> cell_record_index_;  // The currents that the cells were built from.
};

}  // namespace parareal::ocean_heat
