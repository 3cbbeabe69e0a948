// The gauges and counters of one node.
#pragma once

#include <cstdint>

namespace parareal {

// Counters run from the start of the process.
struct NodeStatistics {
  int64_t live_member_count = 0;
  int64_t member_count = 0;
  int64_t known_run_count = 0;  // In the catalog.
  int64_t active_slice_count = 0;
  int64_t loaded_record_count = 0;
  int64_t held_record_count = 0;
  int64_t active_record_count = 0;  // The held records that get ticks.
  int64_t running_task_count = 0;
  int64_t queued_task_count = 0;
  int64_t stolen_task_total = 0;
  int64_t hedged_task_total = 0;
  int64_t preemption_total = 0;
  int64_t gang_attempt_total = 0;
  int64_t gang_failure_total = 0;
  int64_t takeover_total = 0;
  int64_t repaired_copy_total = 0;
  int64_t input_cache_size_bytes = 0;
  int64_t input_fetched_bytes_total = 0;
  int64_t input_wait_total = 0;  // The parts that were missing when a worker read them.
};

}  // namespace parareal
