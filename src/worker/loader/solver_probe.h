// Describes a model's initial state.
#pragma once

#include <chrono>
#include <vector>

#include "common/digest.h"
#include "scheme/model/model_instance.h"

namespace parareal {

class SolverProbe {
 public:
  SolverProbe(ModelInstance& model, const pb::Problem& /*problem*/) : model_(model) {}

  // Writes the initial state to `state`. Returns the model's fingerprint with state_samples.
  Result<pb::ModelFingerprint> describe_initial_state(std::span<double> state);

 private:
  // Only the state_samples of `state`.
  Result<pb::ModelFingerprint> sample_state(std::span<const double> state);
  // The count of consecutive state values for which each of the state_samples stands.
  Result<std::vector<int64_t>> list_sample_extents();

  ModelInstance& model_;
};

}  // namespace parareal
