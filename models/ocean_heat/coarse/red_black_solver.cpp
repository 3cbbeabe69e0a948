#include "ocean_heat/coarse/red_black_solver.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

#include "ocean_heat/coarse/algebra_cost.h"
#include "ocean_heat/coarse/step_interval.h"

namespace parareal::ocean_heat {
namespace {

// The stability limit of the staggered leapfrog scheme.
constexpr double kMaxCourantNumber = 2;
// The mean of one step, with the repeated updates of fast cells and the Newton iterations.
constexpr double kUpdatesPerCell = 1.4;
// Shorter steps converge faster without the balance (journal/segments.md).
constexpr double kMinBalancedDurationS = 7 * kDayDurationS;
// Adding a tendency, removing it, and deriving the next one.
constexpr int kBalancePassCount = 3;
constexpr double kUpwindSharePerDivergence = 4;
constexpr std::array<int, 4> kXOffsets = {-1, 1, 0, 0};
constexpr std::array<int, 4> kYOffsets = {0, 0, -1, 1};

// The fine scheme's weight diffusion + max(inflow, 0) is diffusion + |inflow| / 2 + inflow / 2.
struct FaceRates {
  double diffusion = 0;
  double inflow = 0;
  double absolute_inflow = 0;
};

// The faces of a merged cell, each the area-weighted sum over the open fine faces that it covers.
struct MergedFaces {
  std::array<FaceRates, 4> faces;
  double wet_area_m2 = 0;
};

void add_fine_cell(const Basin& basin, const FaceVelocities& currents, int x_index, int y_index,
                   int level, std::initializer_list<int> faces, MergedFaces& merged) {
  const Stencil& stencil = basin.stencil;
  const RowCoefficients& row = stencil.rows[y_index];
  const double area_m2 = basin.grid.get_area_m2(x_index, y_index);
  const double x_advection = row.x_advection * stencil.x_advection[x_index];
  const std::array diffusions = {row.x_diffusion * stencil.west_diffusion[x_index],
                                 row.x_diffusion * stencil.east_diffusion[x_index],
                                 row.south_diffusion, row.north_diffusion};
  const std::array advections = {x_advection, -x_advection, row.south_advection,
                                 -row.north_advection};
  merged.wet_area_m2 += area_m2;
  for (const int face : faces) {
    const int neighbour_x = x_index + kXOffsets[face];
    const int neighbour_y = y_index + kYOffsets[face];
    if (level >= basin.grid.get_level_count(neighbour_x, neighbour_y)) continue;
    const auto& velocities = face < 2 ? currents.eastward : currents.northward;
    const double velocity_m_s = velocities[stencil.layout.get_cell_index(
        std::max(x_index, neighbour_x), std::max(y_index, neighbour_y), level)];
    const double inflow = area_m2 * advections[face] * velocity_m_s;
    merged.faces[face].diffusion += area_m2 * diffusions[face];
    merged.faces[face].inflow += inflow;
    merged.faces[face].absolute_inflow += std::abs(inflow);
  }
}

MergedFaces merge_faces(const Basin& basin, const FaceVelocities& currents, int merged_x,
                        int merged_y, int level) {
  MergedFaces merged;
  for (const int y_index : {2 * merged_y, 2 * merged_y + 1}) {
    for (const int x_index : {2 * merged_x, 2 * merged_x + 1}) {
      if (level >= basin.grid.get_level_count(x_index, y_index)) continue;
      // Two of a fine cell's faces lie on the boundary of its merged cell.
      add_fine_cell(basin, currents, x_index, y_index, level, {x_index % 2, 2 + y_index % 2},
                    merged);
    }
  }
  return merged;
}

// The share of full upwinding, from 1/2 to 1. A half matches the fine scheme's numerical diffusion,
// but is stable only where the currents are nearly free of divergence.
double compute_upwind_share(const MergedFaces& merged) {
  double inflow = 0;
  double absolute_inflow = 0;
  for (const FaceRates& rates : merged.faces) {
    inflow += rates.inflow;
    absolute_inflow += rates.absolute_inflow;
  }
  const double excess = kUpwindSharePerDivergence * std::abs(inflow);
  return excess < absolute_inflow / 2 ? 0.5 + excess / absolute_inflow : 1.0;
}

// Backward Euler in one column, by Newton iterations on the piecewise linear flux. Unlike the
// kernels' vertical solver, it has an implicit surface restoring and a wet area for each level.
class ColumnSolver {
 public:
  ColumnSolver(const Stencil& stencil, double duration_s)
      : stencil_(stencil), duration_s_(duration_s), rows_(stencil.levels.size()) {}

