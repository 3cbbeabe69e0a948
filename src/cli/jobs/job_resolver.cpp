#include "cli/jobs/job_resolver.h"

#include <pwd.h>
#include <unistd.h>

#include "cli/jobs/job_bundle.h"
#include "cli/jobs/job_inheritance.h"
#include "cli/jobs/model_inheritance.h"
#include "cli/jobs/ocean_job.h"
#include "cli/jobs/resubmission.h"
#include "cli/jobs/stored_input_report.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "scheme/problem/problem.h"
#include "worker/loader/ocean_job_checks.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Kind = ContinuationSource::Kind;

std::string get_user_name() {
  const passwd* user = getpwuid(getuid());
  return user != nullptr ? user->pw_name : std::to_string(getuid());
}

Result<void> apply_file_defaults(const fs::path& path, json& document) {
  document.emplace("name", json::parse(format_json(path.stem().string())));  // As valid UTF-8.
  document.emplace("owner", get_user_name());
  document.emplace("model", json::object());
  return JsonReader(document, "the job").get_object("model").get_result();
}

}  // namespace

Result<std::vector<std::string>> JobResolver::resolve_job(json document, const fs::path& path,
                                                          const std::string& request_id,
                                                          const json& varied_keys, LoadedJob& job) {
  RETURN_IF_ERROR(apply_file_defaults(path, document));
  const json given_document = document;
  RETURN_IF_ERROR(read_model_source(document, path.parent_path(), job));
  const Result<ContinuationSource> source = parse_continuation_source(document, path.parent_path());
  RETURN_IF_ERROR(source);
  Result<Continuation> continuation = load_continuation(*source, connection_, request_id);
  RETURN_IF_ERROR(continuation);

  RETURN_IF_ERROR(read_inputs(*source, *continuation, path.parent_path(), document, job));
  if (source->kind == Kind::kRun)
    job.overrides_digest = compute_overrides_digest(document, given_document);
  if (continuation->predecessor_error) {
    job.predecessor_error = continuation->predecessor_error;
    job.job.set_predecessor_run_id(continuation->predecessor_run_id);
    if (document["name"].is_string()) job.job.set_name(document["name"].get<std::string>());
    return std::vector<std::string>();
  }

  std::vector<std::string> inherited_report;
  if (continuation->earlier_job)
    inherited_report = list_inherited_sections(*continuation->earlier_job);
  if (const auto& earlier_job = continuation->earlier_job;
      earlier_job && source->kind == Kind::kRestartFile) {
    RETURN_IF_ERROR(require_open_edges(*earlier_job, given_document, document));
  }
  std::vector<std::string> bundle_warnings;
  RETURN_IF_ERROR(choose_model_bundle(document, continuation->earlier_job, job, bundle_warnings));
  RETURN_IF_ERROR(inherit_job(*source, *std::move(continuation), document, job));
  Result<std::vector<std::string>> warnings =
      validate_job(given_document, varied_keys, document, job);
  store_input_report(inherited_report, job);
  inputs_.share_arrays(job);
  if (warnings) std::ranges::move(bundle_warnings, std::back_inserter(*warnings));
  return warnings;
}

Result<void> JobResolver::read_inputs(const ContinuationSource& source,
                                      const Continuation& continuation,
                                      const fs::path& job_directory, json& document,
                                      LoadedJob& job) {
  const std::optional<LoadedJob>& earlier_job = continuation.earlier_job;
  if (earlier_job) document["model"].emplace("name", earlier_job->get_problem().model().name());
  netcdf::InputArrays grid;
  if (earlier_job && source.kind == Kind::kRun) {
    inherit_open_edges(*earlier_job, document);
    grid = get_inherited_grid(*earlier_job);
  }
  const Result<netcdf::ModelInputs> inputs =
      inputs_.read_inputs(document["model"], job_directory, job, grid);
  RETURN_IF_ERROR(inputs);
  if (earlier_job) return {};  // It has the start date.
  return source.kind == Kind::kRawFile
             ? apply_raw_file_date(*inputs, source.raw_step_index, document, job)
             : apply_initial_date(*inputs, document, job);
}

Result<std::vector<std::string>> JobResolver::validate_job(const json& given_document,
                                                           const json& varied_keys, json& document,
                                                           LoadedJob& job) {
  Result<pb::Job> parsed_job = parse_job(document);
  RETURN_IF_ERROR(parsed_job);
  job.job = *std::move(parsed_job);
  std::vector<std::string> warnings;
  RETURN_IF_ERROR(currents_.adjust_currents(given_document, document, job, warnings));
  if (const auto causes = find_ineffective_keys(varied_keys, document["model"]); !causes.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{}; expected ensemble.values to vary only keys that change the result",
                      causes.front());
  }
  std::vector<std::shared_ptr<const std::vector<double>>> arrays;
  const auto load_input = [&](int index) -> Result<std::span<const double>> {
    const auto array = job.load_input(job.get_problem().model().inputs(index));
    RETURN_IF_ERROR(array);
    return std::span(*arrays.emplace_back(*array));
  };
  RETURN_IF_ERROR(check_new_ocean_job(job.get_problem(), load_input,
                                      given_document.at("model").contains("start_date")));
  std::ranges::move(find_ineffective_keys(given_document.at("model"), document["model"]),
                    std::back_inserter(warnings));
  RETURN_IF_ERROR(validate_problem(job.get_problem()));
  return warnings;
}

}  // namespace parareal::cli
