// A bounded queue in front of Backend::sample_solvers.
#pragma once

#include <chrono>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "api/backend.h"

namespace parareal::api {

// The jobs of a plan that are sampled. In a long plan, the later jobs with the same solvers and
// state size share a sample.
struct SampleSelection {
  // The problem of `job` is complete. Returns whether the selection keeps a copy of it.
  bool add_job(const pb::Job& job);

  std::vector<pb::Job> sampled_jobs;
  std::map<std::string, size_t> sample_indexes;
  std::vector<std::pair<size_t, double>> uses;  // For each job, its sample's index and its cost.
};

// Takes one sample at a time, so that samples neither disturb each other nor block submissions.
// A sample is charged with its job's artificial cost, as a task on this node would be.
class SolverSampler {
 public:
  using Samples = std::vector<Result<SolverSample>>;

  explicit SolverSampler(Backend& backend) : backend_(backend) {}

  // `selection` is not empty. `callback` gets one result for each job that was added to it.
  void sample_jobs(SampleSelection selection, std::function<void(const Samples&)> callback);

  // Samples `job` unless one whose steps should cost the same has recently been sampled, such as
  // another member of its ensemble. Calls `callback` once find_shared_sample knows the outcome.
  void share_sample(const pb::Job& job, std::function<void()> callback);
  std::optional<SolverSample> find_shared_sample(const pb::Job& job) const;

 private:
  struct SharedSample {
    std::chrono::steady_clock::time_point requested_at = std::chrono::steady_clock::now();
    std::optional<SolverSample> sample;
    std::vector<std::function<void()>> callbacks;  // Empty once the sample has ended.
  };
  struct Batch {
    std::vector<pb::Job> jobs;
    std::function<void(const Samples&)> callback;
    Samples samples{};
  };

  SolverSample charge_sample(SolverSample sample, double step_cost_us) const;
  // Its samples have no artificial cost.
  void enqueue_jobs(std::vector<pb::Job> jobs, std::function<void(const Samples&)> callback);
  void start_next_sample();

  Backend& backend_;
  std::map<Digest, SharedSample> shared_samples_;
  std::deque<Batch> queue_;  // The first one is being sampled.
};

}  // namespace parareal::api
