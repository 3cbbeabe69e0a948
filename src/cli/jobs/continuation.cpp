#include "cli/jobs/continuation.h"

#include <cstring>

#include "cli/client/run_checks.h"
#include "cli/jobs/command_state.h"
#include "cli/jobs/data_set_inputs.h"
#include "cli/jobs/restart_file.h"
#include "cli/jobs/resubmission.h"
#include "command/launch_plan.h"
#include "common/file.h"
#include "common/limits.h"
#include "common/run_id.h"
#include "job/given_keys.h"
#include "job/initial_error.h"
#include "job/job_conditions.h"
#include "job/slice_selector.h"
#include "scheme/certificate/inherited_error.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

using nlohmann::json;
using Kind = ContinuationSource::Kind;

Result<Continuation> load_raw_file(const ContinuationSource& source) {
  const Result<std::string> bytes = read_file(source.path, kMaxStateArraySizeBytes);
  RETURN_IF_ERROR(bytes);
  if (bytes->empty() || bytes->size() % sizeof(double) != 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "continue_from.path={} is invalid; expected a .f64 file of float64 values, as "
        "--raw writes it",
        source.path.string());
  }
  Continuation start;
  start.step_index = source.raw_step_index;
  start.state.resize(bytes->size() / sizeof(double));
  std::memcpy(start.state.data(), bytes->data(), bytes->size());
  return start;
}

Result<Continuation> load_restart_file(const std::filesystem::path& path) {
  Result<RestartState> restart = read_restart_file(path);
  if (!restart) {
    return make_error(restart.error().code, "continue_from.path={}: {}", path.string(),
                      restart.error().message);
  }
  Continuation start;
  start.step_index = restart->step_index;
  start.state = std::move(restart->values);
  start.earlier_job = LoadedJob{path.string(), std::move(restart->job), {}, {}};
  start.earlier_job->bundle_run_id = restart->run_id;
  start.error_bound = restart->error_bound;
  return start;
}

// If the continuation `is_submitted`, a run that has failed or was cancelled counts as active.
Result<Continuation> download_saved_state(const RemoteRun& run, const ContinuationSource& source,
                                          bool is_submitted = false) {
  const Result<json> status = run.get_status("?job=1");
  RETURN_IF_ERROR(status);
  const std::string run_state = status->at("state");
  const bool is_complete = run_state == "complete";
  const bool needs_final_state = !source.slice_selector && !is_complete;
  if (needs_final_state &&
      ((is_final_state(run_state) && !is_submitted) || source.starts_new_chain)) {
    return make_error(ErrorCode::kConflict,
                      "continue_from=\"{0}\" is {1}; expected a {2}complete run, or one of its {3} "
                      "saved slices, as in {{ run = \"{0}\", slice = \"last\" }}",
                      run.get_id(), run_state, source.starts_new_chain ? "" : "queued, running or ",
                      status->at("accepted_count").get<int>());
  }
  Result<LoadedJob> earlier_job = download_job(run, *status);
  RETURN_IF_ERROR(earlier_job);
  replace_lost_data_sets(run.get_client(), *earlier_job);
  const pb::Problem& problem = earlier_job->get_problem();
  Continuation start;
  start.step_index = problem.first_step_index() + problem.step_count();
  start.earlier_job = *earlier_job;
  if (source.starts_new_chain) start.earlier_job->bundle_run_id = run.get_id();
  revert_to_given_keys(start.earlier_job->job);
  start.may_lack_files =
      has_command_model(problem) &&
      may_lack_restart_files(problem, problem.model().version(), start.step_index);
  if (needs_final_state) return start;

  Result<std::vector<SavedSlice>> slices = std::vector<SavedSlice>();
  // Any slices of a queued job would belong to the job with which its run has started since.
  if (!earlier_job->job.awaits_predecessor())
    slices = list_checked_slices(run, problem, is_complete);
  RETURN_IF_ERROR(slices);
  const Result<int> slice_index =
      select_saved_slice(source.slice_selector.value_or(kLastSavedSlice), run.get_id(),
                         static_cast<int>(slices->size()), !is_final_state(run_state));
  RETURN_IF_ERROR(slice_index);
  start.step_index = get_end_step_index(problem, *slice_index);
  start.error_bound = compute_total_error_bounds(problem, earlier_job->job.inherited_error_bound(),
                                                 list_certificates(*slices))[*slice_index];
  if (!source.starts_new_chain) {
    RETURN_IF_ERROR(check_inheritable_bound(
        earlier_job->job, status->value("bounds_disproved_by", ""), start.error_bound));
  }
  const SavedSlice& slice = (*slices)[*slice_index];
  if (has_command_model(problem)) {
    start.archive = slice.certificate.output();
    return start;
  }
  Result<std::vector<double>> state =
      run.download_blob(slice.certificate.output(), slice.holder_urls);
  RETURN_IF_ERROR(state);
  start.state = *std::move(state);
  return start;
}

