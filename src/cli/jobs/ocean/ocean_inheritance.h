// What a continuation of an ocean-heat run inherits, and what it may change.
#pragma once

#include <set>

#include "cli/jobs/loaded_job.h"
#include "netcdf/ocean/ocean_inputs.h"

namespace parareal::cli {

// The `grid` of netcdf::read_ocean_inputs. If a job file also defines one, inherit_ocean_model
// compares the two.
netcdf::InputArrays get_inherited_grid(const LoadedJob& earlier_job);

struct OpenEdges {
  std::vector<std::string_view> names;
  std::vector<double> wall_flags;  // See netcdf::kWallFlagsName.
};

// `values` start with a record of boundary_temperature. An open column has a surface value in every
// record, so the first row shows all of them.
OpenEdges find_open_edges(std::span<const double> values, size_t nx, size_t ny);
OpenEdges find_open_edges(const LoadedJob& job);

// Whether the conversion of a boundary_temperature with this report had the key `edges`.
bool has_stated_edges(const nlohmann::json& input_report);

// Gives a boundary_temperature of `document` without `edges` the open edges of `earlier_job`.
void inherit_open_edges(const LoadedJob& earlier_job, nlohmann::json& document);

// Below, `given_table` and `table` are a [model] table before and after its inputs were read.

// Replaces inherit_open_edges for a restart file, which does not record them. Fails if `report`
// shows no `edges` for a boundary_temperature that differs from that of `earlier_job`.
Result<void> require_open_edges(const LoadedJob& earlier_job, const nlohmann::json& report,
                                const nlohmann::json& table);

// For a restart file, from which no depth bounds can be inherited. Fails if their absence changes
// the layers. `job` has the arrays of `table`.
Result<void> require_kept_layers(const LoadedJob& earlier_job, const LoadedJob& job,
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

struct ReportedInputs {
  nlohmann::json entries;
  // Of the inputs in their report. If it has neither component, a series counts as both.
  std::set<std::string> names;
};

// Fails if erase_replaced_inputs would drop a component of the currents that `later` lacks.
Result<void> require_kept_components(const ReportedInputs& later, const ReportedInputs& earlier);

}  // namespace parareal::cli
