// Computes the slices of a command model, in a worker or a client.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "command/checked_launch.h"
#include "restart/output_kinds.h"

namespace parareal {

struct SliceArchives {
  BlobFile state;
  std::optional<BlobFile> outputs{};  // Absent if the launch has written none.
  // Only the first slice has these: the further steps that the split check has run, its
  // finding, and the outputs that it has compared.
  int64_t check_step_count = 0;
  std::string check_summary{};
  restart::OutputKinds checked_output_kinds{};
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

  // Runs one launch, and writes its archives to the two paths. A failure of the model gives
  // kModelFailure. It may be a fault of this host, and so is not the slice's value. Thread-safe.
  // The steps of the first slice also run the split check, whose refusal is kInvalidArgument.
  // So is an output outside `checked_output_kinds`, which a repeated slice may leave empty.
  Result<SliceArchives> solve(StepRange steps, const BlobFile& start_state,
                              const std::filesystem::path& state_path,
                              const std::filesystem::path& outputs_path,
                              const restart::OutputKinds& checked_output_kinds) const;

  // `inputs` are those of `task`. `initial_state` is the problem's input of that name, or null.
  Result<CommandTaskOutput> run_task(const pb::Task& task, std::span<const BlobFile> inputs,
                                     const BlobFile* initial_state,
                                     const OutputPathGetter& get_output_path) const;

 private:
  Result<restart::LaunchFiles> run_launch(Launch& launch, const std::string& time_zone) const;
  Result<SliceArchives> solve_with_split_check(const BlobFile& start_state,
                                               const std::filesystem::path& scratch_directory,
                                               const std::filesystem::path& state_path,
                                               const std::filesystem::path& outputs_path) const;

  const ModelImage image_;
  const pb::Problem problem_;
  const InterruptCheck check_interrupt_;
};

}  // namespace parareal
