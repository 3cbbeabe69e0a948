#include "ocean_heat/coarse/level_range.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

namespace parareal::ocean_heat {
namespace {

Grid extract_grid(const Grid& parent, int first_level, int level_count) {
  Grid grid = parent;
  grid.nz = level_count;
  const auto centres = parent.z.centres_m.begin() + first_level;
  const auto faces = parent.z.faces_m.begin() + first_level;
  grid.z.centres_m.assign(centres, centres + level_count);
  grid.z.faces_m.assign(faces, faces + level_count + 1);
  for (int& count : grid.level_counts) count = std::clamp(count - first_level, 0, level_count);
  return grid;
}

Basin extract_basin(const Basin& parent, int first_level, int level_count) {
  Grid grid = extract_grid(parent.grid, first_level, level_count);
  FaceVelocities velocities(grid);
  const BlockLayout layout(grid);
  const int value_count = level_count * kBlockWidth;
  for (int64_t column = 0; column < layout.get_column_count(); column += kBlockWidth) {
    const int64_t source =
        parent.stencil.layout.get_surface_index(column) + int64_t{first_level} * kBlockWidth;
    const int64_t target = layout.get_surface_index(column);
    std::copy_n(&parent.velocities.eastward[source], value_count, &velocities.eastward[target]);
    std::copy_n(&parent.velocities.northward[source], value_count, &velocities.northward[target]);
  }
  // Samples come from the parent's forcing, so the kernels need only the weather patterns.
  Forcing forcing;
  if (first_level == 0) {
    forcing.weather_cosines = parent.forcing.weather_cosines;
    forcing.weather_sines = parent.forcing.weather_sines;
  }
  return {std::move(grid), parent.mixing, std::move(velocities), std::move(forcing),
          parent.step_duration_s};
}

}  // namespace

LevelRange::LevelRange(const Basin& parent, const Kernels& kernels, int first_level,
                       int level_count)
    : parent_(parent),
      kernels_(kernels),
      first_level_(first_level),
      end_level_(first_level + level_count),
      basin_(extract_basin(parent, first_level, level_count)),
      horizontal_rates_(kernels.compute_horizontal_rates(basin_)) {}

AlignedVector<double> LevelRange::load_field(std::span<const double> state) const {
  AlignedVector<double> field(basin_.stencil.layout.get_cell_count());
  copy_state_to_blocks(basin_.grid, state.subspan(parent_.grid.get_state_index(0, 0, first_level_)),
                       field);
  return field;
}

void LevelRange::store_field(std::span<const double> field, std::span<double> state) const {
  copy_blocks_to_state(basin_.grid, field,
                       state.subspan(parent_.grid.get_state_index(0, 0, first_level_)));
}

AdjacentLevel LevelRange::get_level_above(const LevelTrajectory& trajectory, double step_index,
                                          double step_count) const {
  return get_adjacent_level(trajectory, step_index, first_level_,
                            step_count * get_face_rate(first_level_, first_level_));
}

AdjacentLevel LevelRange::get_level_below(const LevelTrajectory& trajectory, double step_index,
                                          double step_count) const {
  return get_adjacent_level(trajectory, step_index, end_level_,
                            step_count * get_face_rate(end_level_, end_level_ - 1));
}

double LevelRange::get_exchange_rate() const {
  return get_face_rate(first_level_, first_level_) + get_face_rate(end_level_, end_level_ - 1);
}

double LevelRange::get_face_rate(int face_index, int level) const {
  if (face_index == 0) return 0;
  const std::vector<LevelCoefficients>& levels = parent_.stencil.levels;
  return parent_.step_duration_s * levels[face_index - 1].conductance_m_s *
         levels[level].inverse_thickness;
}

AdjacentLevel LevelRange::get_adjacent_level(const LevelTrajectory& trajectory, double step_index,
                                             int face_index, double weight) const {
  return {.earlier = trajectory.earlier,
          .later = trajectory.later,
          .later_weight = (step_index - static_cast<double>(trajectory.earlier_index)) /
                          static_cast<double>(trajectory.later_index - trajectory.earlier_index),
          .weight = weight,
          .level_counts = parent_.stencil.level_counts.data(),
          .face_index = static_cast<double>(face_index)};
}

int64_t divide_evenly(int64_t count, double max_count) {
  const auto limit = static_cast<int64_t>(std::clamp(max_count, 1.0, static_cast<double>(count)));
  const int64_t part_count = (count + limit - 1) / limit;
  return (count + part_count - 1) / part_count;
}

double compute_current_scale(const Basin& basin, double step_index) {
  return basin.forcing.compute_sample(step_index * basin.step_duration_s).current_scale;
}

ForcingSample compute_mean_forcing(const Basin& basin, StepInterval steps) {
  const auto count = static_cast<double>(steps.count);
  const double middle_index = static_cast<double>(steps.first_index) + (count - 1) / 2;
  // The restoring targets are piecewise linear in time, so their mean is the middle sample.
  ForcingSample mean = basin.forcing.compute_sample(middle_index * basin.step_duration_s);
  ForcingSample sum{};
  constexpr std::array kTerms = {&ForcingSample::target_offset, &ForcingSample::cosine_amplitude,
                                 &ForcingSample::sine_amplitude, &ForcingSample::heat_flux_k_m_s,
                                 &ForcingSample::current_scale};
  for (int64_t index = steps.first_index; index < steps.get_end_index(); ++index) {
    const ForcingSample sample =
        basin.forcing.compute_sample(static_cast<double>(index) * basin.step_duration_s);
    for (const auto term : kTerms) sum.*term += sample.*term;
  }
  for (const auto term : kTerms) mean.*term = sum.*term / count;
  return mean;
}

}  // namespace parareal::ocean_heat
