// Seeded noise in the initial state of a job (docs/ensembles.md).
#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "cli/jobs/loaded_job.h"
#include "scheme/model/state_perturbation.h"

namespace parareal::cli {

// Thread-safe. Serves one ensemble, whose members share their amplitudes and unperturbed states.
class StatePerturber {
 public:
  // Adds independent noise, uniform in [-amplitude, amplitude), to each defined value of the
  // initial state, and makes the sum the input `initial_state`. Fails if the sum is outside the
  // range of the model's error bounds. Calls describe_model. A
  // resubmission with a stored request ID needs the same noise in every release.
  Result<void> perturb_initial_state(const Perturbation& perturbation, LoadedJob& job);

  // For a job that awaits its predecessor: leaves the noise to the node that starts it.
  static Result<void> defer_perturbation(const Perturbation& perturbation, bool checks_variables,
                                         LoadedJob& job);

 private:
  struct UnperturbedState {
    std::shared_ptr<const std::vector<double>> values;
    std::shared_ptr<const std::vector<double>> amplitudes;
    pb::Problem problem;  // Complete.
  };

  Result<UnperturbedState> load_unperturbed_state(const Perturbation& perturbation, LoadedJob job);
  std::shared_ptr<const std::vector<double>> share_array(std::vector<double> values);

  std::mutex mutex_;
  decltype(LoadedJob::arrays) arrays_;
  std::map<Digest, UnperturbedState> states_;  // By the digest of the variant's problem.
};

}  // namespace parareal::cli
