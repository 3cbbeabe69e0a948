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
// which also ends the others' waits. A message that is never received is an error.
Result<std::vector<ThreadGangCounters>> run_thread_gang(
    const std::vector<PararealTile>& tiles,
    const std::function<Result<void>(TileGang&)>& run_member, const GangHints& hints = {});

struct ThreadGangOutput {
  TaskOutput output;  // Must equal that of execute_task.
  std::vector<ThreadGangCounters> members;
};

// Solves `task` from `state`, with one new instance of `model` per tile. `problem` is complete, and
// `model_inputs` is as for ModelInstance::create.
Result<ThreadGangOutput> execute_task_on_threads(
    const PararealModel& model, const pb::Problem& problem,
    std::span<const std::span<const double>> model_inputs, const pb::Task& task,
    std::span<const double> state, const std::vector<PararealTile>& tiles,
    const GangHints& hints = {});

}  // namespace parareal
