// A process together with the programs that it has started, as /proc lists them. A process group
// does not hold them all: mpirun gives each rank its own.
#pragma once

#include <sys/types.h>

#include <cstdint>

namespace parareal {

// Signals the process group that `leader_id` leads, and all descendants of that process.
void signal_process_tree(pid_t leader_id, int signal_number);

// Whether a signal has stopped the process of a model that `worker_id` has started. The model's own
// children do not count.
bool is_model_stopped(pid_t worker_id);

// Gives every thread of the descendants the CPU affinity of `process_id`, because each launcher
// binds from the host's first core on. A binding that uses all cores of that affinity is kept.
void unbind_descendants(pid_t process_id);

// Sums over this process and its descendants.
struct ProcessTreeUsage {
  double cpu_time_s = 0;        // Includes the programs that have ended and were waited for.
  double run_queue_time_s = 0;  // For which their main threads have waited for a core.
  int64_t resident_size_bytes = 0;
};
ProcessTreeUsage measure_process_tree();

}  // namespace parareal
