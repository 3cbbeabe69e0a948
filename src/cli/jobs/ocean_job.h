// The client's part of an ocean-heat job: its start date, the summaries of its split inputs, and
// the keys that have no effect.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/jobs/loaded_job.h"
#include "netcdf/input/ocean_inputs.h"
#include "scheme/scheme.pb.h"

namespace parareal::cli {

// Sets model.start_date of `document` to the date of its initial temperature, unless the job has
// its own clock: a start_date or a first_step.
Result<void> apply_initial_date(const netcdf::ModelInputs& inputs, nlohmann::json& document,
                                LoadedJob& job);

// Replaces apply_initial_date for a job that starts from a raw file at `step_index`.
Result<void> apply_raw_file_date(const netcdf::ModelInputs& inputs, int64_t step_index,
                                 nlohmann::json& document, LoadedJob& job);

// Returns the entry NAME_range of model.inputs if the input `name` needs one, or an empty table.
nlohmann::json add_input_range(const std::string& name, std::span<const double> values,
                               LoadedJob& job);

// Returns a warning for each key of `given_table`, the [model] table of a job file, that does not
// affect the result. `model_table` is that table with its inputs and continuation resolved.
std::vector<std::string> find_ineffective_keys(const nlohmann::json& given_table,
                                               const nlohmann::json& model_table);

// Roughly the peak memory of creating the model and perturbing its state.
double estimate_ocean_memory_bytes(const pb::Problem& problem);

}  // namespace parareal::cli
