// Identifies a fine solver by its output, which also depends on files that no search finds.
#pragma once

#include <chrono>
#include <vector>

#include "common/digest.h"
#include "scheme/model/model_instance.h"

namespace parareal {

// Solves a job's first steps. `model` and `problem` must outlive it.
class SolverProbe {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  // A solve that begins or ends after `deadline` fails.
  SolverProbe(ModelInstance& model, const pb::Problem& problem,
              TimePoint deadline = TimePoint::max())
      : model_(model), problem_(problem), deadline_(deadline) {}

  // The probe_digest, initial_state_digest and state_samples. Fails unless two solves agree.
  Result<pb::ModelFingerprint> probe_initial_state();
  // Writes the initial state to `state`. Returns the result of trace_used_files with state_samples.
  Result<pb::ModelFingerprint> describe_initial_state(std::span<double> state);
  // Only the sample_probe_digest. A solver may reject the state that the samples describe.
  Result<pb::ModelFingerprint> probe_state_samples();
  // Fails with kConflict if the solver gives other bits.
  Result<void> check_solver(const pb::ModelFingerprint& expected);
  // Whether the probed steps have read a file or run a program. Else they depend on memory alone.
  bool has_used_files() const { return has_used_files_; }

 private:
  using State = std::vector<double>;

  Result<State> make_initial_state();
  Result<Digest> solve_first_steps(State state);
  // Only the state_samples of `state`.
  Result<pb::ModelFingerprint> sample_state(std::span<const double> state);
  // The count of consecutive state values for which each of the state_samples stands.
  Result<std::vector<int64_t>> list_sample_extents();
  Result<Digest> solve_from_samples(const pb::ModelFingerprint& fingerprint);

  ModelInstance& model_;
  const pb::Problem& problem_;
  const TimePoint deadline_;
  bool has_used_files_ = false;
  bool uses_samples_ = false;
};

// Fails with kConflict if `result`, of the task for the initial state, is not the validated one.
Result<void> check_initial_state(const pb::TaskResult& result,
                                 const pb::ModelFingerprint& expected);

}  // namespace parareal
