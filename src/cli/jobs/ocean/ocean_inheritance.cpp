#include "cli/jobs/ocean/ocean_inheritance.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "cli/jobs/model_inheritance.h"
#include "common/input_parts.h"
#include "job/job_json.h"
#include "netcdf/ocean/stored_input_check.h"
#include "ocean_heat/problem/inputs.h"
#include "scheme/problem/ocean_defaults.h"

namespace parareal::cli {
namespace {

using nlohmann::json;

Result<void> check_ocean_keys(const KeySet& changed_keys, const LoadedJob& earlier_job,
                              const json& earlier_table) {
  const json inputs = earlier_table.value("inputs", json::object());
  const bool is_floor_generated =
      !inputs.contains("initial_temperature") && !inputs.contains("bathymetry");
  for (const std::string& key : changed_keys) {
    if (key == "inputs.longitude" || key == "inputs.latitude" || key == "inputs.depth") {
      return refuse_keys({"inputs", "region"}, earlier_job, "grid");
    }
    if (key == "grid" || key == "dx_m" || key == "depth_m")
      return refuse_keys({key}, earlier_job, "grid");
    if (key == "inputs.initial_temperature" || key == "inputs.bathymetry" ||
        (key == "seed" && is_floor_generated)) {
      return refuse_keys({key}, earlier_job, "coast and sea floor");
    }
    if (key == "start_date" || key == "time_offset_s")
      return refuse_keys({key}, earlier_job, "clock");
  }
  return {};
}

// The value of a clock key of `table` in its normal form, which is null for the default.
json normalize_clock_key(const json& table, const char* key) {
  if (!table.contains(key)) return nullptr;
  Result<pb::Job> job = parse_job({{"steps", 1}, {"slices", 1}, {"model", {{key, table[key]}}}});
  if (!job) return table[key];
  normalize_ocean_keys(*job->mutable_problem());
  return format_job(*job).at("model").value(key, json());
}

// Empty if `job` has no such input.
std::span<const double> find_input(const LoadedJob& job, std::string_view name) {
  const auto& inputs = job.get_problem().model().inputs();
  const auto input = std::ranges::find(inputs, name, &pb::ModelInput::name);
  if (input == inputs.end() || input->is_series()) return {};
  return *job.arrays.at(input->blob().digest());
}

}  // namespace

OpenEdges find_open_edges(std::span<const double> values, size_t nx, size_t ny) {
  if (values.size() < 2 * (nx + ny) || values.empty()) return {};
  OpenEdges edges;
  for (const std::string_view name : netcdf::kEdgeNames) {
    const size_t point_count = name == "south" || name == "north" ? nx : ny;
    const auto is_present = [](double value) { return !std::isnan(value); };
    const bool is_open = std::ranges::any_of(values.first(point_count), is_present);
    if (is_open) edges.names.push_back(name);
    for (const double value : values.first(point_count))
      edges.wall_flags.push_back(is_open && !is_present(value) ? 1 : 0);
    values = values.subspan(point_count);
  }
  return edges;
}

OpenEdges find_open_edges(const LoadedJob& job) {
  std::span<const double> values = find_input(job, "boundary_temperature");
  if (values.empty()) values = find_input(job, ocean_heat::kFirstBoundaryRecordName);
  return find_open_edges(values, find_input(job, "longitude").size(),
                         find_input(job, "latitude").size());
}

bool has_stated_edges(const json& input_report) {
  return input_report.value(json::json_pointer("/decisions/open_edges/source"), "default") !=
         "default";
}

void inherit_open_edges(const LoadedJob& earlier_job, json& document) {
  const json::json_pointer input("/model/inputs/boundary_temperature");
  if (!document.contains(input / "path") || document.contains(input / "edges")) {
    return;
  }
  const std::vector<std::string_view> edges = find_open_edges(earlier_job).names;
  if (edges.empty()) return;
  document[input / "edges"] = edges;
  if (edges.size() < netcdf::kEdgeNames.size()) document["inherits_edges"] = true;
}

netcdf::InputArrays get_inherited_grid(const LoadedJob& earlier_job) {
  const KeySet grid_names{
      "longitude",          "latitude", "depth", "bathymetry", netcdf::kWetFractionName,
      "initial_temperature"};
  netcdf::InputArrays grid;
  for (const pb::ModelInput& input : earlier_job.get_problem().model().inputs()) {
    if (!grid_names.contains(input.name())) continue;
    grid[input.name()] = {{input.shape().begin(), input.shape().end()},
                          *earlier_job.arrays.at(input.blob().digest())};
  }
  if (const OpenEdges edges = find_open_edges(earlier_job); !edges.names.empty())
    grid[netcdf::kWallFlagsName] = {{std::ssize(edges.wall_flags)}, edges.wall_flags};
  return grid;
}

Result<void> require_open_edges(const LoadedJob& earlier_job, const json& report,
                                const json& table) {
  const json::json_pointer input("/inputs/boundary_temperature");
  const json earlier_table = format_job(earlier_job.job).at("model");
  if (!earlier_table.contains(input) || !table.contains(input) ||
      has_stated_edges(report.value(input, json::object())) ||
      table[input] == earlier_table[input]) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.boundary_temperature differs from that of {}; expected its key "
                    "edges, also in the import of a data set, because a restart file does not "
                    "record the open ones",
                    earlier_job.source);
}

