// One execution of a command model, over a range of steps.
#pragma once

#include <memory>

#include "command/archive.h"
#include "command/launch_plan.h"
#include "command/work_directory.h"
#include "host/command_process.h"
#include "restart/launch_file.h"
#include "scheme/problem/command_versions.h"

namespace parareal {

// Whether each slice's task compares the next restart with one launch. The certificates of earlier
// versions count no such work.
bool compares_every_restart(const pb::Problem& problem);

struct StateFile : ArchiveSource {
  // The launch has not produced its content: it has left a start file, or copied or moved one.
  bool is_carried;
};

class Launch {
 public:
  // Prepares the work directory. `image` and `problem` outlive the result. `start_state` is an
  // archive, or null for none. Fails with kInvalidArgument if a template or the archive is invalid.
  static Result<std::unique_ptr<Launch>> create(const ModelImage& image, const pb::Problem& problem,
                                                StepRange steps, const BlobFile* start_state,
                                                const restart::StateOverrides& overrides = {});
  Launch(const Launch&) = delete;
  // Removes every file of the launch.
  ~Launch();

  // As run_model_command. Then copies the end of each log file to standard error. Call it once.
  // Unless `time_zone` is empty or the model has its own TZ, it is the value of that variable.
  Result<void> run(const CommandMonitor& monitor, const std::string& time_zone = "");

  // Keeps the output and the logs of `run` from standard error.
  void set_quiet(bool is_quiet) { is_quiet_ = is_quiet; }

  // These list the regular files that `run` has written, also if it failed, and no file twice.
  // The state also has the files of the start state that remain.
  const std::vector<StateFile>& list_state_files() const { return state_files_; }
  const std::vector<ArchiveSource>& list_output_files() const { return output_files_; }
  // The first has the command's standard output and error, and exists from the start of `run` on.
  const std::vector<ArchiveSource>& list_log_files() const { return log_files_; }

  const StagedFiles& get_staged_files() const { return staged_files_; }
  bool is_first_version() const { return is_first_version_; }
  bool uses_library_encoder() const { return uses_library_encoder_; }
  StepRange get_steps() const { return steps_; }
  const LaunchPlan& get_plan() const { return plan_; }
  const StateNames& get_end_state_names() const { return end_state_names_; }
  const TemplateVariables& get_variables() const { return variables_; }
  // Holds the work directory and the command's standard output.
  const std::filesystem::path& get_scratch_directory() const { return scratch_directory_; }
  std::filesystem::path get_work_directory() const { return scratch_directory_ / "run"; }
  // The variables that any template has read.
  std::set<std::string> list_used_variables() const;

 private:
  Launch(const ModelImage& image, const pb::Problem& problem, StepRange steps, bool carries_files);
  Result<void> classify_written_files();
  // Removes the files that it adds to the state from `changes`.
  Result<void> carry_start_files(std::map<std::string, FileChange>& changes);
  void forward_log_files() const;

  const ModelImage& image_;
  const pb::CommandModel& model_;
  const StepRange steps_;
  const bool is_first_version_;
  const bool uses_library_encoder_;
  const bool carries_files_;
  const TemplateVariables variables_;
  const TemplateVariables state_variables_;
  bool is_quiet_ = false;
  LaunchPlan plan_;
  StateNames end_state_names_;
  StagedFiles staged_files_;
  std::filesystem::path scratch_directory_;
  std::vector<StateFile> state_files_;
  std::vector<ArchiveSource> output_files_;
  std::vector<ArchiveSource> log_files_;
};

}  // namespace parareal
