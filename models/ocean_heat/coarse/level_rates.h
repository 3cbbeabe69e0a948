// The maxima over the whole basin from which the multirate solver chooses its steps.
#pragma once

#include <vector>

#include "ocean_heat/kernels/kernels.h"

namespace parareal::ocean_heat {

// One entry per level. Every member of a gang computes the same values, without a reduction.
inline std::vector<HorizontalRates> compute_level_rates(const Basin& basin,
                                                        const Kernels& kernels) {
  std::vector<HorizontalRates> rates(basin.grid.nz);
  visit_whole_views(
      basin, [&](const BasinView& view) { kernels.compute_horizontal_rates(view, rates.data()); });
  return rates;
}

}  // namespace parareal::ocean_heat
