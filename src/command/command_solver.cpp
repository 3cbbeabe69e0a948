#include "command/command_solver.h"

#include <algorithm>
#include <utility>

#include "command/inspection_process.h"
#include "common/utf8.h"
#include "host/scratch_directory.h"
#include "restart/carried_files.h"
#include "restart/dropped_files.h"
#include "scheme/certificate/disproof.h"
#include "scheme/model/task_execution.h"
#include "scheme/problem/task.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

using restart::LaunchFile;
using restart::LaunchFiles;

// A probe may take this many times as long as a slice and a few polls. It announces enough timeouts
// that it fails before its task does.
constexpr int kProbeTimeRatio = 5;
constexpr int kProbeTimeoutCount = 32;

Result<BlobFile> archive_files(std::span<const LaunchFile> files, const fs::path& path) {
  std::vector<ArchiveSource> sources;
  for (const LaunchFile& file : files) sources.push_back({file.name, file.path});
  return write_archive(std::move(sources), path);
}

Result<void> archive_slice(const LaunchFiles& files, const fs::path& state_path,
                           const fs::path& outputs_path, SliceArchives& archives) {
  const Result<BlobFile> state = archive_files(files.state, state_path);
  if (!state && state.error().code == ErrorCode::kInvalidArgument &&
      restart::has_carried_files(files.state)) {
    return make_error(state.error().code, "{}. {}", state.error().message,
                      restart::kCarriedFileRemedy);
  }
  RETURN_IF_ERROR(state);
  archives.state = *state;
  if (files.outputs.empty()) return {};
  const Result<BlobFile> outputs = archive_files(files.outputs, outputs_path);
  RETURN_IF_ERROR(outputs);
  archives.outputs = *outputs;
  return {};
}

restart::SplitCheckOptions make_split_check_options(const pb::Problem& problem) {
  const pb::CommandModel& model = problem.model().command();
  restart::SplitCheckOptions options{
      .boundary_steps = {get_step_range(problem, 0).first_step_index},
      .step_multiple = std::max<int64_t>(problem.step_multiple(), 1),
      .output_patterns = {model.outputs().begin(), model.outputs().end()},
      .launch_dependent_variables = {model.launch_dependent_variables().begin(),
                                     model.launch_dependent_variables().end()},
      .calendar = {parse_date(model.start_date()),
                   Calendar(static_cast<Calendar::Kind>(model.calendar())), model.dt_s()},
      // Release 0.5.0 has checked every start, and its certificates count that work.
      .begins_chain = problem.model().inputs().empty() &&
                      problem.model().version() != kFirstCommandModelVersion,
      .compares_every_restart = compares_every_restart(problem)};
  for (int index = 0; index < problem.slice_count(); ++index) {
    options.boundary_steps.push_back(options.boundary_steps.back() +
                                     get_step_range(problem, index).step_count);
  }
  return options;
}

// A launch that passes the run's end counts further slices of the last one's length.
int count_overlapped_slices(std::span<const int64_t> boundary_steps,
                            const restart::LaunchRequest& request) {
  const int64_t end_step = boundary_steps.back();
  const int64_t last_step_count = end_step - boundary_steps.rbegin()[1];
  const int64_t excess_step_count = std::max<int64_t>(request.end_step - end_step, 0);
  return static_cast<int>(1 + excess_step_count / last_step_count +
                          std::ranges::count_if(boundary_steps, [&](int64_t step) {
                            return request.start_step < step && step < request.end_step;
                          }));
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
                                           const fs::path& state_path, const fs::path& outputs_path,
                                           const SliceHistory& history) const {
  const Result<fs::path> directory = create_scratch_directory();
  RETURN_IF_ERROR(directory);
  SliceArchives archives;
  const Result<LaunchFiles> files = run_launches(steps, start_state, history, *directory, archives);
  const Result<void> outcome =
      files ? archive_slice(*files, state_path, outputs_path, archives) : files.error();
  remove_scratch_directory(*directory);
  RETURN_IF_ERROR(outcome);
  return archives;
}

