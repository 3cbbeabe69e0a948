// What a continuation of an ocean-heat run inherits, and what it may change.
#pragma once

#include "cli/jobs/loaded_job.h"
#include "netcdf/ocean/ocean_inputs.h"

namespace parareal::cli {

// The `grid` of netcdf::read_ocean_inputs. If a job file also defines one, inherit_ocean_model
// compares the two.
netcdf::InputArrays get_inherited_grid(const LoadedJob& earlier_job);

// Gives a boundary_temperature of `document` without `edges` the open edges of `earlier_job`.
void inherit_open_edges(const LoadedJob& earlier_job, nlohmann::json& document);

// The next two take a [model] table before and after its inputs were read.

// Replaces inherit_open_edges for a restart file, which does not record them. Fails if the table
// omits the `edges` of a boundary_temperature that differs from that of `earlier_job`.
Result<void> require_open_edges(const LoadedJob& earlier_job, const nlohmann::json& given_table,
                                const nlohmann::json& table);

// Fails if the table has other layers than `earlier_job`.
Result<void> require_equal_layers(const LoadedJob& earlier_job, const nlohmann::json& given_table,
                                  const nlohmann::json& table);

// As ModelRules::inherit_keys.
Result<void> inherit_ocean_model(const LoadedJob& earlier_job, const nlohmann::json& earlier_table,
                                 nlohmann::json& document);

// Here and below, the arguments are converted tables model.inputs.
bool has_currents(const nlohmann::json& inputs);

// Removes the inputs that `later_inputs` give in the other form: as a series or as one array.
void erase_replaced_inputs(const nlohmann::json& later_inputs, nlohmann::json& earlier_inputs);

// Fails if the job file's `given_inputs` replace one component of currents that are a series, or
// become one. `has_both_components` applies to the replaced currents.
Result<void> require_both_components(const nlohmann::json& given_inputs,
                                     const nlohmann::json& later_inputs,
                                     const nlohmann::json& earlier_inputs,
                                     bool has_both_components);

}  // namespace parareal::cli
