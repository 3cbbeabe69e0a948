#include "cli/jobs/continuation.h"

#include <cstring>

#include "cli/client/run_checks.h"
#include "cli/jobs/model_inheritance.h"
#include "cli/jobs/resubmission.h"
#include "common/file.h"
#include "common/limits.h"
#include "job/initial_error.h"
#include "job/job_conditions.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "job/output_json.h"
#include "scheme/certificate/inherited_error.h"
#include "scheme/output/output_plan.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

constexpr size_t kMaxPathSizeBytes = 4096;

Result<Continuation> read_state_file(const json& source,
                                     const std::filesystem::path& job_directory) {
  const json parent{{"continue_from", source}};
  JsonReader reader = JsonReader(parent, "the job").get_object("continue_from");
  const std::filesystem::path path = job_directory / reader.get_text("path", kMaxPathSizeBytes);
  const int64_t step_index = reader.get_integer("step", 0, kMaxStepCount);
  reader.refuse_unread_keys();
  RETURN_IF_ERROR(reader.get_result());

  const Result<std::string> bytes = read_file(path, kMaxBlobSizeBytes);
  RETURN_IF_ERROR(bytes);
  if (path.extension() != ".f64" || bytes->empty() || bytes->size() % sizeof(double) != 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "continue_from.path={} is invalid; expected a .f64 file of float64 values, as "
        "--raw writes it",
        path.string());
  }
  Continuation start{step_index, std::vector<double>(bytes->size() / sizeof(double)), {}, {}};
  std::memcpy(start.state.data(), bytes->data(), bytes->size());
  start.file_path = path;
  start.file_record = read_state_record({path, step_index, compute_digest(start.state)});
  if (!start.file_record) return start;
  const pb::Job& record = *start.file_record;
  start.description = get_state_description(record);
  if (record.problem().first_step_index() == step_index) {
    start.bound = {record.inherited_error_bound(), record.problem()};
  } else {
    start.description.clear_clock();  // The job moves the state in time, as after a spin-up.
  }
  return start;
}

Result<Continuation> download_final_state(const RemoteRun& run) {
  const Result<json> status = run.get_status("?job=1");
  RETURN_IF_ERROR(status);
  const std::string run_state = status->at("state");
  if (is_final_state(run_state) && run_state != "complete") {
    return make_error(ErrorCode::kConflict,
                      "continue_from=\"{}\" is {}; expected a queued, running or complete run",
                      run.get_id(), run_state);
  }
  Result<LoadedJob> earlier_job = download_job(run, *status);
  RETURN_IF_ERROR(earlier_job);
  const pb::Problem& problem = earlier_job->get_problem();
  const int64_t step_index = problem.first_step_index() + problem.step_count();
  Continuation start{step_index, {}, *earlier_job, run.get_id()};
  start.description = get_state_description(earlier_job->job);
  if (run_state != "complete") return start;
  const Result<std::vector<SavedSlice>> slices =
      list_checked_slices(run, problem, /*is_complete=*/true);
  RETURN_IF_ERROR(slices);
  Result<std::vector<double>> state =
      run.download_blob(slices->back().certificate.output(), slices->back().holder_urls);
  RETURN_IF_ERROR(state);
  start.state = *std::move(state);
  if (lacks_inherited_error_bound(earlier_job->job)) return start;
  const double error_bound =
      compute_total_error_bounds(problem, earlier_job->job.inherited_error_bound(),
                                 list_certificates(*slices))
          .back();
  start.bound = {error_bound, problem};
  return start;
}

// The submitted job has the grid and the open edges with which to read the inputs again.
Result<Continuation> download_submitted_job(Connection& connection, const std::string& request_id,
                                            const std::string& predecessor_id, const Error& error) {
  if (error.code != ErrorCode::kNotFound && error.code != ErrorCode::kConflict) return error;
  const Result<json> status = find_submitted_continuation(connection, request_id, predecessor_id);
  if (!status) return status.error().code == ErrorCode::kNotFound ? error : status.error();
  const Result<RemoteRun> run = connection.get_run(status->at("run_id"));
  RETURN_IF_ERROR(run);
  Result<LoadedJob> job = download_job(*run, *status);
  RETURN_IF_ERROR(job);
  Continuation start{job->get_problem().first_step_index(), {}, *job, predecessor_id};
  start.predecessor_error = error;
  return start;
}

// A job that moves a file to another step gives a bound, which it may have copied from the file's
// run without a conversion. A bound of 0 makes the state an exact initial condition.
bool may_have_bound_in_other_norm(const Continuation& continuation, const json& document) {
  const json given_bound = document.value("inherited_error_bound", json());
  return continuation.file_record && !continuation.bound && given_bound.is_number() &&
         given_bound.get<double>() > 0 &&
         (document.contains("tolerances") ||
          !continuation.file_record->problem().variable_tolerances().empty());
}

// Such a run has the given bound, which a repeated submission must have too.
bool has_run_of_earlier_release(Connection& connection, const std::string& request_id) {
  if (request_id.empty()) return false;
  const Result<json> status =
      find_submitted_continuation(connection, request_id, /*predecessor_id=*/"");
  return status && !status->contains("state_description");
}

// Loosens neither the default of `tolerance` nor a value that `document` gives.
void inherit_tolerances(const pb::Problem& earlier, json& document) {
  if (!document.contains("tolerances")) {
    const json given_tolerance = document.value("tolerance", json());
    for (const pb::VariableTolerance& variable : earlier.variable_tolerances()) {
      if (!given_tolerance.is_number() || variable.tolerance() < given_tolerance.get<double>())
        document["tolerances"][variable.name()] = variable.tolerance();
    }
  }
  document.emplace("tolerance", std::min(earlier.tolerance(), kDefaultTolerance));
}

