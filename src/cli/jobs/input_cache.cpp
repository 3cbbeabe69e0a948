#include "cli/jobs/input_cache.h"

#include "netcdf/ocean_inputs.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

// Moves the keys that netcdf::read_model_inputs reads from `model_table` to the result.
json extract_selection(json& model_table) {
  json selection = json::object();
  for (const char* key : {"name", "inputs", "region"}) {
    if (model_table.contains(key)) selection[key] = std::move(model_table[key]);
    model_table.erase(key);
  }
  return selection;
}

}  // namespace

Result<void> InputCache::read_inputs(json& model_table, const std::filesystem::path& job_directory,
                                     LoadedJob& job) {
  for (const json& input : model_table.value("inputs", json::object())) {
    if (input.contains("path") && input["path"].is_string()) {
      job.input_paths.push_back(job_directory / input["path"].get<std::string>());
    }
  }
  json selection = extract_selection(model_table);
  const std::pair key(job_directory, selection);
  if (!entries_.contains(key)) {
    Result<netcdf::InputArrays> arrays = netcdf::read_model_inputs(selection, job_directory);
    RETURN_IF_ERROR(arrays);
    for (auto& [name, array] : *arrays) {
      selection["inputs"][name] = job.add_array(array.shape, std::move(array.values));
    }
    share_arrays(job);
    entries_.emplace(key, Entry{std::move(selection), job.arrays});
  }
  const Entry& entry = entries_.at(key);
  model_table.update(entry.model_table);
  job.arrays = entry.arrays;
  return {};
}

void InputCache::share_arrays(LoadedJob& job) {
  for (auto& [digest, array] : job.arrays) {
    array = shared_arrays_.try_emplace(digest, array).first->second;
  }
}

}  // namespace parareal::cli
