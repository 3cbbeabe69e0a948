#include "api/solver_sampler.h"

#include <utility>

#include "api/limits.h"
#include "common/digest.h"

namespace parareal::api {
namespace {

constexpr std::chrono::minutes kSharedSampleLifetime{10};

// Any parameter of a plug-in may change its cost, whereas the grid decides that of ocean-heat.
Digest compute_cost_key(const pb::Job& job) {
  const pb::Problem& problem = job.problem();
  std::string key = fmt::format("{} {} {} {} {} {}", problem.model().name(),
                                format_hex(problem.model().bundle().digest()),
                                problem.state_size_bytes(), problem.scheme().coarse_solver_index(),
                                job.step_cost_us(), job.ensemble().ensemble_id());
  if (!problem.model().has_bundle()) return compute_digest(key);
  key += fmt::format(" {} {} ", problem.slots_per_solve(),
                     problem.step_count() / problem.slice_count());
  for (const pb::ModelParameter& parameter : problem.model().parameters()) {
    if (!job.has_ensemble()) key += parameter.SerializeAsString();
  }
  return compute_digest(key);
}

}  // namespace

void SolverSampler::share_sample(const pb::Job& job, std::function<void()> callback) {
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(shared_samples_, [&](const auto& entry) {
    const SharedSample& shared = entry.second;
    return shared.callbacks.empty() &&
           (!shared.sample || now - shared.requested_at > kSharedSampleLifetime);
  });
  const Digest key = compute_cost_key(job);
  const auto [entry, is_new] = shared_samples_.try_emplace(key);
  if (entry->second.sample) return callback();
  entry->second.callbacks.push_back(std::move(callback));
  if (!is_new) return;
  sample_jobs({job}, [this, key](const Samples& samples) {
    SharedSample& shared = shared_samples_.at(key);
    if (samples[0]) shared.sample = *samples[0];
    for (const std::function<void()>& waiting : std::exchange(shared.callbacks, {})) waiting();
  });
}

std::optional<SolverSample> SolverSampler::find_shared_sample(const pb::Job& job) const {
  const auto entry = shared_samples_.find(compute_cost_key(job));
  return entry == shared_samples_.end() ? std::nullopt : entry->second.sample;
}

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
