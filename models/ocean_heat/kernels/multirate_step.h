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

// The explicit terms of a MultistepStep, for the levels of one group in descending order.
class MultistepRightSide {
 public:
  MultistepRightSide(const BasinView& basin, const MultistepStep& multistep,
                     const ColumnGroup& group)
      : multistep_(multistep),
        group_(group),
        duration_s_(basin.parent.step_duration_s),
        restoring_weight_(duration_s_ * basin.stencil.restoring_rate),
        last_level_(basin.stencil.layout.level_count - 1),
        surface_index_(basin.stencil.layout.get_surface_index(group.get_column_index())) {}

  template <LevelKind kKind, LevelPosition kPosition>
  Vector compute_value(int level, Vector centre, Vector lower_flux) {
    const int64_t cell_index = surface_index_ + int64_t{level} * kBlockWidth;
    Vector increment = group_.compute_horizontal_increment<kKind>(level, centre);
    if (is_surface<kPosition>(level)) increment -= restoring_weight_ * centre;
    if (kPosition == LevelPosition::kAny ? level == last_level_ : kPosition == LevelPosition::kLast)
      increment += compute_bottom_increment<kKind>(centre);
    const Vector divergence = duration_s_ * group_.get_level_coefficients(level).inverse_thickness *
                              (lower_flux - upper_flux_);
    upper_flux_ = lower_flux;
    Vector sum =
        ((1 + multistep_.trend_weight) * increment + multistep_.start_weight * divergence) +
        (multistep_.previous_weight * load_vector(multistep_.divergences + cell_index) -
         multistep_.trend_weight * load_vector(multistep_.old_increments + cell_index));
    group_.store_lanes<kKind>(multistep_.increments + cell_index, increment);
    group_.store_lanes<kKind>(multistep_.divergences + cell_index, divergence);
    if (is_surface<kPosition>(level)) sum += group_.compute_surface_increment(Vector{});
    return centre + multistep_.step_count * sum;
  }

  Vector get_difference_below() const {
    return group_.get_lanes().select_lanes(difference_below_, Vector{});
  }

 private:
  template <LevelKind kKind>
  Vector compute_bottom_increment(Vector centre) {
    difference_below_ =
        compute_adjacent_difference(multistep_.below, group_.get_column_index(), centre);
    double* sums = multistep_.last_level_sums + group_.get_column_index();
    group_.store_lanes<kKind>(sums, load_vector(sums) + multistep_.sum_weight * centre);
    return multistep_.below.weight * difference_below_;
  }

  const MultistepStep& multistep_;
  const ColumnGroup& group_;
  double duration_s_;
  double restoring_weight_;
  int last_level_;
  int64_t surface_index_;
  Vector upper_flux_{};
  Vector difference_below_{};
};

[[gnu::flatten]] static MultistepResult run_multistep_step(const BasinView& basin, const Step& step,
                                                           const MultistepStep& arguments,
                                                           RowSpan span,
                                                           const void* prefetch_address) {
  const MultistepStep multistep = arguments;  // No store can alias the copy.
  const double implicit_duration_s = multistep.end_weight * multistep.step_count * step.duration_s;
  Vector max_inversions{};
  int64_t update_count = 0;
  auto prefetch_vector = [address = static_cast<const char*>(prefetch_address)]() mutable {
    prefetch_line(std::exchange(address, address + sizeof(Vector)));
  };
  if (implicit_duration_s > 0) {
    update_count = solve_row_groups(
        basin, step, span, implicit_duration_s, multistep.scratch,
        [&](const ColumnGroup& group, VerticalSolver& solver) {
          MultistepRightSide right_side(basin, multistep, group);
          solver.start_solve([&]<LevelKind kKind, LevelPosition kPosition>(int level, Vector centre,
                                                                           Vector lower_flux) {
            prefetch_vector();
            return right_side.compute_value<kKind, kPosition>(level, centre, lower_flux);
          });
          max_inversions = select_max(right_side.get_difference_below(), max_inversions);
        });
  } else {
    Vector update_counts{};  // Integers, so the order of summation does not matter.
    visit_row_groups(basin, step, span, [&](const ColumnGroup& group) {
      MultistepRightSide right_side(basin, multistep, group);
      visit_column_levels(
          basin.stencil, group, [&]<LevelKind kKind, LevelPosition kPosition>(int level) {
            prefetch_vector();
            const Vector centre = group.load_input(level);
            const Vector lower_flux =
                group.compute_vertical_flux<kKind>(level, group.load_input(level + 1) - centre);
            group.store_output<kKind>(
                level, right_side.compute_value<kKind, kPosition>(level, centre, lower_flux));
          });
      update_counts += group.get_level_counts();
      max_inversions = select_max(right_side.get_difference_below(), max_inversions);
    });
    update_count = static_cast<int64_t>(sum_lanes(update_counts));
  }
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