  // The column's cells lie `stride` apart in `values` and in `wet_areas_m2`. `surface_source` is
  // the part of the top cell's tendency that is independent of its value. Returns the cell updates.
  int64_t solve(double* values, const double* wet_areas_m2, int64_t stride, int level_count,
                double surface_source) {
    const std::span rows = std::span(rows_).first(level_count);
    for (int level = 0; level < level_count; ++level) {
      rows[level] = {.right_side = values[level * stride],
                     .wet_area_m2 = wet_areas_m2[level * stride],
                     .conductance_m_s = 0,
                     .factor = 0,
                     .value = values[level * stride]};
    }
    rows[0].right_side += duration_s_ * surface_source;
    select_conductances(rows);
    int iteration_count = 0;
    do {
      solve_tridiagonal(rows);
    } while (++iteration_count < kMaxIterationCount &&
             select_conductances(rows) > kFluxToleranceKMS);
    for (int level = 0; level < level_count; ++level) values[level * stride] = rows[level].value;
    return int64_t{iteration_count} * level_count;
  }

 private:
  static constexpr int kMaxIterationCount = 20;
  static constexpr double kFluxToleranceKMS = 1e-15;

  struct Row {
    double right_side;
    double wet_area_m2;
    double conductance_m_s;  // Of the face below.
    double factor;           // After elimination, T[level] = value + factor * T[level + 1].
    double value;
  };

  // Returns the largest change of a flux.
  double select_conductances(std::span<Row> rows) const {
    double flux_change = 0;
    for (size_t level = 0; level + 1 < rows.size(); ++level) {
      const LevelCoefficients& coefficients = stencil_.levels[level];
      const double difference = rows[level + 1].value - rows[level].value;
      const double conductance_m_s =
          difference > 0 ? coefficients.convective_conductance_m_s : coefficients.conductance_m_s;
      const double previous_m_s = std::exchange(rows[level].conductance_m_s, conductance_m_s);
      flux_change = std::max(flux_change, std::abs((conductance_m_s - previous_m_s) * difference));
    }
    return flux_change;
  }

  void solve_tridiagonal(std::span<Row> rows) const {
    Row above{};
    for (size_t level = 0; level < rows.size(); ++level) {
      Row& row = rows[level];
      const double weight = duration_s_ * stencil_.levels[level].inverse_thickness;
      const double lower_area_m2 = level + 1 < rows.size() ? rows[level + 1].wet_area_m2 : 0;
      const double upper = weight * above.conductance_m_s;
      const double lower = weight * row.conductance_m_s * lower_area_m2 / row.wet_area_m2;
      const double restoring = level == 0 ? duration_s_ * stencil_.restoring_rate : 0;
      const double inverse_pivot = 1 / (1 + restoring + upper + lower - upper * above.factor);
      row.factor = lower * inverse_pivot;
      row.value = (row.right_side + upper * above.value) * inverse_pivot;
      above = row;
    }
    for (size_t level = rows.size() - 1; level > 0; --level) {
      rows[level - 1].value += rows[level - 1].factor * rows[level].value;
    }
  }

