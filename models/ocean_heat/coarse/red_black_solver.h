#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "ocean_heat/coarse/merged_grid_solver.h"

namespace parareal::ocean_heat {

// A first-order solver whose cost follows the mean speed of the cells, not that of the fastest.
//
// - A merged face sums the fine faces that it covers, so it keeps the fine scheme's coastline and
//   its numerical diffusion. Upwind differences on the merged grid would double the latter.
// - Each cell takes only as many horizontal steps as its own faces require. Red and black cells of
//   a checkerboard update in place at alternate times, which is a staggered leapfrog scheme.
// - One backward Euler step then applies the vertical flux and the surface terms.
// - A step sees the mean forcing of its fine steps. One sample would alias the weather.
// - In a step of over a week, the horizontal updates include the previous vertical tendency, which
//   is removed again before the vertical step. The splitting then keeps the fine steady state.
class RedBlackSolver final : public MergedGridSolver {
 public:
  struct Settings {
    const char* name;
    bool merges_cells;
    // A longer solve is split, because the vertical step and the forcing are first order in it.
    int64_t max_fine_step_count;
  };

  // For the reduced chain: about 1.2 updates per merged cell for 400 steps of the default basin.
  static constexpr Settings kCheapestSettings = {"red-black", true, 512};
  // For the chain of the multilevel method. `convection_step_s` is the fine step, or 0 without
  // convection.
  static Settings choose_short_settings(const HorizontalRates& surface_rates,
                                        double convection_step_s = 0);

  explicit RedBlackSolver(const Basin& fine_basin, const Settings& settings = kCheapestSettings)
      : MergedGridSolver(fine_basin),
        settings_(settings),
        grid_(settings.merges_cells ? get_grid() : fine_basin.grid) {}

  PararealCoarseSolver get_description() const override;
  SolveEstimate estimate_solve(int64_t first_step_index, int64_t step_count) const override;
  int64_t advance_state(std::span<double> reduced_state, int64_t first_step_index,
                        int64_t step_count) override;
  void restrict_state(std::span<const double> state, std::span<double> reduced_state) override;
  void prolong_state(std::span<const double> reduced_state, std::span<double> state) override;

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

  // The cells of one color that take the same number of steps. No two are neighbours.
  struct CellGroup {
    std::span<const Cell> cells;
    int step_count;
  };

  // Within one record of the currents.
  int64_t advance_steady_interval(std::span<double> state, int64_t first_step_index,
                                  int64_t step_count);
  // Omits the cells of open columns.
  void build_cells(const FaceVelocities& velocities);
  void write_open_columns(std::span<double> state, double time_s) const;
  // The updates of one horizontal step, in order. They are valid until the next call.
  std::vector<CellGroup> schedule_updates(double duration_s);
  static int64_t advance_horizontally(std::span<double> state, std::span<const CellGroup> updates,
                                      double duration_s, double current_scale,
                                      std::span<const double> vertical_tendencies);
  int64_t advance_vertically(std::span<double> state, double duration_s,
                             const ForcingSample& sample) const;
  // Replaces `tendencies`, which `state` includes, by those of a vertical step.
  int64_t replace_vertical_tendencies(std::span<double> state, double duration_s,
                                      const ForcingSample& sample,
                                      std::span<double> tendencies) const;

  Settings settings_;
  const Grid& grid_;
  // All are empty until the first solve.
  std::array<std::vector<Cell>, 2> cells_by_color_;
  std::vector<double> wet_areas_m2_;  // By state index.
  std::optional<Forcing> forcing_;
  OpenBoundary boundary_;
  std::optional<size_t> cell_record_index_;  // The currents that the cells were built from.
};

}  // namespace parareal::ocean_heat
