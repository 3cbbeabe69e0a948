// Which [model] keys and inputs of an earlier run a continuation inherits, and which it may change.
#pragma once

#include "cli/jobs/loaded_job.h"
#include "netcdf/input/ocean_inputs.h"

namespace parareal::cli {

// The `grid` of netcdf::read_model_inputs. If a job file also defines one, inherit_model compares
// the two.
netcdf::InputArrays get_inherited_grid(const LoadedJob& earlier_job);

// Gives a boundary_temperature of `document` without `edges` the open edges of `earlier_job`.
void inherit_open_edges(const LoadedJob& earlier_job, nlohmann::json& document);

// Replaces inherit_open_edges for a restart file, which does not record them. Fails if
// `given_document` omits the `edges` of a boundary_temperature that differs in `document`.
Result<void> require_open_edges(const LoadedJob& earlier_job, const nlohmann::json& given_document,
                                const nlohmann::json& document);

// For the job of a restart file, which has no arrays to inherit. Fails unless the table `inputs`
// gives each input of `earlier_job` again, and removes the derived ones that it lacks.
Result<void> keep_repeated_inputs(const nlohmann::json& inputs, LoadedJob& earlier_job);

// Adds the keys and inputs of `earlier_job` that `document` lacks, and their arrays to `job`. Fails
// on a key or input that changes the state's grid, its mask or its model time.
Result<void> inherit_model(const LoadedJob& earlier_job, nlohmann::json& document, LoadedJob& job);

}  // namespace parareal::cli