Result<void> require_equal_layers(const LoadedJob& earlier_job, const json& given_table,
                                  const json& table) {
  const json::json_pointer input("/inputs/depth_bounds");
  if (!table.contains(input)) return {};
  const json earlier_table = format_job(earlier_job.job).at("model");
  // Earlier releases ignored a file's bounds.
  const bool is_changed = earlier_table.contains(input)
                              ? table[input] != earlier_table[input]
                              : given_table.contains(json::json_pointer("/region/layer_edges_m"));
  if (!is_changed) return {};
  return refuse_keys({"inputs", "region"}, earlier_job, "grid");
}

Result<void> require_kept_layers(const LoadedJob& earlier_job, const LoadedJob& job,
                                 const json& table) {
  const json::json_pointer bounds("/inputs/depth_bounds/sha256"), depth("/inputs/depth/sha256");
  const json earlier_table = format_job(earlier_job.job).at("model");
  if (!earlier_table.contains(bounds) || table.contains(bounds) || !table.contains(depth))
    return {};
  netcdf::InputArrays grid;
  grid["depth"].values = *job.arrays.at(*parse_digest(table[depth].get<std::string>()));
  if (earlier_table[bounds] == format_hex(compute_digest(netcdf::compute_layer_edges(grid))))
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs lacks the depth bounds of {}, which would change the layers of "
                    "its grid; expected a file with those bounds, or model.region.layer_edges_m",
                    earlier_job.source);
}

Result<void> inherit_ocean_model(const LoadedJob& earlier_job, const json& earlier_table,
                                 json& document) {
  json& table = document["model"];
  table["inputs"].erase("depth_bounds");  // See require_equal_layers.
  for (const char* key : {"start_date", "time_offset_s"}) {
    if (normalize_clock_key(table, key) == normalize_clock_key(earlier_table, key))
      table.erase(key);
  }
  json kept_table = earlier_table;
  if (kept_table.contains("inputs")) erase_replaced_inputs(table["inputs"], kept_table["inputs"]);
  const KeySet changed_keys = merge_tables(kept_table, table);
  RETURN_IF_ERROR(check_ocean_keys(changed_keys, earlier_job, earlier_table));
  if (changed_keys.contains("dt_s") && table["dt_s"].is_number()) {
    // Step n is at time_offset_s + n * dt_s, and both runs must agree at n = first_step.
    table["time_offset_s"] =
        earlier_table.value("time_offset_s", 0.0) +
        document["first_step"].get<double>() *
            (earlier_table.at("dt_s").get<double>() - table["dt_s"].get<double>());
  }
  return {};
}

bool has_currents(const json& inputs) {
  return inputs.contains("eastward_velocity") || inputs.contains("northward_velocity") ||
         inputs.contains(ocean_heat::kFaceVelocitiesName);
}

void erase_replaced_inputs(const json& later_inputs, json& earlier_inputs) {
  const auto is_series = [](const json& inputs, const char* name) {
    return inputs.contains(name) && inputs[name].contains("index_sha256");
  };
  std::vector<std::string_view> prefixes;
  for (const char* name : {"surface_temperature", "surface_heat_flux", "boundary_temperature"}) {
    if (is_series(later_inputs, name) ||
        (later_inputs.contains(name) && is_series(earlier_inputs, name)))
      prefixes.emplace_back(name);
  }
  if (has_currents(later_inputs)) prefixes.emplace_back(ocean_heat::kFaceVelocitiesName);
  if (later_inputs.contains(ocean_heat::kFaceVelocitiesName))
    prefixes.insert(prefixes.end(), {"eastward_velocity", "northward_velocity", "velocity_"});
  std::erase_if(earlier_inputs.get_ref<json::object_t&>(), [&](const auto& entry) {
    return std::ranges::any_of(
        prefixes, [&](std::string_view prefix) { return entry.first.starts_with(prefix); });
  });
}

Result<void> require_kept_components(const ReportedInputs& later, const ReportedInputs& earlier) {
  const char* series_name = ocean_heat::kFaceVelocitiesName;
  const json later_series = later.entries.value(series_name, json());
  // Without any series, each component is an input of its own.
  if (!has_currents(later.entries) || later_series == earlier.entries.value(series_name, json()))
    return {};
  const auto list_components = [&](const ReportedInputs& inputs) {
    const bool is_series = inputs.entries.contains(series_name);
    const std::set<std::string> all_names{"eastward_velocity", "northward_velocity"};
    std::set<std::string> names = all_names;
    std::erase_if(names, [&](const std::string& name) {
      return is_series ? !inputs.names.contains(name) : !inputs.entries.contains(name);
    });
    return is_series && names.empty() ? all_names : names;
  };
  const std::set<std::string> later_names = list_components(later);
  if (std::ranges::includes(later_names, list_components(earlier))) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs gives only {}, which would drop the other component of the "
                    "earlier currents, because a series stores them together; expected both "
                    "eastward_velocity and northward_velocity",
                    fmt::join(later_names, ", "));
}

}  // namespace parareal::cli
