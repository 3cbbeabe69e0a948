// Predicts finish times, work and storage of a set of runs that share a cluster.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/job.pb.h"
#include "protocol/slots/cost_snapshot.h"

namespace parareal {

inline constexpr int kLastQueuePosition = std::numeric_limits<int>::max();

struct ForecastInput {
  pb::Job job;  // Its problem is complete.
  // As in pb::RunStatus; empty and 0 for a job that has not been submitted.
  std::string run_id{};
  int accepted_count = 0;
  double work_ratio = 0;
  // At the slots' mean speed. It counts until the run has timed a solve.
  std::optional<SolverSample> sample{};
  int recomputing_slice_count = 0;  // As in pb::RunStatus.
  double copy_count = 1;            // It stands for so many equal runs. Positive.
  int queue_position = 0;    // 0 once it has started. Equal positions are in the inputs' order.
  double blocked_share = 0;  // Of the copies, as RunStatus.is_blocked. Only the demand omits them.
  // For admission: the version of the run's control from which it has the job's precedence.
  uint64_t control_version = 0;
};

struct RunForecast {
  // False without a sample and a timed solve. The times are then those of an average run.
  bool is_measured = false;
  double remaining_s = 0;          // Until the run ends, given all other runs.
  double serial_s = 0;             // The serial fine solve on one slot of mean speed.
  double work_ratio = 0;           // W of the whole run.
  int64_t result_size_bytes = 0;   // One copy of every slice's output.
  int64_t storage_size_bytes = 0;  // What admission reserves.
  double storage_transfer_s = 0;   // For which its unsaved slices occupy all storage nodes' links.
};

// `inputs` are all unfinished runs, and the result has their order. A continuation of one of them
// starts when that one ends, and has its step time unless sampled. `solve_slot_count` is the total
// of the live, active nodes; a count below 1 is treated as 1. Unless `storage_node_count` is 0, no
// run ends before so many nodes can have received its saved states.
// Beyond a few hundred inputs, similar ones share a finish time.
std::vector<RunForecast> compute_forecast(std::span<const ForecastInput> inputs,
                                          int solve_slot_count, const CostSnapshot& costs,
                                          int storage_node_count = 0);

// The largest remaining_s.
double get_makespan_s(std::span<const RunForecast> runs);

}  // namespace parareal
