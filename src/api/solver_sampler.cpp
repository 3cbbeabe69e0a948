#include "api/solver_sampler.h"

#include "api/limits.h"

namespace parareal::api {

void SolverSampler::sample_jobs(std::vector<pb::Job> jobs,
                                std::function<void(const Samples&)> callback) {
  if (queue_.size() >= kMaxQueuedValidationCount) {
    return callback(Samples(
        jobs.size(),
        make_error(ErrorCode::kUnavailable, "this node has reached its limit of {} queued samples",
                   kMaxQueuedValidationCount)));
  }
  queue_.push_back({std::move(jobs), std::move(callback)});
  if (queue_.size() == 1) start_next_sample();
}

void SolverSampler::start_next_sample() {
  const pb::Job job = queue_.front().jobs[queue_.front().samples.size()];
  backend_.sample_solvers(job, [this](Result<SolverSample> sample) {
    Batch batch = std::move(queue_.front());
    queue_.pop_front();
    batch.samples.push_back(std::move(sample));
    if (batch.samples.size() < batch.jobs.size()) {
      queue_.push_back(std::move(batch));  // At the back, so that a long plan delays no status.
      return start_next_sample();
    }
    if (!queue_.empty()) start_next_sample();
    batch.callback(batch.samples);
  });
}

}  // namespace parareal::api
