#include "cli/results/command_solve.h"

#include <limits>
#include <memory>
#include <utility>

#include "cli/jobs/command_job.h"
#include "cli/jobs/job_model.h"
#include "cli/support/console.h"
#include "cli/support/interrupt.h"
#include "common/steady_time.h"
#include "job/bundle_json.h"
#include "result/command_result.h"

namespace parareal::cli {
namespace {

struct LaunchTimer {
  // A launch is checked once per second, so a longer interval is a suspension of this process.
  static constexpr double kMaxCheckIntervalS = 1.25;

  double remaining_time_s = std::numeric_limits<double>::infinity();
  double check_time_s = get_steady_time_s();

  bool has_expired() {
    const double time_s = get_steady_time_s();
    const double interval_s = time_s - std::exchange(check_time_s, time_s);
    if (interval_s <= kMaxCheckIntervalS) remaining_time_s -= interval_s;
    return remaining_time_s <= 0;
  }
};

}  // namespace

Result<CommandSolver> create_command_solver(LoadedJob job) {
  RETURN_IF_ERROR(assign_local_cpu_class(job));
  const Result<ModelImage> image = load_job_image(job);
  RETURN_IF_ERROR(image);
  const double timeout_s = get_model_timeouts(job).solve_timeout_s;
  if (timeout_s == 0) return CommandSolver(*image, job.get_problem(), check_interrupt);
  // As on a node, each launch has the timeout once for each slice that it overlaps.
  const auto timer = std::make_shared<LaunchTimer>();
  CommandSolver solver(*image, job.get_problem(), [timeout_s, timer]() -> Result<void> {
    if (!timer->has_expired()) return check_interrupt();
    return make_error(ErrorCode::kModelFailure,
                      "the command computed for longer than solve_timeout_s={}", timeout_s);
  });
  solver.set_launch_observer(
      [timeout_s, timer](int slice_count) { *timer = {timeout_s * slice_count}; });
  return solver;
}

Result<SolvedSlice> solve_command_slice(const CommandSolver& solver, const pb::Problem& problem,
                                        int slice_index, int64_t end_step_index,
                                        const BlobFile& start_state, const SliceHistory& history) {
  StepRange steps = get_step_range(problem, slice_index);
  steps.step_count = end_step_index - steps.first_step_index;
  SliceArchives solved;
  const Result<TemporaryBlob> state =
      create_temporary_blob([&](const std::filesystem::path& path) -> Result<BlobFile> {
        const Result<SliceArchives> archives = solver.solve(
            steps, start_state, path, path.parent_path() / kOutputsDirectoryName, history);
        RETURN_IF_ERROR(archives);
        solved = *archives;
        return archives->state;
      });
  RETURN_IF_ERROR(state);
  pb::Certificate certificate;
  certificate.set_slice_index(slice_index);
  *certificate.mutable_start_state() = describe_blob_file(start_state);
  *certificate.mutable_output() = describe_blob_file(**state);
  if (solved.outputs) *certificate.mutable_diagnostics() = describe_blob_file(*solved.outputs);
  certificate.set_predecessor_output_digest(start_state.digest);
  certificate.set_work(static_cast<double>(steps.step_count + solved.check_step_count));
  certificate.set_fine_solve_count(1);
  return SolvedSlice{certificate, *state, solved.outputs, solved.check_summary,
                     solved.checked_scope};
}

Result<nlohmann::json> solve_command_job(LoadedJob& job, const OutputOptions& options,
                                         std::vector<pb::Certificate>& certificates) {
  if (const Result<void> assigned = assign_local_cpu_class(job); !assigned)
    return job.attribute_error(assigned.error());
  RETURN_IF_ERROR(complete_command_job(job));
  const pb::Problem& problem = job.get_problem();
  std::vector<CommandSlice> slices(problem.slice_count());
  for (int index = 0; index < problem.slice_count(); ++index) slices[index] = {&job.job, index};
  const Result<std::unique_ptr<CommandOutput>> output = CommandOutput::create(options, slices);
  RETURN_IF_ERROR(output);
  const Result<CommandSolver> solver = create_command_solver(job);
  RETURN_IF_ERROR(solver);
  Result<TemporaryBlob> state = load_initial_archive(job);
  RETURN_IF_ERROR(state);

  std::span<const SelectedSlice> selection = (*output)->get_selection();
  const TemporaryBlob initial_state = *state;
  SliceHistory history{.initial_state = initial_state.get()};
  for (int index = 0; !selection.empty(); ++index) {
    const bool is_selected = selection.front().source_index == index;
    const Result<SolvedSlice> slice = solve_command_slice(
        *solver, problem, index,
        is_selected ? selection.front().end_step_index : get_end_step_index(problem, index),
        **state, history);
    if (!slice) {
      const Result<void> kept = (*output)->keep_partial_result(
          format_run_description(job.job, "", certificates, /*is_partial=*/true),
          slice.error().message);
      if (!kept) print_warnings("the results before the failure", {kept.error().message});
      return job.attribute_error(slice.error());
    }
    history.checked_scope = slice->checked_scope;
    certificates.push_back(slice->certificate);
    state = slice->state;
    if (!is_selected) continue;
    RETURN_IF_ERROR((*output)->write_slice(selection.front(), slice->certificate,
                                           slice->state.get(),
                                           slice->outputs ? &*slice->outputs : nullptr));
    selection = selection.subspan(1);
  }
  Result<nlohmann::json> summary = (*output)->finish(
      format_run_description(job.job, "", certificates, /*is_partial=*/false), "");
  if (summary) summary->update(format_bundle_status(problem.model().bundle()));
  return summary;
}

}  // namespace parareal::cli
