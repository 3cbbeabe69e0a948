#include "cli/jobs/job_inheritance.h"

#include "cli/jobs/model_inheritance.h"
#include "job/bundle_json.h"
#include "job/inherited_keys.h"
#include "job/job_conditions.h"
#include "job/job_json.h"
#include "job/output_json.h"
#include "scheme/certificate/inherited_error.h"
#include "scheme/output/output_plan.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

using nlohmann::json;
using Kind = ContinuationSource::Kind;

// Loosens neither the default of `tolerance` nor a value that `document` gives.
void inherit_keys(const pb::Problem& earlier, bool starts_new_chain, json& document) {
  if (!document.contains("tolerances")) {
    const json given_tolerance = document.value("tolerance", json());
    for (const pb::VariableTolerance& variable : earlier.variable_tolerances()) {
      if (!given_tolerance.is_number() || variable.tolerance() < given_tolerance.get<double>())
        document["tolerances"][variable.name()] = variable.tolerance();
    }
  }
  json keys = format_inherited_keys(earlier);
  if (starts_new_chain) keys.erase("cpu_class");
  for (const auto& [key, value] : keys.items()) document.emplace(key, value);
}

Result<void> inherit_error_bound(double error_bound, const pb::Problem& earlier, json& document) {
  const Result<pb::Job> job = parse_job(document);
  RETURN_IF_ERROR(job);
  document["inherited_error_bound"] = convert_error_bound(error_bound, earlier, job->problem());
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

void set_start(Continuation& start, json& document, LoadedJob& job) {
  document.erase("continue_from");
  document["first_step"] = start.step_index;
  if (start.archive) {
    document["model"]["inputs"][kInitialStateInputName] = {
        {"shape", json::array({start.archive->size_bytes() / int64_t{sizeof(double)}})},
        {"sha256", format_hex(start.archive->digest())}};
    job.initial_archive = start.archive_file;
    return;
  }
  std::vector<double> state = std::move(start.state);
  if (state.empty()) {
    document["awaits_predecessor"] = true;
    document["model"].emplace("inputs", json::object());
    return;
  }
  const std::vector<int64_t> shape{std::ssize(state)};
  document["model"]["inputs"][kInitialStateInputName] = job.add_array(shape, std::move(state));
}

// The rules of the built-in model refuse each key that would, and a command has no coordinates.
bool may_change_grid(const pb::Job& earlier_job, const json& document) {
  const pb::Problem& earlier = earlier_job.problem();
  if (has_proved_model(earlier) || has_command_model(earlier)) return false;
  const json::json_pointer digest = json::json_pointer() / kModelBundleKey / "sha256";
  json table = document.at("model");
  table.emplace("inputs", json::object());
  return !document.contains(digest) ||
         document[digest] != format_hex(earlier.model().bundle().digest()) ||
         !merge_tables(format_submittable_job(earlier_job).at("model"), table).empty();
}

// The state that starts a chain is exact by definition. Nodes assume that only at step 0.
void start_chain(json& document) {
  if (document.value("first_step", json(0)) != 0 &&
      document.contains(json::json_pointer("/model/inputs") / kInitialStateInputName)) {
    document["inherited_error_bound"] = 0;
  }
}

}  // namespace

Result<void> inherit_job(const ModelRules& rules, const ContinuationSource& source,
                         Continuation continuation, json& document, LoadedJob& job) {
  if (!source.path.empty()) job.input_paths.push_back(source.path);
  const bool has_state = !continuation.state.empty() || continuation.archive;
  if (source.kind != Kind::kNone) set_start(continuation, document, job);
  if (source.kind == Kind::kNone || source.starts_new_chain) start_chain(document);
  if (!continuation.earlier_job) return {};

  LoadedJob& earlier_job = *continuation.earlier_job;
  const pb::Problem& earlier = earlier_job.get_problem();
  if (!source.starts_new_chain) {
    pb::StateDescription description = get_state_description(earlier_job.job);
    description.set_requires_coordinate_ranges(!source.allows_unverified &&
                                               may_change_grid(earlier_job.job, document));
    description.set_allows_unverified(source.allows_unverified && has_command_model(earlier));
    document["initial_state_description"] = format_hex(description.SerializeAsString());
  }
  if (!continuation.predecessor_run_id.empty())
    document["predecessor_run_id"] = continuation.predecessor_run_id;
  inherit_keys(earlier, source.starts_new_chain, document);
  inherit_output(earlier_job.job, document);
  if (source.kind == Kind::kRestartFile)
    RETURN_IF_ERROR(keep_repeated_inputs(rules, document["model"]["inputs"], earlier_job));
  RETURN_IF_ERROR(inherit_model(rules, earlier_job, document, job));
  if (source.starts_new_chain || !has_state) return {};
  return inherit_error_bound(continuation.error_bound, earlier, document);
}

}  // namespace parareal::cli
