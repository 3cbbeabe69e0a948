// Reads the inputs of a batch of jobs, once for all jobs that select the same fields or data sets.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/jobs/data_set_inputs.h"
#include "cli/jobs/series_writer.h"

namespace parareal::cli {

class InputCache {
 public:
  // Receives the keys name, inputs and region of a [model] table, and removes those that it reads.
  using Reader =
      std::function<Result<netcdf::ModelInputs>(nlohmann::json& selection, SeriesWriter& series)>;

  InputCache(Connection& connection, std::shared_ptr<PartStore> parts, bool is_import = false)
      : connection_(connection), parts_(std::move(parts)), is_import_(is_import) {}

  // Removes model.inputs.data_set from `model_table`, a job's [model] table.
  Result<ConvertedInputs> read_data_sets(nlohmann::json& model_table, bool is_ocean);
  // Removes the file references from `model_table`, and adds their paths to `job`. `context` has
  // everything else on which `read` depends.
  Result<ConvertedInputs> read_files(nlohmann::json& model_table,
                                     const std::filesystem::path& job_directory, const Reader& read,
                                     const nlohmann::json& context, LoadedJob& job);
  // Calls `check` unless it has passed for an earlier job with the same `context`.
  Result<void> run_check_once(const nlohmann::json& context,
                              const std::function<Result<void>()>& check);
  // Replaces each array by an equal one of an earlier job, which saves its memory.
  void share_arrays(decltype(LoadedJob::arrays)& arrays);

 private:
  struct Entry {
    nlohmann::json unread_keys;  // Of the selection.
    ConvertedInputs inputs;
  };

  Connection& connection_;
  const std::shared_ptr<PartStore> parts_;
  const bool is_import_;
  // By job directory, context and selection.
  std::map<std::tuple<std::filesystem::path, std::string, std::string>, Entry> entries_;
  std::map<std::vector<std::string>, ConvertedInputs> data_sets_;
  decltype(LoadedJob::arrays) shared_arrays_;
  std::set<nlohmann::json> checked_contexts_;
};

// Adds `later` to `inputs`, in place of the entries with the same names.
void merge_inputs(const ConvertedInputs& later, ConvertedInputs& inputs);

// Makes `inputs` those of `job` and of its [model] table.
void apply_inputs(const ConvertedInputs& inputs, nlohmann::json& model_table, LoadedJob& job);

}  // namespace parareal::cli
