#include "cli/jobs/input_cache.h"

#include <algorithm>
#include <utility>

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

Result<netcdf::ModelInputs> InputCache::read_inputs(json& model_table,
                                                    const std::filesystem::path& job_directory,
                                                    const Reader& read, LoadedJob& job,
                                                    const netcdf::InputArrays& grid) {
  for (const json& input : model_table.value("inputs", json::object())) {
    if (input.contains("path") && input["path"].is_string()) {
      // `read` reports an error, with the name of the input.
      const auto paths = netcdf::expand_path_pattern(job_directory, input["path"]);
      if (paths) std::ranges::copy(*paths, std::back_inserter(job.input_paths));
    }
  }
  json selection = extract_selection(model_table);
  std::pair key(job_directory, selection);
  for (const auto& [name, array] : grid) {
    key.second["grid"][name] = format_hex(compute_digest(array.values));
  }
  if (!entries_.contains(key)) {
    Result<netcdf::ModelInputs> inputs = read(selection);
    RETURN_IF_ERROR(inputs);
    for (auto& [name, array] : std::exchange(inputs->arrays, {})) {
      const Result<json> parts =
          job.add_records(name, array.shape, array.shape[0], std::move(array.values));
      RETURN_IF_ERROR(parts);
      selection["inputs"].update(*parts);
    }
    share_arrays(job);
    entries_.emplace(key, Entry{std::move(selection), job.arrays, *std::move(inputs)});
  }
  const Entry& entry = entries_.at(key);
  model_table.update(entry.model_table);
  job.arrays = entry.arrays;
  job.missing_keys = entry.inputs.missing_keys;
  job.input_report = entry.inputs.report;
  return entry.inputs;
}

void InputCache::share_arrays(LoadedJob& job) {
  for (auto& [digest, array] : job.arrays) {
    array = shared_arrays_.try_emplace(digest, array).first->second;
  }
}

}  // namespace parareal::cli
