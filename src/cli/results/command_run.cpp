#include "cli/results/command_run.h"

#include "cli/results/command_solve.h"
#include "cli/support/interrupt.h"
#include "cli/support/parallel.h"
#include "result/command_result.h"
#include "scheme/certificate/disproof.h"
#include "scheme/model/state_description.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

// Each thread has the archives of one slice under TMPDIR.
constexpr int kDownloadThreadCount = 4;

Result<TemporaryBlob> download_state(const SavedResult& result, int slice_index) {
  if (slice_index < 0) return load_initial_archive(result.get_job());
  const SavedSlice& slice = result.get_slices()[slice_index];
  return download_temporary_blob(result.get_run(), slice.certificate.output(), slice.holder_urls);
}

// Returns null if the slice has none.
Result<TemporaryBlob> download_outputs(const SavedResult& result, int slice_index) {
  const SavedSlice& slice = result.get_slices()[slice_index];
  if (!slice.certificate.has_diagnostics()) return TemporaryBlob();
  return download_temporary_blob(result.get_run(), slice.certificate.diagnostics(),
                                 slice.diagnostics_holder_urls);
}

// Solves the whole slice, and fails with kDataLoss unless that gives its saved archives.
Result<SolvedSlice> repeat_slice(const SavedResult& result, const CommandSolver& solver,
                                 int slice_index, const BlobFile& start_state,
                                 const SliceHistory& history) {
  const pb::Problem& problem = result.get_job().get_problem();
  Result<SolvedSlice> slice = solve_command_slice(
      solver, problem, slice_index, get_end_step_index(problem, slice_index), start_state, history);
  RETURN_IF_ERROR(slice);
  const pb::Certificate& saved = result.get_slices()[slice_index].certificate;
  const bool has_saved_state = slice->certificate.output().digest() == saved.output().digest();
  if (has_saved_state && slice->certificate.diagnostics().digest() == saved.diagnostics().digest())
    return slice;
  // Release 0.5.0 has saved HDF5 files without the objects that NetCDF hides, and later ones with.
  if (history.is_saved && !history.is_saved_after_upgrade &&
      problem.model().version() == kFirstCommandModelVersion) {
    return repeat_slice(result, solver, slice_index, start_state,
                        {.is_saved = true, .is_saved_after_upgrade = true});
  }
  return make_error(ErrorCode::kDataLoss,
                    "slice_index={}: the saved {} files differ from those of a launch on this host",
                    slice_index, has_saved_state ? "output" : "state");
}

// Starts from the last state before the slice that thinning has kept.
Result<SolvedSlice> regenerate_slice(const SavedResult& result, int slice_index,
                                     int64_t end_step_index) {
  const Result<CommandSolver> solver = create_command_solver(result.get_job());
  RETURN_IF_ERROR(solver);
  int first_index = slice_index;
  while (first_index > 0 && !result.has_output(first_index - 1)) --first_index;
  Result<TemporaryBlob> state = download_state(result, first_index - 1);
  RETURN_IF_ERROR(state);
  // The last of these launches shows that this host reproduces the run.
  for (int index = first_index;; ++index) {
    Result<SolvedSlice> slice = repeat_slice(result, *solver, index, **state, {.is_saved = true});
    RETURN_IF_ERROR(slice);
    if (index < slice_index) {
      state = slice->state;
      continue;
    }
    const pb::Problem& problem = result.get_job().get_problem();
    if (end_step_index == get_end_step_index(problem, index)) return slice;
    return solve_command_slice(*solver, problem, index, end_step_index, **state);
  }
}

Result<void> write_selected_slice(const SavedResult& result, int slice_index,
                                  const SelectedSlice& selected, CommandOutput& output) {
  if (selected.end_step_index != get_end_step_index(result.get_job().get_problem(), slice_index) ||
      (selected.needs_state && !result.has_output(slice_index))) {
    const Result<SolvedSlice> slice =
        regenerate_slice(result, slice_index, selected.end_step_index);
    RETURN_IF_ERROR(slice);
    return output.write_slice(selected, slice->certificate, slice->state.get(),
                              slice->outputs ? &*slice->outputs : nullptr);
  }
  const Result<TemporaryBlob> state =
      selected.needs_state ? download_state(result, slice_index) : TemporaryBlob();
  RETURN_IF_ERROR(state);
  const Result<TemporaryBlob> outputs =
      selected.needs_outputs ? download_outputs(result, slice_index) : TemporaryBlob();
  RETURN_IF_ERROR(outputs);
  return output.write_slice(selected, result.get_slices()[slice_index].certificate, state->get(),
                            outputs->get());
}

