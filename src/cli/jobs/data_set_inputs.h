// The inputs that a job takes from data sets, and the description in which a data set lists them.
#pragma once

#include "cli/client/connection.h"
#include "cli/jobs/loaded_job.h"
#include "netcdf/input/model_inputs.h"

namespace parareal::cli {

// The key of model.inputs that names data sets.
inline constexpr const char* kDataSetKey = "data_set";

// One data set as it was imported.
struct ImportedDataSet {
  std::string name;
  nlohmann::json entries;  // Of model.inputs.
  nlohmann::json reports;  // By the name of the input.
};

// Converted inputs, from files or from data sets.
struct ConvertedInputs {
  nlohmann::json entries = nlohmann::json::object();  // Of model.inputs.
  decltype(LoadedJob::arrays) arrays{};
  SeriesSources series{};
  netcdf::ModelInputs details{};  // Without arrays.
  nlohmann::json region{};        // model.region of their conversion, or null.
  bool is_ocean = false;          // Otherwise they are the unconverted variables of a plug-in.
  std::vector<ImportedDataSet> data_sets{};
};

// The sections of `addition` replace those of `report`.
void merge_input_reports(const nlohmann::json& addition, nlohmann::json& report);

nlohmann::json describe_data_set(const ConvertedInputs& inputs);

// Removes model.inputs.data_set from `model_table`, and returns its names. A table with that key is
// an input.
Result<std::vector<std::string>> extract_data_set_names(nlohmann::json& model_table);

// Downloads everything but the parts of series. Fails if two data sets differ in an input.
Result<ConvertedInputs> download_data_sets(Connection& connection,
                                           const std::vector<std::string>& names);

// Fills job.series for the job of a run.
Result<void> download_series_indexes(const RemoteRun& run, LoadedJob& job);

// Gives each series of a lost data set the ID of a complete one that has it, such as the repeated
// import. If it finds none, the cluster refuses a job that inherits the series.
void replace_lost_data_sets(ClusterClient& client, LoadedJob& job);

// Sets job.data_set_ids to those that store the job's series.
void assign_data_set_ids(LoadedJob& job);

}  // namespace parareal::cli
