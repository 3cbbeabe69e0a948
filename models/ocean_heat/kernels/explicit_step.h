// The fine solver's kernel and its monotonicity condition.
#pragma once

#include "ocean_heat/kernels/column_group.h"

namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET {

// T' = T + (horizontal + duration / thickness * (lower flux - upper flux) + surface).
[[gnu::flatten]] static int64_t run_explicit_step(const BasinView& basin, const Step& step,
                                                  RowSpan span) {
  const double duration_s = step.duration_s;
  Vector update_counts{};
  visit_row_groups(basin, step, span, [&](const ColumnGroup& group) {
    update_counts += group.get_level_counts();
    Vector centre = group.load_input(0);
    Vector upper_flux{};
    const auto update_level = [&]<LevelKind kKind>(int level, const auto& add_source) {
      const Vector below = group.load_input(level + 1);
      const Vector lower_flux = group.compute_vertical_flux<kKind>(level, below - centre);
      const double flux_weight = duration_s * group.get_level_coefficients(level).inverse_thickness;
      const Vector increment = group.compute_horizontal_increment<kKind>(level, centre) +
                               flux_weight * (lower_flux - upper_flux);
      group.store_output<kKind>(level, centre + add_source(increment));
      upper_flux = lower_flux;
      centre = below;
    };
    const Vector surface_increment = group.compute_surface_increment(centre);
    update_level.operator()<LevelKind::kAny>(
        0, [&](Vector increment) { return increment + surface_increment; });
    group.visit_levels_downward(1, [&]<LevelKind kKind>(int level) {
      update_level.template operator()<kKind>(level, [](Vector increment) { return increment; });
    });
  });
  return static_cast<int64_t>(sum_lanes(update_counts));
}

[[gnu::flatten]] static ExchangeRates compute_exchange_rates(const BasinView& basin) {
  Step step{};
  step.duration_s = 1;
  step.forcing.current_scale = 1;
  Vector max_horizontal{}, max_linear{}, max_total{};
  visit_groups(basin, step, [&](const ColumnGroup& group) {
    Vector restoring = group.mask_dry(0, broadcast_value(basin.stencil.restoring_rate));
    Vector upper_linear{}, upper_total{};
    for (int level = 0; level < group.get_end_level(); ++level) {
      const NeighbourWeights weights = group.compute_weights(level);
      const Vector horizontal =
          (weights.west + weights.east) + (weights.south + weights.north) + restoring;
      // Fluxes per kelvin, for stable and for unstable stratification.
      const Vector lower_linear = -group.compute_vertical_flux(level, broadcast_value(-1));
      const Vector lower_total = group.compute_vertical_flux(level, broadcast_value(1));
      const double inverse_thickness = group.get_level_coefficients(level).inverse_thickness;
      max_horizontal = select_max(max_horizontal, horizontal);
      max_linear =
          select_max(max_linear, horizontal + inverse_thickness * (upper_linear + lower_linear));
      max_total =
          select_max(max_total, horizontal + inverse_thickness * (upper_total + lower_total));
      restoring = Vector{};
      upper_linear = lower_linear;
      upper_total = lower_total;
    }
  });
  return {find_max_lane(max_horizontal), find_max_lane(max_linear), find_max_lane(max_total)};
}

}  // namespace parareal::ocean_heat::OCEAN_HEAT_INSTRUCTION_SET
