// Computes a slice's diagnostics during its fine solve. Each value is summed by itself in step
// order, so the bits do not depend on any split into tiles.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "scheme/output/region.h"
#include "scheme/output/step_observer.h"

namespace parareal {

// As ModelInstance::advance_observed.
using StepFunction =
    std::function<Result<void>(std::span<double> state, int64_t first_step_index,
                               int64_t step_count, const StepObserver& observe_state)>;

// Advances `state` over the slice and returns its packed diagnostics. A slice without any takes
// one call of `advance_state`.
Result<std::vector<double>> advance_and_sample(const pb::Problem& problem, int slice_index,
                                               std::span<double> state,
                                               const StepFunction& advance_state);

// The same for one tile, without packing. Each record holds only the tile's part of the region.
Result<std::vector<double>> advance_and_sample_tile(const pb::Problem& problem, int slice_index,
                                                    const PararealTiling& tiling,
                                                    const PararealTile& tile,
                                                    std::span<double> tile_state,
                                                    const StepFunction& advance_state);

// Merges a tile's result into `diagnostics`, which start as count_unpacked_values zeros.
Result<void> insert_tile_diagnostics(const pb::Problem& problem, const PararealTiling& tiling,
                                     const PararealTile& tile,
                                     std::span<const double> tile_diagnostics,
                                     std::span<double> diagnostics);

}  // namespace parareal
