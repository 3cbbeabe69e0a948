#include "ocean_heat/problem/current_adjustment.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "ocean_heat/support/poisson_solver.h"

namespace parareal::ocean_heat {
namespace {

// Of the level's largest transport. Rounding the velocities to float leaves 600 times as much.
constexpr double kRelativeDivergenceTolerance = 1e-10;

// The face between a wet cell and its wet western or southern neighbour.
struct OpenFace {
  bool is_west;
  int64_t velocity_index;  // In the block layout.
  int64_t column_index;    // In [ny][nx].
  int64_t neighbour_column_index;
  double length_m;
  double spacing_m;  // Between the two centres.

  auto& get_velocity(auto& velocities) const {
    return (is_west ? velocities.eastward : velocities.northward)[velocity_index];
  }
};

template <typename Visitor>
void visit_open_faces(const Grid& grid, int level, const Visitor& visit) {
  const BlockLayout layout(grid);
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    for (int x_index = 0; x_index < grid.nx; ++x_index) {
      if (level >= grid.get_level_count(x_index, y_index)) continue;
      const int64_t index = layout.get_cell_index(x_index, y_index, level);
      const int64_t column = grid.get_state_index(x_index, y_index, 0);
      if (level < grid.get_level_count(x_index - 1, y_index)) {
        visit(OpenFace{true, index, column, column - 1, grid.y.get_width(y_index),
                       grid.row_scales[y_index] * grid.x.get_spacing(x_index)});
      }
      if (level < grid.get_level_count(x_index, y_index - 1)) {
        visit(OpenFace{false, index, column, column - grid.nx,
                       grid.face_scales[y_index] * grid.x.get_width(x_index),
                       grid.y.get_spacing(y_index)});
      }
    }
  }
}

// Calls visit(face, level, the gradient of `potential` across the face).
template <typename Visitor>
void visit_gradients(const Grid& grid, std::span<const double> potential, const Visitor& visit) {
  for (int level = 0; level < grid.nz; ++level) {
    const std::span<const double> values = potential.subspan(level * grid.get_column_count());
    visit_open_faces(grid, level, [&](const OpenFace& face) {
      visit(face, level,
            (values[face.column_index] - values[face.neighbour_column_index]) / face.spacing_m);
    });
  }
}

std::vector<bool> mark_open_columns(const Grid& grid, const OpenBoundary& boundary) {
  std::vector<bool> is_open(grid.get_column_count());
  for (int y_index = 0; y_index < std::ssize(boundary.rows); ++y_index) {
    for (const OpenBoundary::Column& column : boundary.rows[y_index]) {
      is_open[grid.get_state_index(column.x_index, y_index, 0)] = true;
    }
  }
  return is_open;
}

}  // namespace

double measure_divergence(const Grid& grid, const OpenBoundary& boundary,
                          const FaceVelocities& velocities, std::span<const double> potential) {
  FaceVelocities adjusted_velocities = velocities;
  if (!potential.empty()) subtract_potential_gradient(grid, potential, adjusted_velocities);
  const std::vector<bool> is_open = mark_open_columns(grid, boundary);
  double transport_sum = 0, inflow_sum = 0;
  for (int level = 0; level < grid.nz; ++level) {
    std::vector<double> inflows_m2_s(is_open.size());
    visit_open_faces(grid, level, [&](const OpenFace& face) {
      const double transport_m2_s = face.length_m * face.get_velocity(adjusted_velocities);
      if (!is_open[face.column_index]) inflows_m2_s[face.column_index] += transport_m2_s;
      if (!is_open[face.neighbour_column_index]) {
        inflows_m2_s[face.neighbour_column_index] -= transport_m2_s;
      }
      // A subnormal velocity has the rounding error of the smallest normal one.
      transport_sum += face.length_m * std::max(std::abs(face.get_velocity(velocities)),
                                                std::numeric_limits<float>::min());
    });
    for (const double inflow_m2_s : inflows_m2_s) inflow_sum += std::abs(inflow_m2_s);
  }
  return transport_sum == 0 ? 0 : inflow_sum / transport_sum;
}

Result<std::vector<double>> compute_velocity_potential(const Grid& grid,
                                                       const OpenBoundary& boundary,
                                                       const FaceVelocities& velocities,
                                                       int level) {
  const std::vector<double> zeros(grid.get_column_count());
  PoissonProblem problem{grid.nx, zeros, zeros, zeros, zeros};
  const std::vector<bool> is_open = mark_open_columns(grid, boundary);
  double max_transport_m2_s = 0;
  visit_open_faces(grid, level, [&](const OpenFace& face) {
    const double conductance = face.length_m / face.spacing_m;
    if (!is_open[face.column_index] && !is_open[face.neighbour_column_index]) {
      (face.is_west ? problem.west_conductances : problem.south_conductances)[face.column_index] =
          conductance;
    }
    const auto add_inflow = [&](int64_t column_index, int64_t other_index, double inflow_m2_s) {
      if (is_open[column_index]) return;
      problem.sources[column_index] += inflow_m2_s;
      if (is_open[other_index]) problem.boundary_conductances[column_index] += conductance;
    };
    const double transport_m2_s = face.length_m * face.get_velocity(velocities);
    add_inflow(face.column_index, face.neighbour_column_index, transport_m2_s);
    add_inflow(face.neighbour_column_index, face.column_index, -transport_m2_s);
    max_transport_m2_s = std::max(max_transport_m2_s, std::abs(transport_m2_s));
  });
  return solve_poisson_problem(problem, kRelativeDivergenceTolerance * max_transport_m2_s);
}

void subtract_potential_gradient(const Grid& grid, std::span<const double> potential,
                                 FaceVelocities& velocities) {
  visit_gradients(grid, potential, [&](const OpenFace& face, int, double gradient_m_s) {
    float& velocity = face.get_velocity(velocities);
    velocity = static_cast<float>(velocity - gradient_m_s);
  });
}

AdjustmentSize measure_adjustment(const Grid& grid, std::span<const double> potential,
                                  const FaceVelocities& velocities) {
  double volume_sum = 0, velocity_sum = 0, change_sum = 0, max_change_m_s = 0;
  visit_gradients(grid, potential, [&](const OpenFace& face, int level, double gradient_m_s) {
    const double volume_m3 = face.length_m * face.spacing_m * grid.z.get_width(level);
    const double velocity = face.get_velocity(velocities);
    volume_sum += volume_m3;
    velocity_sum += volume_m3 * velocity * velocity;
    change_sum += volume_m3 * gradient_m_s * gradient_m_s;
    max_change_m_s = std::max(max_change_m_s, std::abs(gradient_m_s));
  });
  if (volume_sum == 0) return {};
  return {std::sqrt(velocity_sum / volume_sum), std::sqrt(change_sum / volume_sum), max_change_m_s};
}

}  // namespace parareal::ocean_heat