Result<LaunchFiles> CommandSolver::run_launches(StepRange steps, const BlobFile& start_state,
                                                const SliceHistory& history,
                                                const fs::path& scratch_directory,
                                                SliceArchives& archives) const {
  const restart::FileInspector inspector(
      std::bind_front(run_inspection_process, image_.isolation, check_interrupt_));
  const restart::SplitCheckOptions options = make_split_check_options(problem_);
  int64_t max_poll_count = 1;  // Of one slice.
  bool has_launched = false;
  const restart::LaunchFunction run_launch =
      [&](const restart::LaunchRequest& request) -> Result<LaunchFiles> {
    const StepRange launch_steps{request.start_step, request.end_step - request.start_step};
    const int slice_count = count_overlapped_slices(options.boundary_steps, request);
    const bool is_probe = request.overrides.is_probe;
    if (observe_launch_) observe_launch_(slice_count * (is_probe ? kProbeTimeoutCount : 1));
    // The model is polled once a second, except while it is suspended.
    int64_t poll_count = 0;
    const auto check_interrupt = [&]() -> Result<void> {
      RETURN_IF_ERROR(check_interrupt_());
      ++poll_count;
      if (!is_probe) max_poll_count = std::max(max_poll_count, poll_count / slice_count + 1);
      if (!is_probe || poll_count <= kProbeTimeRatio * slice_count * max_poll_count) return {};
      return make_error(ErrorCode::kModelFailure,
                        "a launch of the split check has not ended within {} s", poll_count);
    };
    const Result<BlobFile> state =
        request.previous ? archive_files(request.previous->state, scratch_directory / "state")
                         : BlobFile();
    RETURN_IF_ERROR(state);
    const BlobFile* stored_state =
        request.start_step == steps.first_step_index ? &start_state : history.initial_state;
    const Result<std::unique_ptr<Launch>> launch =
        Launch::create(image_, problem_, launch_steps, request.previous ? &*state : stored_state,
                       request.overrides);
    RETURN_IF_ERROR(launch);
    // A slice's log has only its first launch, and that of the first slice also its split check.
    const bool is_repetition = std::exchange(has_launched, true);
    (*launch)->set_quiet(is_probe ||
                         (is_repetition && steps.first_step_index != options.boundary_steps[0]));
    return run_checked_launch(**launch, image_, problem_.model().command(), check_interrupt,
                              request, inspector);
  };
  const restart::SplitCheckContext context{options, scratch_directory, run_launch, inspector};
  const int slice_index = find_slice_index(problem_, steps.first_step_index);
  const int64_t end_step = steps.first_step_index + steps.step_count;
  // The work is part of the certificate, which release 0.5.0 may have reported with fewer checks.
  const bool is_first_version = problem_.model().version() == kFirstCommandModelVersion;
  if (!history.is_saved && slice_index == 0 && end_step == options.boundary_steps[1]) {
    const Result<restart::SplitCheckResult> check = restart::check_split(context);
    RETURN_IF_ERROR(check);
    archives.check_step_count = context.launched_step_count - steps.step_count -
                                (is_first_version ? context.added_step_count : 0);
    archives.check_summary = check->summary;
    archives.checked_scope = check->scope;
    return check->first_slice;
  }

  Result<LaunchFiles> files =
      context.run_launch(steps.first_step_index, end_step, nullptr, "",
                         {.drops_hdf5_objects = is_first_version && history.is_saved &&
                                                !history.is_saved_after_upgrade});
  if (!files || slice_index == 0) return files;
  if (is_first_version && !history.is_saved &&
      (history.is_last_slice || end_step == options.boundary_steps.back()) &&
      can_carry_files(problem_, options.boundary_steps)) {
    const Result<std::string> refusal =
        restart::find_required_dropped_file(context, slice_index + 1);
    RETURN_IF_ERROR(refusal);
    if (!refusal->empty())
      return make_error(ErrorCode::kInvalidArgument, "{}{}", kWrongStatesPrefix, *refusal);
  }
  // Release 0.5.0 has stored only kinds, and a run without outputs has none.
  const restart::CheckedScope& scope = history.checked_scope;
  if (scope.evidence.empty() && scope.output_kinds.empty()) return files;
  const Result<std::string> evidence =
      restart::check_later_slice(context, slice_index, end_step, *files, scope);
  RETURN_IF_ERROR(evidence);
  if (!is_first_version) archives.check_step_count = context.launched_step_count - steps.step_count;
  archives.checked_scope = {scope.output_kinds, *evidence};
  return files;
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
  SliceHistory history{.initial_state = initial_state,
                       .is_saved = task.restart_evidence() == kSavedSliceEvidence};
  // Release 0.5.0 has accepted this continuation, and may have logged another value of the task.
  if (!history.is_saved && task.slice_index() == 0 && initial_state != nullptr &&
      steps.first_step_index > 0 &&
      may_lack_restart_files(problem_, problem_.model().version(), steps.first_step_index)) {
    return make_error(
        ErrorCode::kModelFailure,
        "the initial state may lack restart files that a wildcard of model.state matches, since "
        "release 0.5.0 dropped those that a launch did not rewrite; if the model reads only the "
        "files of its last launch, submit this job again with unverified = true in continue_from");
  }
  if (!history.is_saved) {
    history.checked_scope = {
        {task.checked_output_kinds().begin(), task.checked_output_kinds().end()},
        task.restart_evidence()};
  }
  const Result<SliceArchives> archives =
      solve(steps, inputs.front(), get_output_path(0), get_output_path(1), history);
  if (!archives && archives.error().code == ErrorCode::kInvalidArgument) {
    CommandTaskOutput refusal;  // Every host would give it, so it is the task's value.
    refusal.result.set_failure(escape_invalid_utf8(archives.error().message));
    return refusal;
  }
  RETURN_IF_ERROR(archives);
  CommandTaskOutput output =
      make_task_output(*archives, steps.step_count + archives->check_step_count);
  const auto& [kinds, evidence] = archives->checked_scope;
  if (task.slice_index() == 0)
    output.result.mutable_checked_output_kinds()->Add(kinds.begin(), kinds.end());
  if (evidence != task.restart_evidence()) output.result.set_restart_evidence(evidence);
  return output;
}

}  // namespace parareal