  const Stencil& stencil_;
  double duration_s_;
  std::vector<Row> rows_;
};

}  // namespace

// Diffusion that mixes neighbouring cells within one step removes the errors that a merged grid
// cannot represent. From the same rate on, it forces the full grid to repeat its updates. Under
// convection, a merged step of days converges so slowly that the full grid is worth a second
// update.
RedBlackSolver::Settings RedBlackSolver::choose_short_settings(const HorizontalRates& surface_rates,
                                                               double convection_step_s) {
  constexpr int64_t kFullGridStepCount = 16;
  const bool has_long_steps = kFullGridStepCount * convection_step_s > kDayDurationS;
  const bool merges_cells =
      kFullGridStepCount * surface_rates.diffusion >= (has_long_steps ? 2 * kMaxCourantNumber : 1);
  return {"red-black-short", merges_cells,
          merges_cells ? kFullGridStepCount / 2 : kFullGridStepCount};
}

SolveEstimate RedBlackSolver::estimate_solve(int64_t /*first_step_index*/,
                                             int64_t step_count) const {
  constexpr double kCheapestDefectK = 0.3;
  SolveEstimate estimate =
      estimate_first_order_solve(get_fine_basin(), get_description().relative_cost,
                                 static_cast<double>(settings_.max_fine_step_count), step_count);
  if (settings_.max_fine_step_count == kCheapestSettings.max_fine_step_count)
    estimate.defect_k = kCheapestDefectK;
  return estimate;
}

PararealCoarseSolver RedBlackSolver::get_description() const {
  return {.name = settings_.name,
          .relative_cost = kUpdatesPerCell * (settings_.merges_cells ? compute_cell_ratio() : 1) /
                           static_cast<double>(settings_.max_fine_step_count),
          .reduced_value_count = settings_.merges_cells ? grid_.get_cell_count() : 0};
}

void RedBlackSolver::restrict_state(std::span<const double> state,
                                    std::span<double> reduced_state) {
  if (settings_.merges_cells) return MergedGridSolver::restrict_state(state, reduced_state);
  std::ranges::copy(state, reduced_state.begin());
}

void RedBlackSolver::prolong_state(std::span<const double> reduced_state, std::span<double> state) {
  if (settings_.merges_cells) return MergedGridSolver::prolong_state(reduced_state, state);
  std::ranges::copy(reduced_state, state.begin());
}

int64_t RedBlackSolver::advance_state(std::span<double> reduced_state, int64_t first_step_index,
                                      int64_t step_count) {
  const Basin& basin = get_fine_basin();
  if (!forcing_) {
    forcing_ = settings_.merges_cells ? coarsen_forcing() : basin.forcing;
    boundary_ = settings_.merges_cells ? coarsen_boundary() : basin.boundary;
  }
  int64_t update_count = 0;
  basin.visit_steady_intervals(
      first_step_index, step_count, [&](int64_t first_index, int64_t count) {
        const size_t record_index = basin.find_velocity_index(first_index);
        if (std::exchange(cell_record_index_, record_index) != record_index) {
          build_cells(*basin.get_velocities(first_index));
        }
        update_count += advance_steady_interval(reduced_state, first_index, count);
      });
  write_open_columns(reduced_state,
                     static_cast<double>(first_step_index + step_count) * basin.step_duration_s);
  return update_count;
}

int64_t RedBlackSolver::advance_steady_interval(std::span<double> state, int64_t first_step_index,
                                                int64_t step_count) {
  const double fine_duration_s = get_fine_basin().step_duration_s;
  const int64_t split_count = (step_count - 1) / settings_.max_fine_step_count + 1;
  const double duration_s =
      static_cast<double>(step_count) * fine_duration_s / static_cast<double>(split_count);
  const std::vector<CellGroup> updates = schedule_updates(duration_s);
  const int64_t cell_count = grid_.count_wet_cells();
  int64_t update_count = 0;
  const bool is_balanced = split_count > 1 && duration_s > kMinBalancedDurationS;
  std::vector<double> tendencies(is_balanced ? state.size() : 0);
  for (int64_t index = 0; index < split_count; ++index) {
    const double time_s = static_cast<double>(first_step_index) * fine_duration_s +
                          (static_cast<double>(index) + 0.5) * duration_s;
    const int64_t offset = index * step_count / split_count;
    const ForcingSample sample = compute_mean_forcing(
        *forcing_, fine_duration_s,
        {first_step_index + offset, (index + 1) * step_count / split_count - offset});
    write_open_columns(state, time_s);
    // As in an IMEX step, a cell's first horizontal and first vertical update count as one.
    update_count +=
        advance_horizontally(state, updates, duration_s, sample.current_scale, tendencies);
    const int64_t vertical_count =
        is_balanced ? replace_vertical_tendencies(state, duration_s, sample, tendencies)
                    : advance_vertically(state, duration_s, sample);
    update_count += vertical_count - cell_count;
    // One more pass groups the cells by their number of horizontal steps.
    update_count += compute_algebra_cost(kTridiagonalPassCount, vertical_count) +
                    compute_algebra_cost(1 + (is_balanced ? kBalancePassCount : 0), cell_count);
  }
  return update_count;
}

void RedBlackSolver::write_open_columns(std::span<double> state, double time_s) const {
  if (boundary_.rows.empty()) return;
  const Grid& grid = grid_;
  const OpenBoundary::Sample sample = boundary_.get_sample(get_fine_basin().forcing.find_position(
      boundary_.record_times, boundary_.records.size(), time_s));
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    for (const OpenBoundary::Column& column : boundary_.rows[y_index]) {
      for (int level = 0; level < grid.get_level_count(column.x_index, y_index); ++level) {
        state[grid.get_state_index(column.x_index, y_index, level)] =
            sample.interpolate_value(column, level);
      }
    }
  }
}

