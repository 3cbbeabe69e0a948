#include "cli/results/solver_pool.h"

#include "cli/jobs/job_model.h"

namespace parareal::cli {

Result<void> SolverPool::advance_fine(std::span<double> state, int64_t first_step_index,
                                      int64_t step_count, const StepObserver& observe_state) {
  if (step_count == 0) return {};
  Result<std::unique_ptr<ModelInstance>> model = acquire_model();
  RETURN_IF_ERROR(model);
  RETURN_IF_ERROR((*model)->advance_observed(/*gang=*/nullptr, state, first_step_index, step_count,
                                             observe_state));
  RETURN_IF_ERROR((*model)->check_calls());
  const std::lock_guard lock(mutex_);
  idle_models_.push_back(*std::move(model));
  return {};
}

Result<void> SolverPool::check_files() {
  const std::lock_guard lock(mutex_);
  return idle_models_.empty() ? Result<void>() : idle_models_.back()->check_results();
}

Result<std::unique_ptr<ModelInstance>> SolverPool::acquire_model() {
  if (const std::lock_guard lock(mutex_); !idle_models_.empty()) {
    std::unique_ptr<ModelInstance> model = std::move(idle_models_.back());
    idle_models_.pop_back();
    return model;
  }
  LoadedJob job = job_;
  if (!job.get_problem().cpu_class().empty()) RETURN_IF_ERROR(assign_local_cpu_class(job));
  return create_model(job);
}

}  // namespace parareal::cli
