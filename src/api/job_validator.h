// A bounded queue in front of Backend::complete_problem.
#pragma once

#include <deque>
#include <string_view>
#include <vector>

#include "api/backend.h"

namespace parareal::api {

// Begins the error for a job that needs more slots than any node has.
inline constexpr std::string_view kSlotsErrorPrefix = "slots_per_solve=";

// Each validation creates a model in a worker process, so only a few run at once.
class JobValidator {
 public:
  using ProblemObserver = std::function<void(const CompletedProblem&)>;

  explicit JobValidator(Backend& backend) : backend_(backend) {}

  // Completes the problem of each of `jobs`, which is not empty. With several jobs, an error names
  // the index of its job. Fails at once with kUnavailable if the queue is full. `observe_problem`,
  // if set, gets each job's result before `callback` runs. With `checks_slots`, a job is refused if
  // its slots_per_solve exceeds every node's.
  void complete_jobs(std::vector<pb::Job> jobs, Callback<std::vector<pb::Job>> callback,
                     ProblemObserver observe_problem = {}, bool checks_slots = true);

  size_t get_batch_count() const { return queue_.size() + running_count_; }

 private:
  struct Batch {
    std::vector<pb::Job> jobs;
    Callback<std::vector<pb::Job>> callback;
    ProblemObserver observe_problem;
    bool checks_slots;
    size_t completed_count = 0;
  };

  void start_validations();
  // Queues the batch again once its current job has a step count.
  void resolve_duration(const std::shared_ptr<Batch>& batch);
  void handle_result(const std::shared_ptr<Batch>& batch, Result<CompletedProblem> problem);

  Backend& backend_;
  std::deque<std::shared_ptr<Batch>> queue_;
  size_t running_count_ = 0;
};

// Passes `error` to `callback`, as kUnavailable if another node may accept `model`.
void attribute_model_error(Backend& backend, const pb::ModelSpecification& model,
                           const Error& error, const std::function<void(Error)>& callback);

// Whether the validation worker died of a signal that usually comes from outside the job.
bool is_worker_killed(const Error& error);

// Prefixes the message with the job's index if there are several jobs.
Error add_job_index(const Error& error, size_t job_index, size_t job_count);

}  // namespace parareal::api
