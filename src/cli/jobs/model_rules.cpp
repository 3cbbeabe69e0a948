#include "cli/jobs/model_rules.h"

#include <fmt/ranges.h>

#include "cli/jobs/job_description.h"
#include "cli/jobs/model_inheritance.h"
#include "cli/jobs/ocean/ocean_rules.h"
#include "common/input_parts.h"
#include "job/job_conditions.h"
#include "job/job_json.h"
#include "scheme/model/state_description.h"
#include "worker/loader/built_in_model.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

// Whoever completes the job checks its clock and fields. Doing so here adds the changed keys to an
// error.
Result<void> check_plugin_keys(const KeySet& changed_keys, const json& document,
                               const LoadedJob& job) {
  if (changed_keys.empty()) return {};
  Result<pb::Job> parsed_job = parse_job(document);
  RETURN_IF_ERROR(parsed_job);
  if (lacks_placeholder(*parsed_job)) return {};
  LoadedJob later_job = job;
  later_job.source = fmt::format("with the changed model.{}", fmt::join(changed_keys, ", model."));
  later_job.job = *std::move(parsed_job);
  RETURN_IF_ERROR(describe_model(later_job));
  return {};
}

// Only the plug-in itself knows what its keys and inputs mean.
class PluginRules : public ModelRules {
 public:
  Result<ConvertedInputs> read_inputs(const ContinuationSource&, const std::optional<LoadedJob>&,
                                      const std::filesystem::path& job_directory, InputCache& cache,
                                      json& document, LoadedJob& job) const override {
    const auto read = [&](json& table, SeriesWriter& series) {
      return netcdf::read_plain_inputs(table, job_directory, series.make_consumer());
    };
    Result<ConvertedInputs> inputs = cache.read_data_sets(document["model"], /*is_ocean=*/false);
    RETURN_IF_ERROR(inputs);
    const Result<ConvertedInputs> files =
        cache.read_files(document["model"], job_directory, read, /*context=*/nullptr, job);
    RETURN_IF_ERROR(files);
    merge_inputs(*files, *inputs);
    apply_inputs(*inputs, document["model"], job);
    return inputs;
  }

  std::string find_unrepeated_input(const std::string& name, const json& inputs) const override {
    return inputs.contains(name) || is_later_part(name) ? "" : name;
  }

  Result<void> inherit_keys(const LoadedJob&, const json& earlier_table, json& document,
                            const LoadedJob& job) const override {
    const KeySet given_keys = list_model_keys(document["model"]);
    const KeySet changed_keys = merge_tables(earlier_table, document["model"]);
    document["model"].erase(kDataFilesDigestKey);
    // A changed key, or the input initial_state, may disable an option. Its keys stay in the job
    // for a run that enables it again.
    KeySet optional_keys = list_model_keys(earlier_table);
    for (const std::string& key : given_keys) optional_keys.erase(key);
    optional_keys.erase(kDataFilesDigestKey);
    document["optional_model_keys"] = optional_keys;
    if (document.contains("awaits_predecessor")) document["inherits_model_keys"] = true;
    return check_plugin_keys(changed_keys, document, job);
  }

  Result<std::vector<std::string>> complete_job(const json&, const json&, json&,
                                                LoadedJob&) override {
    return std::vector<std::string>();
  }
};

}  // namespace

std::unique_ptr<ModelRules> make_model_rules(const json& model_name) {
  if (model_name.is_null() || model_name == get_built_in_model().name) return make_ocean_rules();
  return std::make_unique<PluginRules>();
}

}  // namespace parareal::cli
