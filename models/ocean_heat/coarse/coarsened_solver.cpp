#include "ocean_heat/coarse/coarsened_solver.h"

#include "ocean_heat/coarse/imex_solver.h"

namespace parareal::ocean_heat {
namespace {

// Preserves the volume transport through each merged face.
FaceVelocities coarsen_velocities(const Basin& basin, const FaceVelocities& fine_velocities,
                                  const Grid& grid) {
  const Grid& fine = basin.grid;
  const BlockLayout layout(grid);
  FaceVelocities velocities(grid);
  fine.visit_wet_cells([&](int x_index, int y_index, int level) {
    const int64_t source = basin.stencil.layout.get_cell_index(x_index, y_index, level);
    const int64_t target = layout.get_cell_index(x_index / 2, y_index / 2, level);
    if (x_index % 2 == 0) {
      const double share = fine.y.get_width(y_index) / grid.y.get_width(y_index / 2);
      velocities.eastward[target] += static_cast<float>(share * fine_velocities.eastward[source]);
    }
    if (y_index % 2 == 0) {
      const double share = fine.x.get_width(x_index) / grid.x.get_width(x_index / 2);
      velocities.northward[target] += static_cast<float>(share * fine_velocities.northward[source]);
    }
  });
  return velocities;
}

}  // namespace

CoarsenedSolver::CoarsenedSolver(Integrator& fine_integrator)
    : MergedGridSolver(fine_integrator.get_basin()), fine_integrator_(fine_integrator) {}

PararealCoarseSolver CoarsenedSolver::get_description() const {
  // Merging halves the advection rates and quarters the diffusion rates.
  const double step_ratio = 0.4 * ImexSolver(fine_integrator_).get_description().relative_cost;
  return {.name = "coarsened",
          .relative_cost = step_ratio * compute_cell_ratio(),
          .reduced_value_count = get_grid().get_cell_count()};
}

int64_t CoarsenedSolver::advance_state(std::span<double> reduced_state, int64_t first_step_index,
                                       int64_t step_count) {
  if (!integrator_) {
    const Basin& fine = fine_integrator_.get_basin();
    basin_.emplace(get_grid(), fine.mixing, coarsen_velocities(fine, fine.velocities, get_grid()),
                   coarsen_forcing(), fine.step_duration_s);
    basin_->later_velocities =
        fine.later_velocities.transform_records([this, &fine](const FaceVelocities& record) {
          return coarsen_velocities(fine, record, get_grid());
        });
    basin_->velocity_times = fine.velocity_times;
    basin_->boundary = coarsen_boundary();
    integrator_.emplace(*basin_, fine_integrator_.get_kernels());
  }
  return ImexSolver(*integrator_).advance_state(reduced_state, first_step_index, step_count);
}

}  // namespace parareal::ocean_heat
