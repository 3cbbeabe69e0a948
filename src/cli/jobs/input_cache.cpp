#include "cli/jobs/input_cache.h"

#include <algorithm>
#include <utility>

#include "job/json_reader.h"
#include "netcdf/file/path_pattern.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

// Moves the keys that a reader receives from `model_table` to the result.
json extract_selection(json& model_table) {
  json selection = json::object();
  for (const char* key : {"name", "inputs", "region"}) {
    if (model_table.contains(key)) selection[key] = std::move(model_table[key]);
    model_table.erase(key);
  }
  return selection;
}

}  // namespace

Result<ConvertedInputs> InputCache::read_data_sets(json& model_table, bool is_ocean) {
  const Result<std::vector<std::string>> names = extract_data_set_names(model_table);
  RETURN_IF_ERROR(names);
  if (names->empty()) return ConvertedInputs{.is_ocean = is_ocean};
  if (!data_sets_.contains(*names)) {
    Result<ConvertedInputs> inputs = download_data_sets(connection_, *names);
    RETURN_IF_ERROR(inputs);
    data_sets_.emplace(*names, *std::move(inputs));
  }
  if (data_sets_.at(*names).is_ocean == is_ocean) return data_sets_.at(*names);
  return make_error(ErrorCode::kInvalidArgument,
                    "data set {:?} was imported for {}, whose inputs are converted in another way; "
                    "import the files with this job's model",
                    names->front(), is_ocean ? "a plug-in" : "ocean-heat");
}

Result<ConvertedInputs> InputCache::read_files(json& model_table,
                                               const std::filesystem::path& job_directory,
                                               const Reader& read, const json& context,
                                               LoadedJob& job) {
  for (const json& input : model_table.value("inputs", json::object())) {
    if (input.contains("path") && input["path"].is_string()) {
      // `read` reports an error, with the name of the input.
      const auto paths = netcdf::expand_path_pattern(job_directory, input["path"]);
      if (paths) std::ranges::copy(*paths, std::back_inserter(job.input_paths));
    }
  }
  json selection = extract_selection(model_table);
  const std::tuple key(job_directory, format_json(context), format_json(selection));
  if (!entries_.contains(key)) {
    const json region = selection.value("region", json());
    LoadedJob owner;
    SeriesWriter writer(parts_, is_import_, owner);
    Result<netcdf::ModelInputs> inputs = read(selection, writer);
    RETURN_IF_ERROR(inputs);
    if (!inputs->status) {
      job.missing_keys = inputs->missing_keys;
      return inputs->status.error();
    }
    for (auto& [name, array] : std::exchange(inputs->arrays, {}))
      writer.add_array(name, array.shape, std::move(array.values));
    share_arrays(owner.arrays);
    entries_.emplace(key, Entry{std::move(selection),
                                {writer.get_entries(), std::move(owner.arrays),
                                 std::move(owner.series), *std::move(inputs), region}});
  }
  model_table.update(entries_.at(key).unread_keys);
  return entries_.at(key).inputs;
}

Result<void> InputCache::run_check_once(const json& context,
                                        const std::function<Result<void>()>& check) {
  if (checked_contexts_.contains(context)) return {};
  RETURN_IF_ERROR(check());
  checked_contexts_.insert(context);
  return {};
}

void InputCache::share_arrays(decltype(LoadedJob::arrays)& arrays) {
  for (auto& [digest, array] : arrays) {
    array = shared_arrays_.try_emplace(digest, array).first->second;
  }
}

void merge_inputs(const ConvertedInputs& later, ConvertedInputs& inputs) {
  inputs.entries.update(later.entries);
  inputs.arrays.insert(later.arrays.begin(), later.arrays.end());
  inputs.series.insert(later.series.begin(), later.series.end());
  std::ranges::copy(later.details.missing_keys, std::back_inserter(inputs.details.missing_keys));
  if (later.entries.contains("initial_temperature"))
    inputs.details.initial_date = later.details.initial_date;
  merge_input_reports(later.details.report, inputs.details.report);
  if (!later.region.is_null()) inputs.region = later.region;
}

void apply_inputs(const ConvertedInputs& inputs, json& model_table, LoadedJob& job) {
  if (!inputs.entries.empty()) model_table["inputs"] = inputs.entries;
  job.arrays = inputs.arrays;
  job.series = inputs.series;
  job.missing_keys = inputs.details.missing_keys;
  job.input_report = inputs.details.report;
}

}  // namespace parareal::cli
