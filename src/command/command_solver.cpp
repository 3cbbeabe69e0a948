#include "command/command_solver.h"

#include <algorithm>
#include <cstdio>

#include "common/utf8.h"
#include "host/scratch_directory.h"
#include "restart/split_check.h"
#include "scheme/model/task_execution.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

using restart::LaunchFile;
using restart::LaunchFiles;

Result<BlobFile> archive_files(std::span<const LaunchFile> files, const fs::path& path) {
  std::vector<ArchiveSource> sources;
  for (const LaunchFile& file : files) sources.push_back({file.name, file.path});
  return write_archive(std::move(sources), path);
}

Result<SliceArchives> archive_slice(const LaunchFiles& files, const fs::path& state_path,
                                    const fs::path& outputs_path) {
  const Result<BlobFile> state = archive_files(files.state, state_path);
  RETURN_IF_ERROR(state);
  if (files.outputs.empty()) return SliceArchives{*state};
  const Result<BlobFile> outputs = archive_files(files.outputs, outputs_path);
  RETURN_IF_ERROR(outputs);
  return SliceArchives{*state, *outputs};
}

// Lets `files` outlive their launch.
Result<void> move_files(LaunchFiles& files, const fs::path& directory) {
  int file_count = 0;
  for (std::vector<LaunchFile>* list : {&files.state, &files.outputs}) {
    for (LaunchFile& file : *list) {
      const fs::path source = std::exchange(file.path, directory / std::to_string(file_count++));
      if (std::rename(source.c_str(), file.path.c_str()) != 0)
        return make_errno_error("rename", source);
    }
  }
  return {};
}

restart::SplitCheckOptions make_split_check_options(const pb::Problem& problem) {
  const pb::CommandModel& model = problem.model().command();
  restart::SplitCheckOptions options{
      .boundary_steps = {get_step_range(problem, 0).first_step_index},
      .step_multiple = std::max<int64_t>(problem.step_multiple(), 1),
      .output_patterns = {model.outputs().begin(), model.outputs().end()},
      .launch_dependent_variables = {model.launch_dependent_variables().begin(),
                                     model.launch_dependent_variables().end()}};
  for (int index = 0; index < problem.slice_count(); ++index) {
    options.boundary_steps.push_back(options.boundary_steps.back() +
                                     get_step_range(problem, index).step_count);
  }
  return options;
}

Result<BlobFile> copy_blob_file(const BlobFile& source, const fs::path& path) {
  const Result<std::unique_ptr<BlobFileBuilder>> builder = BlobFileBuilder::create(path);
  RETURN_IF_ERROR(builder);
  RETURN_IF_ERROR(
      read_blob_file(source, std::bind_front(&BlobFileBuilder::append, builder->get())));
  return (*builder)->finish();
}

CommandTaskOutput make_task_output(const SliceArchives& archives, int64_t step_count) {
  CommandTaskOutput output{{}, {archives.state}};
  if (archives.outputs) output.files.push_back(*archives.outputs);
  for (const BlobFile& file : output.files) {
    pb::Blob& blob = *output.result.add_outputs();
    blob.set_digest(file.digest);
    blob.set_size_bytes(file.size_bytes);
  }
  output.result.mutable_checked_output_kinds()->Add(archives.checked_output_kinds.begin(),
                                                    archives.checked_output_kinds.end());
  output.result.set_work(static_cast<double>(step_count));
  return output;
}

}  // namespace

