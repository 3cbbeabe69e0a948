// Computes the slices of a command model, in a worker or a client.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "command/checked_launch.h"
#include "restart/split_check.h"

namespace parareal {

struct SliceArchives {
  BlobFile state;
  std::optional<BlobFile> outputs{};      // Absent if the launch has written none.
  int64_t check_step_count = 0;           // The further steps that the split check has run.
  std::string check_summary{};            // Only of the first slice.
  restart::CheckedScope checked_scope{};  // For the next slice.
};

// What the split check needs of the earlier slices. Without it, only the first slice is checked.
struct SliceHistory {
  restart::CheckedScope checked_scope{};
  const BlobFile* initial_state = nullptr;  // The run's, or null for none.
  bool is_saved = false;  // The caller has the slice's digests, so not even the first is checked.
  // Of a saved slice of release 0.5.0's problem: a later release has computed it.
  bool is_saved_after_upgrade = false;
  bool is_last_slice = false;  // Of a partial result.
};

struct CommandTaskOutput {
  pb::TaskResult result;
  std::vector<BlobFile> files;  // One for each of result.outputs().
};

class CommandSolver {
 public:
  using OutputPathGetter = std::function<std::filesystem::path(int output_index)>;

  // `problem` is complete. An error of `check_interrupt` ends a launch within a second.
  CommandSolver(
      ModelImage image, pb::Problem problem,
      InterruptCheck check_interrupt = [] { return Result<void>(); })
      : image_(std::move(image)),
        problem_(std::move(problem)),
        check_interrupt_(std::move(check_interrupt)) {}

  // `observe_launch` is called before each launch, with the number of slices that it overlaps.
  void set_launch_observer(std::function<void(int slice_count)> observe_launch) {
    observe_launch_ = std::move(observe_launch);
  }

  // Runs one launch, and writes its archives to the two paths. A failure of the model gives
  // kModelFailure. It may be a fault of this host, and so is not the slice's value. Thread-safe.
  // `steps` begin a slice. The split check's refusal is kInvalidArgument.
  Result<SliceArchives> solve(StepRange steps, const BlobFile& start_state,
                              const std::filesystem::path& state_path,
                              const std::filesystem::path& outputs_path,
                              const SliceHistory& history) const;

  // `inputs` are those of `task`. `initial_state` is the problem's input of that name, or null.
  Result<CommandTaskOutput> run_task(const pb::Task& task, std::span<const BlobFile> inputs,
                                     const BlobFile* initial_state,
                                     const OutputPathGetter& get_output_path) const;

 private:
  // Leaves the slice's files under `scratch_directory`, and fills in the rest of `archives`.
  Result<restart::LaunchFiles> run_launches(StepRange steps, const BlobFile& start_state,
                                            const SliceHistory& history,
                                            const std::filesystem::path& scratch_directory,
                                            SliceArchives& archives) const;

  const ModelImage image_;
  const pb::Problem problem_;
  const InterruptCheck check_interrupt_;
  std::function<void(int slice_count)> observe_launch_;
};

}  // namespace parareal