void RedBlackSolver::build_cells(const FaceVelocities& velocities) {
  const Grid& grid = grid_;
  cells_by_color_ = {};
  wet_areas_m2_.resize(grid.get_cell_count());
  grid.visit_wet_cells([&](int x_index, int y_index, int level) {
    MergedFaces merged;
    if (settings_.merges_cells) {
      merged = merge_faces(get_fine_basin(), velocities, x_index, y_index, level);
    } else {
      add_fine_cell(get_fine_basin(), velocities, x_index, y_index, level, {0, 1, 2, 3}, merged);
    }
    const int64_t state_index = grid.get_state_index(x_index, y_index, level);
    wet_areas_m2_[state_index] = merged.wet_area_m2;
    if (boundary_.is_open(x_index, y_index)) return;
    Cell& cell = cells_by_color_[(x_index + y_index) % 2].emplace_back();
    cell.index = static_cast<int32_t>(state_index);
    const double upwind_share = settings_.merges_cells ? compute_upwind_share(merged) : 1;
    double weight_sum = 0;
    double flushing_rate = 0;
    for (int face = 0; face < 4; ++face) {
      const FaceRates& rates = merged.faces[face];
      // Merged centres lie twice as far apart, which halves the diffusion.
      const double diffusion =
          rates.diffusion / (settings_.merges_cells ? 2 : 1) / merged.wet_area_m2;
      const double advection =
          (upwind_share * rates.absolute_inflow + rates.inflow) / 2 / merged.wet_area_m2;
      const bool is_open = rates.diffusion + rates.absolute_inflow > 0;
      cell.diffusion[face] = static_cast<float>(diffusion);
      cell.advection[face] = static_cast<float>(advection);
      cell.neighbour_indexes[face] =
          cell.index + (is_open ? kYOffsets[face] * grid.nx + kXOffsets[face] : 0);
      weight_sum += diffusion + advection;
      flushing_rate += rates.absolute_inflow / 2 / merged.wet_area_m2;
    }
    cell.min_update_rate =
        static_cast<float>(std::max(weight_sum, flushing_rate) / kMaxCourantNumber);
  });
}

