// Predicts a run's latency by replaying its task graph in virtual time, on an idle cluster with one
// single-core node per slice.
#pragma once

#include <vector>

#include "scheme/oracles/in_process_executor.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Costs "per state" apply to a blob of the full state's size, and in proportion to smaller ones.
struct ClusterTiming {
  double step_s = 1;
  double task_overhead_s = 0;
  double read_s_per_state = 0;   // Verifying a task's input.
  double write_s_per_state = 0;  // Hashing and storing a task's output.
  double message_delay_s = 0;
  double transfer_s_per_state = 0;  // A link carries one blob at a time, and none twice.
  // Of a sweep's tasks, which a gang splits.
  double fine_sweep_speedup = 1;
  double coarse_sweep_speedup = 1;
};

// What the cost model assumes of a cluster that has measured no transfer. No task is split.
ClusterTiming make_cluster_timing(int64_t state_size_bytes, double step_s);

struct TaskInterval {
  pb::Task task;
  double request_time_s;
  double finish_time_s;
};

struct Replay {
  std::vector<double> acceptance_times_s;  // By slice.
  std::vector<TaskInterval> tasks;         // In order of completion.
  int max_link_message_count = 0;
  double mean_link_state_count = 0;  // The bytes on a link, in full states.
};

// `run` is the in-process run of `problem`, without a failure. Chain tasks preempt the others, and
// a task waits only for its own inputs.
Replay replay_on_idle_cluster(const pb::Problem& problem, const InProcessRun& run,
                              const ClusterTiming& timing = {});

}  // namespace parareal
