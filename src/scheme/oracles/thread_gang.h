// A gang whose members are threads, for tests of models without global state.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "scheme/model/task_execution.h"
#include "scheme/tiling/tile_gang.h"

namespace parareal {

struct ThreadGangCounters {
  double reported_work = 0;
  int64_t sent_message_count = 0;
  int64_t sent_size_bytes = 0;
  // When the member would end if its work and its messages took the times of the hints.
  double modeled_time_s = 0;
};

// Calls `run_member` on one thread per tile. Returns each member's counters, or the first error,
// which also ends the others' waits. A deadlock and a message that is never received are errors.
Result<std::vector<ThreadGangCounters>> run_thread_gang(
    const std::vector<PararealTile>& tiles,
    const std::function<Result<void>(TileGang&)>& run_member, const GangHints& hints = {});

struct ThreadGangOutput {
  TaskOutput output;  // Must equal that of execute_task.
  std::vector<ThreadGangCounters> members;
};

// Advances a member's `tile_state` in place, and returns the whole solve's work.
using TileSolver = std::function<Result<double>(TileGang& gang, std::span<double> tile_state)>;

// Scatters `state`, calls `solve_tile` on one thread per tile, and gathers the output.
Result<ThreadGangOutput> solve_tiles_on_threads(const PararealTiling& tiling,
                                                std::span<const double> state,
                                                const std::vector<PararealTile>& tiles,
                                                const TileSolver& solve_tile,
                                                const GangHints& hints);

// Solves `task` from `state`, with one new instance of `model` per tile. `problem` is complete, and
// `model_inputs` is as for ModelInstance::create.
Result<ThreadGangOutput> execute_task_on_threads(
    const PararealModel& model, const pb::Problem& problem, const InputValues& model_inputs,
    const pb::Task& task, std::span<const double> state, const std::vector<PararealTile>& tiles,
    const GangHints& hints = {});

}  // namespace parareal
