#include "cli/jobs/model_inheritance.h"

#include <fmt/ranges.h>

#include "common/input_parts.h"
#include "job/job_json.h"

namespace parareal::cli {

using nlohmann::json;

KeySet list_model_keys(const json& table) {
  KeySet keys;
  for (const auto& [key, value] : table.items()) {
    if (key != "name" && key != "inputs") keys.insert(key);
  }
  const json inputs = table.value("inputs", json::object());
  for (const auto& [name, input] : inputs.items())
    keys.insert(fmt::format("inputs.{}", remove_part_suffix(name)));
  return keys;
}

KeySet merge_tables(const json& earlier_table, json& table) {
  KeySet changed_keys;
  const auto merge_entries = [&](const json& earlier, json& later, const std::string& prefix) {
    for (const auto& [key, value] : later.items()) {
      if (value != earlier.value(key, json())) changed_keys.insert(prefix + key);
    }
    for (const auto& [key, value] : earlier.items()) later.emplace(key, value);
  };
  // An input of `table` replaces every part of the earlier one.
  json earlier_inputs = earlier_table.value("inputs", json::object());
  std::erase_if(earlier_inputs.get_ref<json::object_t&>(), [&](const auto& entry) {
    return is_later_part(entry.first) && table["inputs"].contains(remove_part_suffix(entry.first));
  });
  merge_entries(earlier_inputs, table["inputs"], "inputs.");
  merge_entries(earlier_table, table, "");
  changed_keys.erase("inputs");
  changed_keys.erase(fmt::format("inputs.{}", kInitialStateInputName));
  return changed_keys;
}

Error refuse_keys(const KeySet& keys, const LoadedJob& earlier_job, std::string_view property) {
  return make_error(ErrorCode::kInvalidArgument,
                    "model.{} would change the {} of {}, which this job continues; expected the "
                    "value of that run, or none",
                    fmt::join(keys, " or model."), property, earlier_job.source);
}

Result<void> keep_repeated_inputs(const ModelRules& rules, const json& inputs,
                                  LoadedJob& earlier_job) {
  pb::ModelSpecification& model = *earlier_job.job.mutable_problem()->mutable_model();
  KeySet missing_names;
  for (pb::ModelInput& input : std::exchange(*model.mutable_inputs(), {})) {
    missing_names.insert(rules.find_unrepeated_input(input.name(), inputs));
    if (inputs.contains(input.name())) *model.add_inputs() = std::move(input);
  }
  missing_names.erase("");
  if (missing_names.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs lacks {}, which the job of {} has; expected its [model.inputs] "
                    "and any [model.region] again, because a restart file holds no inputs",
                    fmt::join(missing_names, ", "), earlier_job.source);
}

Result<void> inherit_model(const ModelRules& rules, const LoadedJob& earlier_job, json& document,
                           LoadedJob& job) {
  const json earlier_table = format_submittable_job(earlier_job.job).at("model");
  if (document["model"]["name"] != earlier_table.at("name"))
    return refuse_keys({"name"}, earlier_job, "model");
  job.arrays.insert(earlier_job.arrays.begin(), earlier_job.arrays.end());
  job.series.insert(earlier_job.series.begin(), earlier_job.series.end());
  job.part_source = earlier_job.part_source;
  return rules.inherit_keys(earlier_job, earlier_table, document, job);
}

}  // namespace parareal::cli
