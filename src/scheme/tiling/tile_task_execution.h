// Computes one member's part of a Task.
#pragma once

#include <span>
#include <vector>

#include "scheme/model/model_instance.h"
#include "scheme/tiling/tile_gang.h"

namespace parareal {

// Collective. Advances `tile_state` in place by a task for which can_split_task holds. The tiles
// then form the output of execute_task, and each member returns its work. Where execute_task gives
// a failed value, at least one member fails, possibly without a message to those that wait for it.
// A fine solve stores the result of advance_and_sample_tile in `diagnostics` unless that is null.
//
// Returns the channel's error if there was one. After any error, `tile_state` is undefined and
// `gang` is unusable.
Result<double> execute_tile_task(ModelInstance& model, const pb::Problem& problem,
                                 const pb::Task& task, TileGang& gang, std::span<double> tile_state,
                                 std::vector<double>* diagnostics = nullptr);

}  // namespace parareal
