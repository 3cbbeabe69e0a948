// Fine solves in child processes, because a process may hold only one instance of a model.
#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "cli/jobs/loaded_job.h"
#include "worker/loader/model_process.h"

namespace parareal::cli {

class SolverPool {
 public:
  // Call it while this process has one thread, and before it creates any model.
  static Result<std::unique_ptr<SolverPool>> start(const LoadedJob& job, int process_count);
  SolverPool(const SolverPool&) = delete;

  int get_process_count() const { return static_cast<int>(processes_.size()); }

  // Thread-safe; blocks while all processes are busy.
  Result<void> advance_fine(std::span<double> state, int64_t first_step_index, int64_t step_count);

 private:
  SolverPool() = default;

  std::vector<std::unique_ptr<ModelProcess>> processes_;
  std::mutex mutex_;
  std::condition_variable socket_returned_;
  std::vector<int> idle_sockets_;
};

}  // namespace parareal::cli
