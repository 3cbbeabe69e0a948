#include "cli/jobs/command_job.h"

#include <climits>

#include "bundle/packing/bundle_builder.h"
#include "cli/jobs/job_bundle.h"
#include "cli/jobs/job_model.h"
#include "cli/support/local_isolation.h"
#include "command/command_completion.h"
#include "job/bundle_json.h"
#include "job/command_json.h"
#include "job/job_conditions.h"
#include "scheme/selection/model_id.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

// A table with `command` is complete. Any other overrides single keys and variables.
void inherit_command_keys(const pb::Problem& earlier, json& document) {
  json& table = document["model"];
  if (table.contains("command")) return;
  const json earlier_table = format_command_model(earlier.model().command());
  for (const auto& [key, value] : earlier_table.items()) {
    table.emplace(key, value);
    if (!value.is_object() || !table[key].is_object()) continue;
    for (const auto& [name, entry] : value.items()) table[key].emplace(name, entry);
  }
}

// Whether the table names no other model, and has keys that ocean-heat lacks.
bool is_incomplete_command_table(const json& table) {
  return !table.contains("name") && (table.contains("command") || table.contains("directory"));
}

// read_command_keys has done all that other models do in these steps.
class CommandRules : public ModelRules {
 public:
  Result<ConvertedInputs> read_inputs(const ContinuationSource&, const std::optional<LoadedJob>&,
                                      const std::filesystem::path&, InputCache&, json& document,
                                      LoadedJob&) const override {
    if (document["model"].contains("inputs")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a job with model.command cannot have [model.inputs]; put its files into "
                        "model.directory");
    }
    document["model"]["inputs"] = json::object();
    return ConvertedInputs();
  }

  std::string find_unrepeated_input(const std::string&, const json&) const override { return ""; }

  Result<void> inherit_keys(const LoadedJob&, const json&, json&, const LoadedJob&) const override {
    return {};
  }

  Result<std::vector<std::string>> complete_job(const json&, const json&, json&,
                                                LoadedJob&) override {
    return std::vector<std::string>();
  }
};

}  // namespace

Result<void> read_command_keys(json& document, const std::optional<LoadedJob>& earlier_job,
                               const std::filesystem::path& job_directory, LoadedJob& job) {
  if (earlier_job && has_command_model(earlier_job->get_problem()))
    inherit_command_keys(earlier_job->get_problem(), document);
  json& table = document["model"];
  const bool is_command = is_command_table(table);
  if (!is_command && !is_incomplete_command_table(table)) return {};
  JsonReader reader = JsonReader(document, "the job").get_object("model");
  if (!is_command || !table["command"].front().is_string() ||
      table["command"].front().get<std::string>().empty()) {
    reader.refuse_value("command", R"(an array such as ["mpirun", "-n", "{{slots}}", "./model"])");
    return reader.get_result();
  }
  table.emplace("name", kDefaultCommandModelName);
  const bool has_bundle =
      document.contains(kModelBundleKey) || (earlier_job && earlier_job->part_source);
  if (has_bundle && !table.contains("directory")) return {};
  const std::string name = reader.get_text("name", NAME_MAX);
  const std::string directory = reader.get_text("directory", PATH_MAX, "");
  if (directory.empty()) reader.refuse_value("directory", "the path of the model's files");
  RETURN_IF_ERROR(reader.get_result());
  const Result<std::shared_ptr<const PackedBundle>> packed =
      pack_model(job_directory / directory, name, table["command"].front());
  RETURN_IF_ERROR(packed);
  table.erase("directory");
  job.packed_bundle = *packed;
  const Bundle& bundle = job.packed_bundle->get_bundle();
  document[kModelBundleKey] = format_model_bundle(bundle.digest, bundle.manifest_digest);
  return {};
}

std::unique_ptr<ModelRules> make_command_rules() { return std::make_unique<CommandRules>(); }

Result<void> complete_command_job(LoadedJob& job) {
  const Result<ModelImage> image = load_job_image(job);
  if (!image) return job.attribute_error(image.error());
  const Result<CompletedProblem> completed =
      complete_command_problem(*image, job.get_problem(), job.initial_archive.get());
  if (!completed) return job.attribute_error(completed.error());
  *job.job.mutable_problem() = completed->problem;
  *job.job.mutable_state_description() = completed->state_description;
  job.job.mutable_problem()->mutable_model()->mutable_bundle()->set_isolation(
      get_local_isolation());
  const Result<void> checked = consume_job_conditions(job.job);
  return checked ? checked : job.attribute_error(checked.error());
}

}  // namespace parareal::cli