// The number of threads or ranks may affect the bits of the fine solver.
void inherit_slot_count(const pb::Problem& earlier, json& document) {
  if (earlier.slots_per_solve() > 0) document.emplace("slots_per_solve", earlier.slots_per_solve());
}

Result<void> inherit_error_bound(const StateBound& bound, json& document) {
  const Result<pb::Job> job = parse_job(document);
  RETURN_IF_ERROR(job);
  document["inherited_error_bound"] =
      std::max(job->inherited_error_bound(),
               convert_error_bound(bound.error_bound, bound.problem, job->problem()));
  return {};
}

// Adds the ranges of the dimensions that `region` does not limit. An empty table selects all.
void inherit_region(const json& earlier_region, json& region) {
  if (!region.is_object() || region.empty()) return;
  const json given_region = region;
  const std::string suffix = "_index";
  for (const auto& [key, range] : earlier_region.items()) {
    const std::string name =
        key.substr(0, key.size() - (key.ends_with(suffix) ? suffix.size() : 0));
    if (!given_region.contains(name) && !given_region.contains(name + suffix)) region[key] = range;
  }
}

// A table with `means` or `snapshots` is complete. Any other overrides single keys.
void inherit_output(const pb::Job& earlier_job, json& document) {
  const json given_table = document.value("output", json::object());
  if (!earlier_job.problem().has_output_request() || !given_table.is_object() ||
      given_table.contains("means") || given_table.contains("snapshots")) {
    return;
  }
  const pb::OutputRequest& request = earlier_job.problem().output_request();
  json table = format_output_request(request);
  // The default depends on the forcing, which this job may change.
  if (!earlier_job.is_sampling_explicit() && may_have_default_sampling(request))
    table.erase("sampling");
  const json earlier_region = table.value("region", json::object());
  table.update(given_table);
  if (given_table.contains("region")) inherit_region(earlier_region, table["region"]);
  document["output"] = std::move(table);
  document["inherits_output"] = true;
}

}  // namespace

Result<std::optional<Continuation>> read_continuation(json& document,
                                                      const std::filesystem::path& job_directory,
                                                      Connection& connection,
                                                      const std::string& request_id) {
  const json source = document.value("continue_from", json());
  if (source.is_null()) return std::optional<Continuation>();
  if (!(source.is_string() || source.is_object()) || document.contains("first_step") ||
      document.contains(json::json_pointer("/model/inputs") / kInitialStateInputName)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "continue_from={} is invalid; expected a run ID in quotes or {{ path, step }}, "
        "and neither first_step nor model.inputs.initial_state",
        source.dump());
  }
  Result<Continuation> continuation = [&]() -> Result<Continuation> {
    if (source.is_object()) return read_state_file(source, job_directory);
    const Result<RemoteRun> run = connection.get_run(source);
    RETURN_IF_ERROR(run);
    Result<Continuation> start = download_final_state(*run);
    if (start || request_id.empty()) return start;
    return download_submitted_job(connection, request_id, run->get_id(), start.error());
  }();
  RETURN_IF_ERROR(continuation);
  if (may_have_bound_in_other_norm(*continuation, document) &&
      !has_run_of_earlier_release(connection, request_id)) {
    const pb::Job record = continuation->file_record.value_or(pb::Job());
    continuation->bound = {record.inherited_error_bound(), record.problem()};
  }
  if (continuation->earlier_job) inherit_open_edges(*continuation->earlier_job, document);
  return std::optional(*std::move(continuation));
}

Result<void> apply_continuation(Continuation continuation, json& document, LoadedJob& job) {
  if (!continuation.file_path.empty()) job.input_paths.push_back(continuation.file_path);
  document.erase("continue_from");
  document["first_step"] = continuation.step_index;
  // Any other file at step 0 is an initial condition, which has no error.
  if (continuation.earlier_job || continuation.file_record) {
    document["initial_state_description"] =
        format_hex(continuation.description.SerializeAsString());
  }
  if (continuation.state.empty()) {
    document["awaits_predecessor"] = true;
    document["model"].emplace("inputs", json::object());
  } else {
    const std::vector<int64_t> shape{std::ssize(continuation.state)};
    document["model"]["inputs"][kInitialStateInputName] =
        job.add_array(shape, std::move(continuation.state));
  }
  if (continuation.file_record) inherit_slot_count(continuation.file_record->problem(), document);
  if (continuation.earlier_job) {
    document["predecessor_run_id"] = continuation.run_id;
    inherit_slot_count(continuation.earlier_job->get_problem(), document);
    inherit_tolerances(continuation.earlier_job->get_problem(), document);
    inherit_output(continuation.earlier_job->job, document);
    RETURN_IF_ERROR(inherit_model(*std::move(continuation.earlier_job), document, job));
  }
  return continuation.bound ? inherit_error_bound(*continuation.bound, document) : Result<void>();
}

Result<void> require_initial_state(const LoadedJob& job, std::string_view operation) {
  if (!job.job.awaits_predecessor()) return {};
  return job.attribute_error(make_error(ErrorCode::kConflict,
                                        "continue_from=\"{}\" is still active; expected a complete "
                                        "run, because {} needs its final state",
                                        job.job.predecessor_run_id(), operation));
}

}  // namespace parareal::cli
