#include "command/launch.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "command/carried_file_list.h"
#include "host/scratch_directory.h"

namespace parareal {
namespace {

constexpr off_t kForwardedLogSizeBytes = off_t{64} << 10;

}  // namespace

bool compares_every_restart(const pb::Problem& problem) {
  return problem.model().version() == kCommandModelVersion &&
         !problem.model().command().samples_restarts();
}

Launch::Launch(const ModelImage& image, const pb::Problem& problem, StepRange steps,
               bool carries_files)
    : image_(image),
      model_(problem.model().command()),
      steps_(steps),
      is_first_version_(problem.model().version() == kFirstCommandModelVersion),
      uses_library_encoder_(is_first_version_ ||
                            problem.model().version() == kSecondCommandModelVersion),
      carries_files_(carries_files || !is_first_version_),
      variables_(problem, steps),
      state_variables_(TemplateVariables::create_for_state(
          problem, steps.first_step_index + steps.step_count)) {}

Launch::~Launch() {
  if (!scratch_directory_.empty()) remove_scratch_directory(scratch_directory_);
}

Result<std::unique_ptr<Launch>> Launch::create(const ModelImage& image, const pb::Problem& problem,
                                               StepRange steps, const BlobFile* start_state,
                                               const restart::StateOverrides& overrides) {
  std::unique_ptr<Launch> launch(new Launch(image, problem, steps, overrides.carries_files));
  Result<LaunchPlan> plan =
      make_launch_plan(launch->model_, launch->variables_, launch->state_variables_);
  RETURN_IF_ERROR(plan);
  launch->plan_ = *std::move(plan);
  const auto start_variables = TemplateVariables::create_for_state(problem, steps.first_step_index);
  const Result<StateNames> state_names = StateNames::create(launch->model_, start_variables);
  RETURN_IF_ERROR(state_names);
  Result<StateNames> end_state_names = StateNames::create(launch->model_, launch->state_variables_);
  RETURN_IF_ERROR(end_state_names);
  launch->end_state_names_ = *std::move(end_state_names);
  const Result<std::filesystem::path> directory = create_scratch_directory();
  RETURN_IF_ERROR(directory);
  launch->scratch_directory_ = *directory;
  launch->log_files_ = {{"standard output", *directory / "output"}};
  Result<StagedFiles> staged_files =
      create_work_directory(launch->get_work_directory(), image, launch->plan_, launch->variables_,
                            start_state, *state_names, overrides, launch->carries_files_);
  RETURN_IF_ERROR(staged_files);
  launch->staged_files_ = *std::move(staged_files);
  return launch;
}

Result<void> Launch::run(const CommandMonitor& monitor, const std::string& time_zone) {
  ModelImage image = image_;
  // Each MPI process would report that a sandbox has no /sys, which unbound ranks do not need.
  image.variables.emplace("HWLOC_HIDE_ERRORS", "2");
  if (!time_zone.empty()) image.variables.emplace("TZ", time_zone);
  for (const auto& [name, value] : plan_.environment) image.variables[name] = value;
  const Result<void> outcome = run_model_command(
      image, {plan_.arguments, get_work_directory(), is_quiet_}, log_files_.front().path, monitor);
  const Result<void> classification = classify_written_files();
  if (!is_quiet_) forward_log_files();
  return outcome ? classification : outcome;
}

std::set<std::string> Launch::list_used_variables() const {
  std::set<std::string> names = variables_.get_used_names();
  names.insert(state_variables_.get_used_names().begin(), state_variables_.get_used_names().end());
  return names;
}

Result<void> Launch::classify_written_files() {
  Result<std::map<std::string, FileChange>> changes =
      list_file_changes(get_work_directory(), staged_files_);
  RETURN_IF_ERROR(changes);
  changes->erase(restart::kCarriedFileListName);
  const auto is_copied = [](const auto& entry) { return entry.second == FileChange::kCopied; };
  if (!carries_files_) std::erase_if(*changes, is_copied);
  for (const auto& [name, change] : *changes) {
    if (change == FileChange::kNone || !find_matching_pattern(plan_.state_patterns, name)) continue;
    state_files_.push_back({{name, get_work_directory() / name},
                            /*is_carried=*/change == FileChange::kCopied});
  }
  const Result<void> outcome = carries_files_ ? carry_start_files(*changes) : Result<void>();
  if (is_first_version_) std::erase_if(*changes, is_copied);
  for (const auto& [name, change] : *changes) {
    if (change == FileChange::kNone || find_matching_pattern(plan_.state_patterns, name)) continue;
    const ArchiveSource file{name, get_work_directory() / name};
    if (find_matching_pattern(plan_.log_patterns, name)) {
      if (change == FileChange::kModified) log_files_.push_back(file);
    } else if (find_matching_pattern(plan_.output_patterns, name)) {
      output_files_.push_back(file);
    }
  }
  return outcome;
}

Result<void> Launch::carry_start_files(std::map<std::string, FileChange>& changes) {
  std::set<std::string> written_names, replaced_names;
  for (const StateFile& file : state_files_) {
    written_names.insert(file.name);
    replaced_names.insert(*end_state_names_.get_read_name(file.name));
  }
  for (const std::string& read_name : staged_files_.state_names) {
    const std::optional<std::string> name = end_state_names_.find_written_name(read_name);
    if (!name || replaced_names.contains(read_name) || written_names.contains(read_name)) continue;
    if (changes.erase(read_name) > 0) {
      state_files_.push_back({{*name, get_work_directory() / read_name},
                              /*is_carried=*/true});
    } else if (std::error_code error; exists(image_.model_directory / read_name, error)) {
      return make_error(ErrorCode::kModelFailure,
                        "the command removed the restart file {}, so the next launch would read "
                        "that of model.directory; expected the command to keep or rewrite it",
                        read_name);
    }
  }
  std::vector<ArchiveSource> carried_files;
  for (const StateFile& file : state_files_) {
    if (file.is_carried) carried_files.push_back({file.name, file.path});
  }
  if (carried_files.empty()) return {};
  const std::filesystem::path path = scratch_directory_ / restart::kCarriedFileListName;
  state_files_.push_back({{restart::kCarriedFileListName, path}, /*is_carried=*/true});
  return write_carried_file_list(path, carried_files, kMaxStagedFileTimeS);
}

void Launch::forward_log_files() const {
  for (const ArchiveSource& log : std::span(log_files_).subspan(1)) {
    const Result<FileDescriptor> file = open_file(log.path, O_RDONLY);
    const off_t size_bytes = file ? lseek(file->get(), 0, SEEK_END) : 0;
    if (size_bytes <= 0) continue;
    std::string text(std::min(size_bytes, kForwardedLogSizeBytes), '\0');
    if (pread(file->get(), text.data(), text.size(), size_bytes - std::ssize(text)) < 0) continue;
    text = fmt::format("==> {} <==\n{}{}", log.name, text, text.ends_with('\n') ? "" : "\n");
    std::ignore = write_exactly(STDERR_FILENO, std::as_bytes(std::span(text)));
  }
}

}  // namespace parareal
