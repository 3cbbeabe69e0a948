#include "command/command_solver.h"

#include <algorithm>
#include <fstream>

#include "scheme/model/task_execution.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

bool has_line_with_text(const fs::path& path, const std::string& text) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.find(text) != std::string::npos) return true;
  }
  return false;
}

Result<void> check_success_text(const pb::CommandModel& model, const Launch& launch) {
  const auto has_text = [&](const ArchiveSource& log) {
    return has_line_with_text(log.path, model.success());
  };
  if (model.success().empty() || std::ranges::any_of(launch.list_log_files(), has_text)) return {};
  return make_error(ErrorCode::kModelFailure,
                    "the command exited with code 0, but neither its output nor a file of "
                    "model.logs has model.success={:?}",
                    model.success());
}

Result<void> check_state_patterns(const pb::CommandModel& model, const Launch& launch) {
  for (int index = 0; index < model.state_size(); ++index) {
    const std::string& pattern = launch.get_plan().state_patterns[index];
    const auto count = std::ranges::count_if(launch.list_state_files(), [&](const StateFile& file) {
      return find_matching_pattern({pattern}, file.name).has_value();
    });
    if (count == 0) {
      return make_error(ErrorCode::kModelFailure,
                        "the command wrote no regular file that matches {:?} of model.state",
                        pattern);
    }
    if (const std::string& read = model.state(index).read();
        count > 1 && !read.empty() && read.find('*') == std::string::npos) {
      return make_error(ErrorCode::kModelFailure,
                        "the command wrote {} files that match {:?} of model.state; expected one, "
                        "because read={:?} has no *",
                        count, pattern, read);
    }
  }
  return {};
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
  output.result.set_work(static_cast<double>(step_count));
  return output;
}

}  // namespace

Result<SliceArchives> CommandSolver::solve(StepRange steps, const BlobFile& start_state,
                                           const fs::path& state_path,
                                           const fs::path& outputs_path) const {
  const Result<std::unique_ptr<Launch>> launch =
      Launch::create(image_, problem_, steps, &start_state);
  RETURN_IF_ERROR(launch);
  if (const Result<void> outcome = run_and_check_launch(**launch); !outcome) {
    RETURN_IF_ERROR(check_interrupt_());
    return make_error(outcome.error().code, "in the launch from step {} to {}, {}",
                      steps.first_step_index, steps.first_step_index + steps.step_count,
                      outcome.error().message);
  }
  const std::vector<StateFile>& state_files = (*launch)->list_state_files();
  const Result<BlobFile> state =
      write_archive({state_files.begin(), state_files.end()}, state_path);
  RETURN_IF_ERROR(state);
  if ((*launch)->list_output_files().empty()) return SliceArchives{*state};
  const Result<BlobFile> outputs = write_archive((*launch)->list_output_files(), outputs_path);
  RETURN_IF_ERROR(outputs);
  return SliceArchives{*state, *outputs};
}

Result<void> CommandSolver::run_and_check_launch(Launch& launch) const {
  RETURN_IF_ERROR(image_.check_files());
  const Result<void> outcome = launch.run([this](pid_t) { return check_interrupt_(); });
  RETURN_IF_ERROR(image_.check_files());
  RETURN_IF_ERROR(outcome);
  RETURN_IF_ERROR(check_success_text(problem_.model().command(), launch));
  return check_state_patterns(problem_.model().command(), launch);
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
      solve(steps, inputs.front(), get_output_path(0), get_output_path(1));
  RETURN_IF_ERROR(archives);
  return make_task_output(*archives, steps.step_count);
}

}  // namespace parareal