// The submitted job has the grid and the open edges with which to read the inputs again.
Result<Continuation> download_submitted_job(Connection& connection, const std::string& request_id,
                                            const RemoteRun& predecessor,
                                            const ContinuationSource& source, const Error& error) {
  if (error.code != ErrorCode::kNotFound && error.code != ErrorCode::kConflict) return error;
  const Result<json> status = find_submitted_continuation(
      connection, request_id, source.starts_new_chain ? "" : predecessor.get_id());
  if (!status) return status.error().code == ErrorCode::kNotFound ? error : status.error();
  // Earlier releases stored no such digest. The node then compares the queued job itself.
  if (!status->contains("overrides_sha256") && status->at("run_id") == compute_run_id(request_id)) {
    if (Result<Continuation> start =
            download_saved_state(predecessor, source, /*is_submitted=*/true))
      return start;
  }
  const Result<RemoteRun> run = connection.get_run(status->at("run_id"));
  RETURN_IF_ERROR(run);
  Result<LoadedJob> job = download_job(*run, *status);
  RETURN_IF_ERROR(job);
  Continuation start;
  start.earlier_job = *std::move(job);
  start.predecessor_error = error;
  return start;
}

Result<Continuation> load_source(const ContinuationSource& source, Connection& connection,
                                 const std::string& request_id) {
  if (source.kind == Kind::kNone) return Continuation();
  if (source.kind == Kind::kRawFile) return load_raw_file(source);
  if (source.kind == Kind::kRestartFile)
    return is_directory(source.path) ? load_slice_directory(source)
                                     : load_restart_file(source.path);
  const Result<RemoteRun> run = connection.get_run(source.run_id);
  RETURN_IF_ERROR(run);
  const std::string predecessor_id = source.starts_new_chain ? "" : run->get_id();
  Result<Continuation> start = download_saved_state(*run, source);
  if (!start && !request_id.empty())
    start = download_submitted_job(connection, request_id, *run, source, start.error());
  if (start) start->predecessor_run_id = predecessor_id;
  return start;
}

}  // namespace

Result<Continuation> load_continuation(const ContinuationSource& source, Connection& connection,
                                       const std::string& request_id) {
  Result<Continuation> start = load_source(source, connection, request_id);
  RETURN_IF_ERROR(start);
  const std::optional<LoadedJob>& earlier_job = start->earlier_job;
  if (source.allows_unverified || source.starts_new_chain || !earlier_job ||
      !(start->may_lack_files || has_unverifiable_model(earlier_job->job))) {
    return start;
  }
  if (!request_id.empty()) {  // A repeated submission creates no run.
    const Result<json> status =
        find_submitted_continuation(connection, request_id, start->predecessor_run_id);
    if (status) return start;
    if (status.error().code != ErrorCode::kNotFound) return status.error();
  }
  if (start->may_lack_files) {
    return make_error(
        ErrorCode::kConflict,
        "{} may lack restart files that a wildcard of model.state matches, since release 0.5.0 "
        "dropped those that a launch did not rewrite; if the model reads only the files of its "
        "last launch, set unverified = true in continue_from = {{ run }} or {{ path }}",
        earlier_job->source);
  }
  return make_error(ErrorCode::kConflict,
                    "{} has neither the clock nor the coordinates of model {}, since its release "
                    "did not store them; if the model's step duration and grid are unchanged, set "
                    "unverified = true in continue_from = {{ run }} or {{ path }}",
                    earlier_job->source, earlier_job->get_problem().model().name());
}

Result<void> require_initial_state(const LoadedJob& job, std::string_view operation) {
  if (!job.job.awaits_predecessor()) return {};
  return job.attribute_error(make_error(ErrorCode::kConflict,
                                        "continue_from=\"{}\" is still active; expected a complete "
                                        "run, because {} needs its final state",
                                        job.job.predecessor_run_id(), operation));
}

}  // namespace parareal::cli