// A download checks the digest.
Result<void> check_stored_bytes(const SavedResult& result, int slice_index) {
  const SavedSlice& slice = result.get_slices()[slice_index];
  const auto discard_chunk = [](int64_t, std::span<const std::byte>) { return check_interrupt(); };
  const RemoteRun& run = result.get_run();
  if (result.has_output(slice_index))
    RETURN_IF_ERROR(run.stream_blob(slice.certificate.output(), discard_chunk, slice.holder_urls));
  if (!slice.certificate.has_diagnostics()) return {};
  return run.stream_blob(slice.certificate.diagnostics(), discard_chunk,
                         slice.diagnostics_holder_urls);
}

}  // namespace

Result<json> fetch_command_result(std::span<const SavedResult> results,
                                  const OutputOptions& options) {
  std::vector<CommandSlice> slices;
  std::vector<const SavedResult*> slice_results;
  json earlier_runs = json::array();
  for (const SavedResult& result : results) {
    for (int index = 0; index < std::ssize(result.get_slices()); ++index) {
      slices.push_back({&result.get_job().job, index, result.has_output(index),
                        std::string(result.get_disproving_failure())});
      slice_results.push_back(&result);
    }
    earlier_runs.push_back(format_run_description(
        result.get_job().job, result.get_run().get_id(), list_certificates(result.get_slices()),
        result.is_partial(), result.get_disproving_failure()));
  }
  json description = earlier_runs.back();
  earlier_runs.erase(earlier_runs.size() - 1);
  if (!earlier_runs.empty()) description["earlier_runs"] = earlier_runs;
  const SavedResult& last = results.back();
  if (!options.restart_path.empty()) RETURN_IF_ERROR(last.check_inheritable_bounds());

  const Result<std::unique_ptr<CommandOutput>> output = CommandOutput::create(options, slices);
  RETURN_IF_ERROR(output);
  const std::vector<SelectedSlice>& selection = (*output)->get_selection();
  const auto write_slice = [&](int index) {
    const int source_index = selection[index].source_index;
    return write_selected_slice(*slice_results[source_index], slices[source_index].slice_index,
                                selection[index], **output);
  };
  RETURN_IF_ERROR(
      run_in_parallel(static_cast<int>(selection.size()), kDownloadThreadCount, write_slice));
  const std::string partial_label =
      fmt::format("Partial result of run {}: {} of {} slices.\n", last.get_run().get_id(),
                  last.get_slices().size(), last.get_job().get_problem().slice_count());
  Result<json> summary =
      (*output)->finish(description, last.needs_partial_label() ? partial_label : "");
  if (!summary) return summary;
  summary->update({{"run_id", last.get_run().get_id()},
                   {"slice_count", slices.size()},
                   {"error_bound", get_valid_bound(last.get_disproving_failure(), 0)}});
  return summary;
}

// list_checked_slices has checked that each slice starts from its predecessor's state.
Result<json> verify_command_result(const SavedResult& result, const VerificationOptions& options,
                                   json report) {
  const int slice_count = static_cast<int>(result.get_slices().size());
  Result<TemporaryBlob> state = load_initial_archive(result.get_job());
  RETURN_IF_ERROR(state);
  if (result.get_slices().front().certificate.start_state().digest() != (*state)->digest)
    return make_error(ErrorCode::kDataLoss, "slice_index=0 does not start from the initial state");
  RETURN_IF_ERROR(run_in_parallel(slice_count, kDownloadThreadCount,
                                  std::bind_front(check_stored_bytes, std::cref(result))));
  if (!options.compares_with_serial && !options.recomputes_outputs) return report;

  const Result<CommandSolver> solver = create_command_solver(result.get_job());
  RETURN_IF_ERROR(solver);
  ProgressBars progress;
  // An earlier release has compared fewer slices.
  const TemporaryBlob initial_state = *state;
  SliceHistory history{.initial_state = initial_state.get()};
  for (int index = 0; index < slice_count; ++index) {
    history.is_last_slice = index + 1 == slice_count;
    const Result<SolvedSlice> slice = repeat_slice(result, *solver, index, **state, history);
    RETURN_IF_ERROR(slice);
    history.checked_scope = slice->checked_scope;
    state = slice->state;
    progress.update("verified", index + 1, slice_count);
  }
  if (options.compares_with_serial)
    report.update({{"true_error", 0.0}, {"slice_true_errors", std::vector<double>(slice_count)}});
  return report;
}

}  // namespace parareal::cli
