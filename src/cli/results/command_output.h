// Writes the slices of a command model to the destinations of an OutputOptions.
#pragma once

#include <mutex>

#include "cli/jobs/command_state.h"
#include "cli/results/result_output.h"
#include "cli/results/slice_directories.h"

namespace parareal::cli {

// A slice that is saved or that this host will solve.
struct CommandSlice {
  const pb::Job* job;
  int slice_index;
  bool has_state = true;  // False if thinning has released it.
  std::string disproving_failure_code{};
};

// What the options select of one CommandSlice.
struct SelectedSlice {
  int source_index;  // Among the slices of all runs.
  // The slice's last step, or an earlier one of --step, which needs a launch of its own.
  int64_t end_step_index;
  bool needs_state;
  bool needs_outputs;
};

// Nothing appears at the destinations before `finish`.
class CommandOutput {
 public:
  // The part of `create` that needs no slices.
  static Result<void> check_options(const OutputOptions& options);
  // `slices` are in time order, and their jobs outlive the result.
  static Result<std::unique_ptr<CommandOutput>> create(const OutputOptions& options,
                                                       std::vector<CommandSlice> slices);

  const std::vector<SelectedSlice>& get_selection() const { return selection_; }
  // Call it once for each element of get_selection(). Ignores an archive that is not needed, and
  // `outputs` is null if there are none. Thread-safe.
  Result<void> write_slice(const SelectedSlice& slice, const pb::Certificate& certificate,
                           const BlobFile* state, const BlobFile* outputs);
  // `partial_label` is empty for a complete result. Returns a summary like ResultOutput::finish.
  Result<nlohmann::json> finish(const nlohmann::json& run_description,
                                const std::string& partial_label);
  // As ResultOutput::keep_partial_result. Does nothing after an interrupt.
  Result<void> keep_partial_result(const nlohmann::json& run_description, const std::string& cause);

 private:
  CommandOutput(OutputOptions options, std::vector<CommandSlice> slices)
      : options_(std::move(options)), slices_(std::move(slices)) {}

  Result<void> select_slices();
  Result<void> open_destinations();
  std::string get_directory_name(const SelectedSlice& slice) const;

  const OutputOptions options_;
  const std::vector<CommandSlice> slices_;
  std::vector<SelectedSlice> selection_;
  int last_state_index_ = -1;  // The source_index of the last selected state.
  std::unique_ptr<SliceDirectories> raw_directories_;
  std::shared_ptr<SliceDirectories> output_directories_;
  std::unique_ptr<SliceDirectories> restart_directory_;
  std::mutex mutex_;
  nlohmann::json summary_ = nlohmann::json::object();
  int written_count_ = 0;
  std::optional<ProgressBars> progress_{std::in_place};
};

}  // namespace parareal::cli
