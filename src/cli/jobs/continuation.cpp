#include "cli/jobs/continuation.h"

#include <cstring>

#include "cli/client/run_checks.h"
#include "cli/jobs/model_inheritance.h"
#include "common/file.h"
#include "common/limits.h"
#include "job/json_reader.h"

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
  Continuation start{step_index, std::vector<double>(bytes->size() / sizeof(double)), {}};
  std::memcpy(start.state.data(), bytes->data(), bytes->size());
  return start;
}

Result<Continuation> download_final_state(const RemoteRun& run) {
  const Result<json> status = run.get_status("?job=1");
  RETURN_IF_ERROR(status);
  if (status->at("state") != "complete") {
    return make_error(ErrorCode::kConflict, "continue_from=\"{}\" is {}; expected a complete run",
                      run.get_id(), status->at("state").get<std::string>());
  }
  Result<LoadedJob> earlier_job = download_job(run, *status);
  RETURN_IF_ERROR(earlier_job);
  const pb::Problem& problem = earlier_job->get_problem();
  const Result<std::vector<SavedSlice>> slices =
      list_checked_slices(run, problem, /*is_complete=*/true);
  RETURN_IF_ERROR(slices);
  Result<std::vector<double>> state =
      run.download_blob(slices->back().certificate.output(), slices->back().holder_urls);
  RETURN_IF_ERROR(state);
  const int64_t step_index = problem.first_step_index() + problem.step_count();
  return Continuation{step_index, *std::move(state), *std::move(earlier_job)};
}

}  // namespace

Result<std::optional<Continuation>> read_continuation(const json& document,
                                                      const std::filesystem::path& job_directory,
                                                      Connection& connection) {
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
    return download_final_state(*run);
  }();
  RETURN_IF_ERROR(continuation);
  return std::optional(*std::move(continuation));
}

Result<void> apply_continuation(Continuation continuation, json& document, LoadedJob& job) {
  document.erase("continue_from");
  document["first_step"] = continuation.step_index;
  const std::vector<int64_t> shape{std::ssize(continuation.state)};
  document["model"]["inputs"][kInitialStateInputName] =
      job.add_array(shape, std::move(continuation.state));
  if (!continuation.earlier_job) return {};
  return inherit_model(*std::move(continuation.earlier_job), document, job);
}

}  // namespace parareal::cli