std::vector<RedBlackSolver::CellGroup> RedBlackSolver::schedule_updates(double duration_s) {
  const auto count_steps = [&](const Cell& cell) {
    return 1 + static_cast<int>(duration_s * cell.min_update_rate);
  };
  // Red cells update after 1/4 of each of their steps, and black cells after 3/4.
  std::map<std::tuple<double, int, int>, CellGroup> updates;
  for (int color = 0; color < 2; ++color) {
    std::ranges::sort(cells_by_color_[color], {},
                      [&](const Cell& cell) { return std::pair(count_steps(cell), cell.index); });
    for (std::span cells = cells_by_color_[color]; !cells.empty();) {
      const int step_count = count_steps(cells.front());
      const auto end = std::ranges::upper_bound(cells, step_count, {}, count_steps);
      for (int index = 0; index < step_count; ++index) {
        updates[{(index + 0.25 + 0.5 * color) / step_count, step_count, color}] = {
            {cells.begin(), end}, step_count};
      }
      cells = {end, cells.end()};
    }
  }
  const auto groups = std::views::values(updates);
  return {groups.begin(), groups.end()};
}

int64_t RedBlackSolver::advance_horizontally(std::span<double> state,
                                             std::span<const CellGroup> updates, double duration_s,
                                             double current_scale,
                                             std::span<const double> vertical_tendencies) {
  int64_t update_count = 0;
  for (const CellGroup& group : updates) {
    const double step_duration_s = duration_s / group.step_count;
    for (const Cell& cell : group.cells) {
      double tendency = vertical_tendencies.empty() ? 0 : vertical_tendencies[cell.index];
      double weight_sum = 0;
      for (int face = 0; face < 4; ++face) {
        const double weight = cell.diffusion[face] + current_scale * cell.advection[face];
        tendency += weight * (state[cell.neighbour_indexes[face]] - state[cell.index]);
        weight_sum += weight;
      }
      // The trapezoidal rule in the cell's own value.
      state[cell.index] += step_duration_s * tendency / (1 + step_duration_s * weight_sum / 2);
    }
    update_count += std::ssize(group.cells);
  }
  return update_count;
}

int64_t RedBlackSolver::replace_vertical_tendencies(std::span<double> state, double duration_s,
                                                    const ForcingSample& sample,
                                                    std::span<double> tendencies) const {
  for (size_t index = 0; index < state.size(); ++index)
    state[index] -= duration_s * tendencies[index];
  const std::vector<double> start_state(state.begin(), state.end());
  const int64_t update_count = advance_vertically(state, duration_s, sample);
  for (size_t index = 0; index < state.size(); ++index)
    tendencies[index] = (state[index] - start_state[index]) / duration_s;
  return update_count;
}

int64_t RedBlackSolver::advance_vertically(std::span<double> state, double duration_s,
                                           const ForcingSample& sample) const {
  const Grid& grid = grid_;
  const Stencil& stencil = get_fine_basin().stencil;
  const BlockLayout layout(grid);
  ColumnSolver solver(stencil, duration_s);
  int64_t update_count = 0;
  for (int y_index = 0; y_index < grid.ny; ++y_index) {
    for (int x_index = 0; x_index < grid.nx; ++x_index) {
      const int level_count = grid.get_level_count(x_index, y_index);
      if (level_count == 0) continue;
      const int64_t column = layout.get_column_index(x_index, y_index);
      const double target = sample.earlier_targets[column] * (1 - sample.later_weight) +
                            sample.later_targets[column] * sample.later_weight +
                            sample.target_offset +
                            sample.cosine_amplitude * forcing_->weather_cosines[column] +
                            sample.sine_amplitude * forcing_->weather_sines[column];
      double flux_k_m_s = sample.heat_flux_k_m_s;
      if (sample.earlier_fluxes != nullptr) {
        flux_k_m_s += sample.earlier_fluxes[column] * (1 - sample.later_flux_weight) +
                      sample.later_fluxes[column] * sample.later_flux_weight;
      }
      const double source =
          stencil.restoring_rate * target + stencil.levels[0].inverse_thickness * flux_k_m_s;
      const int64_t index = grid.get_state_index(x_index, y_index, 0);
      update_count += solver.solve(&state[index], &wet_areas_m2_[index], grid.get_column_count(),
                                   level_count, source);
    }
  }
  return update_count;
}

}  // namespace parareal::ocean_heat
