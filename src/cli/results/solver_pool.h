// Concurrent fine solves, each on an instance of the model of its own.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

class SolverPool {
 public:
  // `job` is complete. `solver_count` is the number of threads that should use the pool.
  SolverPool(LoadedJob job, int solver_count) : job_(std::move(job)), solver_count_(solver_count) {}

  int get_solver_count() const { return solver_count_; }

  // Thread-safe. Creates an instance if none is idle, so an unused pool needs no memory.
  Result<void> advance_fine(std::span<double> state, int64_t first_step_index, int64_t step_count,
                            const StepObserver& observe_state = nullptr);
  // States of advance_fine count only after this, unless they have a certified digest. Thread-safe.
  Result<void> check_files();

 private:
  Result<std::unique_ptr<ModelInstance>> acquire_model();

  const LoadedJob job_;
  const int solver_count_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<ModelInstance>> idle_models_;
};

}  // namespace parareal::cli
