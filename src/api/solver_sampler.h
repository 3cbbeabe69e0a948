// A bounded queue in front of Backend::sample_solvers.
#pragma once

#include <deque>
#include <vector>

#include "api/backend.h"

namespace parareal::api {

// Takes one sample at a time, so that samples neither disturb each other nor block submissions.
class SolverSampler {
 public:
  using Samples = std::vector<Result<SolverSample>>;

  explicit SolverSampler(Backend& backend) : backend_(backend) {}

  // `jobs` is not empty, and their problems are complete. `callback` gets one result for each.
  void sample_jobs(std::vector<pb::Job> jobs, std::function<void(const Samples&)> callback);

 private:
  struct Batch {
    std::vector<pb::Job> jobs;
    std::function<void(const Samples&)> callback;
    Samples samples{};
  };

  void start_next_sample();

  Backend& backend_;
  std::deque<Batch> queue_;  // The first one is being sampled.
};

}  // namespace parareal::api
