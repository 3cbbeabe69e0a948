// The multirate solver's kernels. multirate_steps.h has their formulas.
#pragma once

#include "ocean_heat/kernels/vertical_solver.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// The adjacent level's temperature minus `centre`, or 0 where the face is closed.
inline Vector compute_adjacent_difference(const AdjacentLevel& adjacent, int64_t column_index,
                                          Vector centre) {
  const Vector earlier = load_vector(adjacent.earlier + column_index);
  const Vector later = load_vector(adjacent.later + column_index);
  const Vector difference = (earlier + adjacent.later_weight * (later - earlier)) - centre;
  return load_vector(adjacent.level_counts + column_index) > adjacent.face_index ? difference
                                                                                 : Vector{};
}

// The explicit terms of a MultistepStep on one level of a row.
template <bool kIsSurface, bool kIsLast>
class MultistepRightSide {
 public:
  // Raises `max_inversions` to the difference of the level below from the last level.
  MultistepRightSide(const GroupRow& row, int level, const MultistepStep& multistep,
                     Vector& max_inversions)
      : row_(row),
        multistep_(multistep),
        old_increments_(multistep.old_increments),
        increments_(multistep.increments),
        divergences_(multistep.divergences),
        flux_weight_(broadcast_value(row.step.duration_s *
                                     row.basin.stencil.levels[level].inverse_thickness)),
        increment_weight_(broadcast_value(1 + multistep.trend_weight)),
        trend_weight_(broadcast_value(multistep.trend_weight)),
        start_weight_(broadcast_value(multistep.start_weight)),
        previous_weight_(broadcast_value(multistep.previous_weight)),
        step_count_(broadcast_value(multistep.step_count)),
        max_inversions_(max_inversions) {}

  Vector operator()(const CellGroup& cells) const {
    Vector increment = cells.horizontal_increment;
    if constexpr (kIsSurface)
      increment -= row_.step.duration_s * row_.basin.stencil.restoring_rate * cells.centre;
    if constexpr (kIsLast) increment += compute_bottom_increment(cells);
    const Vector divergence = flux_weight_ * cells.net_flux;
    Vector sum = (increment_weight_ * increment + start_weight_ * divergence) +
                 (previous_weight_ * load_vector(divergences_ + cells.cell_index) -
                  trend_weight_ * load_vector(old_increments_ + cells.cell_index));
    cells.lanes.store_lanes(increments_ + cells.cell_index, increment);
    cells.lanes.store_lanes(divergences_ + cells.cell_index, divergence);
    if constexpr (kIsSurface)
      sum += ColumnGroup(row_, static_cast<int>(cells.x_index)).compute_surface_increment(Vector{});
    return cells.centre + step_count_ * sum;
  }

 private:
  Vector compute_bottom_increment(const CellGroup& cells) const {
    const int64_t column_index = row_.column_index + cells.x_index;
    const Vector difference =
        compute_adjacent_difference(multistep_.below, column_index, cells.centre);
    max_inversions_ = select_max(cells.lanes.select_lanes(difference, Vector{}), max_inversions_);
    double* sums = multistep_.last_level_sums + column_index;
    cells.lanes.store_lanes(sums, load_vector(sums) + multistep_.sum_weight * cells.centre);
    return multistep_.below.weight * difference;
  }

  const GroupRow& row_;
  const MultistepStep& multistep_;
  // Copies, which no store can alias.
  const double* old_increments_;
  double* increments_;
  double* divergences_;
  Vector flux_weight_, increment_weight_, trend_weight_, start_weight_, previous_weight_;
  Vector step_count_;
  Vector& max_inversions_;
};

[[gnu::flatten]] static MultistepResult run_multistep_step(const BasinView& basin, const Step& step,
                                                           const MultistepStep& multistep,
                                                           RowSpan span) {
  const GroupRow row(basin, step, span);
  Vector max_inversions{};
  const double duration_s = multistep.end_weight * multistep.step_count * step.duration_s;
  const int64_t update_count =
      duration_s > 0 ? solve_columns</*kIsImplicit=*/true, MultistepRightSide>(
                           row, duration_s, multistep.scratch, multistep, max_inversions)
                     : solve_columns</*kIsImplicit=*/false, MultistepRightSide>(
                           row, 0, multistep.scratch, multistep, max_inversions);
  return {update_count, has_positive_lane(max_inversions - kMinInversionK)};
}

[[gnu::flatten]] static void compute_horizontal_rates(const BasinView& view,
                                                      HorizontalRates* rates) {
  const Basin& basin = view.parent;
  Step still{};
  still.duration_s = basin.step_duration_s;
  Step flowing = still;
  flowing.forcing.current_scale = 1;
  const auto sum_weights = [](const ColumnGroup& group, int level) {
    const NeighbourWeights weights = group.compute_weights(level);
    return (weights.west + weights.east) + (weights.south + weights.north);
  };
  const auto raise_maximum = [](double& maximum, Vector values) {
    if (has_positive_lane(values - maximum)) maximum = find_max_lane(values);
  };
  for (int y_index = 0; y_index < basin.grid.ny; ++y_index) {
    const GroupRow still_row(view, still, {y_index, 0, basin.grid.nx});
    const GroupRow flowing_row(view, flowing, still_row.span);
    for (int x_index = 0; x_index < basin.grid.nx; x_index += kLaneCount) {
      const ColumnGroup still_group(still_row, x_index);
      const ColumnGroup flowing_group(flowing_row, x_index);
      for (int level = 0; level < still_group.get_end_level(); ++level) {
        const Vector diffusion = sum_weights(still_group, level);
        const Vector total = sum_weights(flowing_group, level);
        raise_maximum(rates[level].diffusion, diffusion);
        raise_maximum(rates[level].advection, total - diffusion);
        raise_maximum(rates[level].total, total);
      }
    }
  }
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
