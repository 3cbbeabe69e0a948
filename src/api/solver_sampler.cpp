#include "api/solver_sampler.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "api/limits.h"
#include "common/digest.h"

namespace parareal::api {
namespace {

constexpr std::chrono::minutes kSharedSampleLifetime{10};

// Of a batch, this many jobs get a sample of their own.
constexpr size_t kMaxSeparateSampleCount = 64;

// Jobs with one key have the same solvers and state size. The steps of a slice share one hash of a
// bundle, so such jobs' slices also have lengths within a factor of 2.
std::string format_solver_key(const pb::Problem& problem) {
  const uint64_t step_count = problem.step_count() / std::max(problem.slice_count(), 1);
  return fmt::format("{} {} {} {} {} {}", problem.model().name(),
                     format_hex(problem.model().bundle().digest()), problem.state_size_bytes(),
                     problem.scheme().coarse_solver_index(), problem.slots_per_solve(),
                     problem.model().has_bundle() ? std::bit_width(step_count) : 0);
}

// Any parameter of a plug-in may change its cost, whereas the grid decides that of ocean-heat.
Digest compute_cost_key(const pb::Job& job) {
  const pb::Problem& problem = job.problem();
  std::string key = format_solver_key(problem);
  if (!problem.model().has_bundle()) return compute_digest(key);
  key += fmt::format(" {} {} ", job.ensemble().ensemble_id(),
                     problem.step_count() / problem.slice_count());
  for (const pb::ModelParameter& parameter : problem.model().parameters()) {
    if (!job.has_ensemble()) key += parameter.SerializeAsString();
  }
  return compute_digest(key);
}

}  // namespace

bool SampleSelection::add_job(const pb::Job& job) {
  const auto [entry, is_new] = sample_indexes.try_emplace(format_solver_key(job.problem()));
  const bool is_sampled = is_new || uses.size() < kMaxSeparateSampleCount;
  if (is_sampled) {
    entry->second = sampled_jobs.size();
    sampled_jobs.push_back(job);
  }
  uses.emplace_back(entry->second, job.step_cost_us());
  return is_sampled;
}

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
  enqueue_jobs({job}, [this, key](const Samples& samples) {
    SharedSample& shared = shared_samples_.at(key);
    if (samples[0]) shared.sample = *samples[0];
    for (const std::function<void()>& waiting : std::exchange(shared.callbacks, {})) waiting();
  });
}

std::optional<SolverSample> SolverSampler::find_shared_sample(const pb::Job& job) const {
  const auto entry = shared_samples_.find(compute_cost_key(job));
  if (entry == shared_samples_.end() || !entry->second.sample) return std::nullopt;
  return charge_sample(*entry->second.sample, job.step_cost_us());
}

void SolverSampler::sample_jobs(SampleSelection selection,
                                std::function<void(const Samples&)> callback) {
  enqueue_jobs(std::move(selection.sampled_jobs),
               [this, uses = std::move(selection.uses),
                callback = std::move(callback)](const Samples& samples) {
                 Samples results;
                 for (const auto& [index, step_cost_us] : uses) {
                   Result<SolverSample>& result = results.emplace_back(samples[index]);
                   if (result) *result = charge_sample(*result, step_cost_us);
                 }
                 callback(results);
               });
}

SolverSample SolverSampler::charge_sample(SolverSample sample, double step_cost_us) const {
  const double charge_s = 1e-6 * step_cost_us * backend_.get_cost_scale();
  sample.fine_step_s = std::max(sample.fine_step_s, charge_s);
  sample.coarse_work_s = std::max(sample.coarse_work_s, charge_s);
  return sample;
}

void SolverSampler::enqueue_jobs(std::vector<pb::Job> jobs,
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
