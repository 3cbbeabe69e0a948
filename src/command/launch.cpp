#include "command/launch.h"

#include <fcntl.h>
#include <unistd.h>

#include "command/work_directory.h"
#include "host/scratch_directory.h"

namespace parareal {
namespace {

constexpr off_t kForwardedLogSizeBytes = off_t{64} << 10;

}  // namespace

Launch::Launch(const ModelImage& image, const pb::Problem& problem, StepRange steps)
    : image_(image),
      model_(problem.model().command()),
      steps_(steps),
      variables_(problem, steps),
      state_variables_(TemplateVariables::create_for_state(
          problem, steps.first_step_index + steps.step_count)) {}

Launch::~Launch() {
  if (!scratch_directory_.empty()) remove_scratch_directory(scratch_directory_);
}

Result<std::unique_ptr<Launch>> Launch::create(const ModelImage& image, const pb::Problem& problem,
                                               StepRange steps, const BlobFile* start_state) {
  std::unique_ptr<Launch> launch(new Launch(image, problem, steps));
  Result<LaunchPlan> plan =
      make_launch_plan(launch->model_, launch->variables_, launch->state_variables_);
  RETURN_IF_ERROR(plan);
  launch->plan_ = *std::move(plan);
  const auto start_variables = TemplateVariables::create_for_state(problem, steps.first_step_index);
  const Result<StateNames> state_names = StateNames::create(launch->model_, start_variables);
  RETURN_IF_ERROR(state_names);
  const Result<std::filesystem::path> directory = create_scratch_directory();
  RETURN_IF_ERROR(directory);
  launch->scratch_directory_ = *directory;
  launch->log_files_ = {{"standard output", *directory / "output"}};
  RETURN_IF_ERROR(create_work_directory(launch->get_work_directory(), image, launch->plan_,
                                        launch->variables_, start_state, *state_names));
  return launch;
}

Result<void> Launch::run(const CommandMonitor& monitor, const std::string& time_zone) {
  ModelImage image = image_;
  // Each MPI process would report that a sandbox has no /sys, which unbound ranks do not need.
  image.variables.emplace("HWLOC_HIDE_ERRORS", "2");
  if (!time_zone.empty()) image.variables.emplace("TZ", time_zone);
  for (const auto& [name, value] : plan_.environment) image.variables[name] = value;
  const Result<void> outcome = run_model_command(image, {plan_.arguments, get_work_directory()},
                                                 log_files_.front().path, monitor);
  const Result<void> classification = classify_written_files();
  forward_log_files();
  return outcome ? classification : outcome;
}

std::set<std::string> Launch::list_used_variables() const {
  std::ignore = StateNames::create(model_, state_variables_);  // Renders each `read`.
  std::set<std::string> names = variables_.get_used_names();
  names.insert(state_variables_.get_used_names().begin(), state_variables_.get_used_names().end());
  return names;
}

Result<void> Launch::classify_written_files() {
  const Result<std::vector<std::string>> names = list_written_files(get_work_directory());
  RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    const ArchiveSource file{name, get_work_directory() / name};
    if (const std::optional<int> index = find_matching_pattern(plan_.state_patterns, name)) {
      state_files_.push_back({file, &model_.state(*index)});
    } else if (find_matching_pattern(plan_.log_patterns, name)) {
      log_files_.push_back(file);
    } else if (find_matching_pattern(plan_.output_patterns, name)) {
      output_files_.push_back(file);
    }
  }
  return {};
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
