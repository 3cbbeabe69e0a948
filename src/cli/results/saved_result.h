// A run's saved slices, and what a client needs to read and to recompute them.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cli/client/remote_run.h"
#include "cli/jobs/loaded_job.h"
#include "cli/results/solver_pool.h"
#include "cli/support/command_line.h"

namespace parareal::cli {

struct ReadOptions {
  bool allows_partial = false;
  std::optional<int> parallelism;
  std::string problem_sha256;  // From the submission, if this client made it.
  // See job/slice_selector.h. The result ends with this slice, and its run need not be complete.
  std::optional<int> slice_selector{};
  bool allows_unverified = false;       // See has_unverifiable_model.
  bool reads_only_kept_states = false;  // Those that keep_every_slices never releases.

  // Adds --partial, --parallel and --model.
  void add_options(Command& command);
};

class SavedResult {
 public:
  // Unless options.allows_partial is set, fails with kConflict if the run is still active, and
  // with kModelFailure if it failed or was cancelled. Applies the checks of run_checks.h.
  static Result<SavedResult> open(const RemoteRun& run, const ReadOptions& options);

  // Drops the slices after the first `slice_count`.
  void truncate_slices(int slice_count) { slices_.resize(slice_count); }
  // Applies check_inheritable_bound to the slices.
  Result<void> check_inheritable_bounds() const;
  // Fails if get_disproving_failure disproves the bound of one of the slices.
  Result<void> check_bounds_hold() const;
  // See RunStatus.disproving_failure_code.
  std::string get_disproving_failure() const { return status_.value("bounds_disproved_by", ""); }

  // Without it, a model downloads each later part of a split input when it reads it.
  Result<void> download_all_inputs();
  // Creates the pool of get_solvers.
  Result<void> start_solvers(int solver_count);
  // Advances `state` from `step_index` to the slice's end, and fails unless that gives its output.
  // Thread-safe.
  Result<void> regenerate_output(int slice_index, int64_t step_index,
                                 std::vector<double>& state) const;
  void stop_solvers() { solvers_.reset(); }
  // Runs no code of a plug-in if the run has stored its description.
  Result<ModelDescription> load_model_description();
  Result<void> load_model();
  // Also frees the job's inputs, which only a model needs.
  void unload_model();

  const RemoteRun& get_run() const { return run_; }
  const LoadedJob& get_job() const { return job_; }
  const std::vector<SavedSlice>& get_slices() const { return slices_; }
  bool is_partial() const { return status_.at("state") != "complete"; }
  // A run that a complete one continues has all the slices that their chain needs.
  bool needs_partial_label() const { return is_partial() && !has_complete_continuation_; }
  void set_continuation(const SavedResult& continuation) {
    has_complete_continuation_ = !continuation.needs_partial_label();
  }
  // False for a state that the cluster has released, or will without waiting for anything else.
  bool has_output(int slice_index) const;
  bool has_start_state(int slice_index) const;
  // The last slice up to `slice_index` that has its start state.
  int find_regeneration_start(int slice_index) const;
  // How many slices to process at once: states of any size then fit in a bounded memory.
  int get_thread_count(bool is_solving) const;

  // Null unless the model is loaded.
  ModelInstance* get_model() const { return model_.get(); }
  bool has_solvers() const { return solvers_ != nullptr; }
  SolverPool& get_solvers() const { return *solvers_; }

  // Thread-safe.
  Result<std::vector<double>> download_output(int slice_index) const;
  Result<std::vector<double>> download_start_state(int slice_index) const;
  // Empty for a slice without diagnostics.
  Result<std::vector<double>> download_diagnostics(int slice_index) const;

 private:
  SavedResult(RemoteRun run, ReadOptions options)
      : run_(std::move(run)), options_(std::move(options)) {}

  // Positive exactly if a slice's total bound is.
  double get_max_error_bound() const;
  int get_thinned_slice_count() const;
  Result<void> download_inputs();

  RemoteRun run_;
  ReadOptions options_;
  nlohmann::json status_;
  LoadedJob job_;
  std::vector<SavedSlice> slices_;
  bool has_complete_continuation_ = false;
  std::unique_ptr<SolverPool> solvers_;
  std::unique_ptr<ModelInstance> model_;
};

}  // namespace parareal::cli