Result<SliceArchives> CommandSolver::solve(StepRange steps, const BlobFile& start_state,
                                           const fs::path& state_path, const fs::path& outputs_path,
                                           const restart::OutputKinds& checked_output_kinds) const {
  if (const StepRange first = get_step_range(problem_, 0);
      steps.first_step_index == first.first_step_index && steps.step_count == first.step_count) {
    const Result<fs::path> directory = create_scratch_directory();
    RETURN_IF_ERROR(directory);
    Result<SliceArchives> archives =
        solve_with_split_check(start_state, *directory, state_path, outputs_path);
    remove_scratch_directory(*directory);
    return archives;
  }
  const Result<std::unique_ptr<Launch>> launch =
      Launch::create(image_, problem_, steps, &start_state);
  RETURN_IF_ERROR(launch);
  const Result<LaunchFiles> files = run_launch(**launch, /*time_zone=*/"");
  RETURN_IF_ERROR(files);
  RETURN_IF_ERROR(restart::check_output_kinds(files->outputs, checked_output_kinds));
  return archive_slice(*files, state_path, outputs_path);
}

Result<LaunchFiles> CommandSolver::run_launch(Launch& launch, const std::string& time_zone) const {
  return run_checked_launch(launch, image_, problem_.model().command(), check_interrupt_,
                            time_zone);
}

Result<SliceArchives> CommandSolver::solve_with_split_check(const BlobFile& start_state,
                                                            const fs::path& scratch_directory,
                                                            const fs::path& state_path,
                                                            const fs::path& outputs_path) const {
  int64_t launched_step_count = 0;
  const auto run_request = [&](const restart::LaunchRequest& request) -> Result<LaunchFiles> {
    const StepRange steps{request.start_step, request.end_step - request.start_step};
    launched_step_count += steps.step_count;
    const Result<BlobFile> state =
        request.previous ? archive_files(request.previous->state, scratch_directory / "state")
                         : start_state;
    RETURN_IF_ERROR(state);
    const Result<std::unique_ptr<Launch>> launch = Launch::create(image_, problem_, steps, &*state);
    RETURN_IF_ERROR(launch);
    Result<LaunchFiles> files = run_launch(**launch, request.time_zone);
    if (files) RETURN_IF_ERROR(move_files(*files, request.directory));
    return files;
  };
  const Result<restart::SplitCheckResult> check =
      restart::check_split(make_split_check_options(problem_), scratch_directory, run_request);
  RETURN_IF_ERROR(check);
  Result<SliceArchives> archives = archive_slice(check->first_slice, state_path, outputs_path);
  RETURN_IF_ERROR(archives);
  archives->check_step_count = launched_step_count - get_step_range(problem_, 0).step_count;
  archives->check_summary = check->summary;
  archives->checked_output_kinds = check->output_kinds;
  return archives;
}

Result<CommandTaskOutput> CommandSolver::run_task(const pb::Task& task,
                                                  std::span<const BlobFile> inputs,
                                                  const BlobFile* initial_state,
                                                  const OutputPathGetter& get_output_path) const {
  RETURN_IF_ERROR(check_slice_index(problem_, task));
  if (task.kind() == pb::TASK_KIND_INITIAL_STATE) {
    const Result<BlobFile> state = initial_state != nullptr
                                       ? copy_blob_file(*initial_state, get_output_path(0))
                                       : write_archive({}, get_output_path(0));
    RETURN_IF_ERROR(state);
    return make_task_output({*state}, /*step_count=*/0);
  }
  if (task.kind() != pb::TASK_KIND_FINE || inputs.size() != 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a command model has no task of kind={} with {} inputs",
                      static_cast<int>(task.kind()), inputs.size());
  }
  const StepRange steps = get_step_range(problem_, task.slice_index());
  const Result<SliceArchives> archives =
      solve(steps, inputs.front(), get_output_path(0), get_output_path(1),
            {task.checked_output_kinds().begin(), task.checked_output_kinds().end()});
  if (!archives && archives.error().code == ErrorCode::kInvalidArgument) {
    CommandTaskOutput refusal;  // Every host would give it, so it is the task's value.
    refusal.result.set_failure(escape_invalid_utf8(archives.error().message));
    return refusal;
  }
  RETURN_IF_ERROR(archives);
  return make_task_output(*archives, steps.step_count + archives->check_step_count);
}

}  // namespace parareal
