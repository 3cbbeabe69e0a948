#include "cli/jobs/job_resolver.h"

#include <pwd.h>
#include <unistd.h>

#include <cstdlib>

#include "cli/jobs/command_job.h"
#include "cli/jobs/job_bundle.h"
#include "cli/jobs/job_description.h"
#include "cli/jobs/job_inheritance.h"
#include "cli/jobs/resubmission.h"
#include "cli/jobs/stored_input_report.h"
#include "job/command_json.h"
#include "job/deadline.h"
#include "job/duration.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "scheme/problem/problem.h"

namespace parareal::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using Kind = ContinuationSource::Kind;

std::string get_user_name() {
  const passwd* user = getpwuid(getuid());
  return user != nullptr ? user->pw_name : std::to_string(getuid());
}

Result<void> resolve_duration(LoadedJob& job) {
  LoadedJob clock_job = job;
  clock_job.job = make_clock_job(job.job);
  if (job.get_problem().model().has_command()) {
    RETURN_IF_ERROR(complete_command_job(clock_job));
  } else {
    RETURN_IF_ERROR(describe_model(clock_job));
  }
  return apply_duration(clock_job.job.state_description().clock(), job.job);
}

Result<std::vector<std::string>> validate_job(ModelRules& rules, const json& given_document,
                                              const json& varied_keys, json& document,
                                              LoadedJob& job) {
  Result<pb::Job> parsed_job = parse_job(document);
  RETURN_IF_ERROR(parsed_job);
  job.job = *std::move(parsed_job);
  Result<std::vector<std::string>> warnings =
      rules.complete_job(given_document, varied_keys, document, job);
  RETURN_IF_ERROR(warnings);
  RETURN_IF_ERROR(validate_problem(job.get_problem()));
  return warnings;
}

// Replaces a local time or a duration by the time stamp that nodes take.
Result<void> resolve_deadline(std::time_t now, json& document) {
  if (!document.contains("deadline")) return {};
  json& value = document["deadline"];
  const Result<std::time_t> deadline_s =
      parse_deadline(value.is_string() ? value.get<std::string>() : value.dump(), now, "deadline");
  RETURN_IF_ERROR(deadline_s);
  value = format_deadline(1000 * *deadline_s);
  return {};
}

}  // namespace

Result<void> apply_file_defaults(const fs::path& path, json& document) {
  document.emplace("name", json::parse(format_json(path.stem().string())));  // As valid UTF-8.
  document.emplace("owner", get_user_name());
  document.emplace("model", json::object());
  return JsonReader(document, "the job").get_object("model").get_result();
}

Result<std::vector<std::string>> JobResolver::resolve_job(json document, const fs::path& path,
                                                          const std::string& request_id,
                                                          const json& varied_keys, LoadedJob& job) {
  RETURN_IF_ERROR(apply_file_defaults(path, document));
  RETURN_IF_ERROR(check_job_file_keys(document));
  RETURN_IF_ERROR(resolve_deadline(start_time_s_, document));
  const json given_document = document;
  RETURN_IF_ERROR(read_model_source(document, path.parent_path(), job));
  const Result<ContinuationSource> source = parse_continuation_source(document, path.parent_path());
  RETURN_IF_ERROR(source);
  Result<Continuation> continuation = load_continuation(*source, connection_, request_id);
  RETURN_IF_ERROR(continuation);

  const std::optional<LoadedJob>& earlier_job = continuation->earlier_job;
  if (earlier_job) document["model"].emplace("name", earlier_job->get_problem().model().name());
  // The Python client writes a temporary job file, and cannot tell whether model.directory is a
  // path.
  const char* job_directory = std::getenv("PARAREAL_JOB_DIRECTORY");
  RETURN_IF_ERROR(read_command_keys(
      document, earlier_job, job_directory ? fs::path(job_directory) : path.parent_path(), job));
  ModelRules& rules = get_rules(document["model"]);
  RETURN_IF_ERROR(
      rules.read_inputs(*source, earlier_job, path.parent_path(), inputs_, document, job));
  if (source->kind == Kind::kRun)
    job.overrides_digest = compute_overrides_digest(document, given_document);
  if (continuation->predecessor_error) {
    job.predecessor_error = continuation->predecessor_error;
    job.job.set_predecessor_run_id(continuation->predecessor_run_id);
    if (document["name"].is_string()) job.job.set_name(document["name"].get<std::string>());
    return std::vector<std::string>();
  }

  std::vector<std::string> inherited_report;
  if (earlier_job) inherited_report = list_inherited_sections(*earlier_job);
  std::vector<std::string> bundle_warnings;
  RETURN_IF_ERROR(choose_model_bundle(given_document, document, earlier_job, job, bundle_warnings));

  RETURN_IF_ERROR(inherit_job(rules, *source, *std::move(continuation), document, job));
  Result<std::vector<std::string>> warnings =
      validate_job(rules, given_document, varied_keys, document, job);
  store_input_report(inherited_report, job);
  inputs_.share_arrays(job.arrays);
  assign_data_set_ids(job);
  if (warnings) RETURN_IF_ERROR(select_nodes_of_cpu_class(job));
  if (warnings && job.job.has_duration() && job.missing_keys.empty())
    RETURN_IF_ERROR(resolve_duration(job));
  if (warnings) std::ranges::move(bundle_warnings, std::back_inserter(*warnings));
  return warnings;
}

ModelRules& JobResolver::get_rules(const json& model_table) {
  static const std::unique_ptr<ModelRules> kCommandRules = make_command_rules();
  if (is_command_table(model_table)) return *kCommandRules;
  const json name = model_table.value("name", json());
  std::unique_ptr<ModelRules>& rules = rules_[name];
  if (!rules) rules = make_model_rules(name);
  return *rules;
}

}  // namespace parareal::cli
