// Predicts finish times, work and storage of a set of runs that share a cluster.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/job.pb.h"

namespace parareal {

struct ForecastInput {
  pb::Job job;  // Its problem is complete.
  // The progress so far, as in pb::RunStatus; all 0 for a job that has not been submitted.
  int accepted_count = 0;
  double work_ratio = 0;
  double elapsed_s = 0;  // Since submission.
};

struct RunForecast {
  double remaining_s = 0;          // Until the run ends, given all other runs.
  double idle_remaining_s = 0;     // The same if it had the cluster to itself.
  double serial_s = 0;             // The serial fine solve on one slot.
  double work_ratio = 0;           // W of the whole run.
  int64_t result_size_bytes = 0;   // One copy of every slice's output.
  int64_t storage_size_bytes = 0;  // The peak: all saved copies, and a latency run's logs.
};

struct Forecast {
  std::vector<RunForecast> runs;  // In the order of the inputs.
  double makespan_s = 0;          // The largest remaining_s.
  double remaining_work_s = 0;    // In slot-seconds.
  double utilization = 0;         // remaining_work_s / (makespan_s * solve_slot_count)
  int64_t storage_size_bytes = 0;
};

// `inputs` are all unfinished runs, and `solve_slot_count` is the total of the live, active nodes;
// a count below 1 is treated as 1. Takes O(inputs.size()^2) time.
Forecast compute_forecast(std::span<const ForecastInput> inputs, int solve_slot_count);

}  // namespace parareal
