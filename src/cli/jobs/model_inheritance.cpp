#include "cli/jobs/model_inheritance.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "cli/jobs/job_description.h"
#include "common/input_parts.h"
#include "job/job_conditions.h"
#include "job/job_json.h"
#include "netcdf/file/input_options.h"
#include "netcdf/input/ocean_field.h"
#include "ocean_heat/ocean_heat.h"
#include "scheme/model/state_description.h"
#include "scheme/problem/ocean_defaults.h"

namespace parareal::cli {
namespace {

using nlohmann::json;
// Keys of a [model] table. That of an input is "inputs.NAME".
using KeySet = std::set<std::string>;

bool is_ocean_heat(const LoadedJob& job) {
  return job.get_problem().model().name() == ocean_heat::get_model().name;
}

// Adds the entries of `earlier_table` that `table` lacks, and returns the keys that differ.
KeySet merge_tables(const json& earlier_table, json& table) {
  KeySet changed_keys;
  const auto merge_entries = [&](const json& earlier, json& later, const std::string& prefix) {
    for (const auto& [key, value] : later.items()) {
      if (value != earlier.value(key, json())) changed_keys.insert(prefix + key);
    }
    for (const auto& [key, value] : earlier.items()) later.emplace(key, value);
  };
  // An input of `table` replaces every part of the earlier one.
  json earlier_inputs = earlier_table.value("inputs", json::object());
  std::erase_if(earlier_inputs.get_ref<json::object_t&>(), [&](const auto& entry) {
    return is_later_part(entry.first) && table["inputs"].contains(remove_part_suffix(entry.first));
  });
  merge_entries(earlier_inputs, table["inputs"], "inputs.");
  merge_entries(earlier_table, table, "");
  changed_keys.erase("inputs");
  changed_keys.erase(fmt::format("inputs.{}", kInitialStateInputName));
  return changed_keys;
}

Error refuse_keys(const KeySet& keys, const LoadedJob& earlier_job, std::string_view property) {
  return make_error(ErrorCode::kInvalidArgument,
                    "model.{} would change the {} of {}, which this job continues; expected the "
                    "value of that run, or none",
                    fmt::join(keys, " or model."), property, earlier_job.source);
}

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

Result<void> inherit_ocean_model(const LoadedJob& earlier_job, const json& earlier_table,
                                 json& document) {
  json& table = document["model"];
  table["inputs"].erase(
      "depth_bounds");  // The earlier run may have the same levels without bounds.
  for (const char* key : {"start_date", "time_offset_s"}) {
    if (normalize_clock_key(table, key) == normalize_clock_key(earlier_table, key))
      table.erase(key);
  }
  const KeySet changed_keys = merge_tables(earlier_table, table);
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

// Whoever completes the job checks its clock and fields. Doing so here adds the changed keys to an
// error.
Result<void> check_plugin_keys(const KeySet& changed_keys, const json& document,
                               const LoadedJob& job) {
  if (changed_keys.empty()) return {};
  Result<pb::Job> parsed_job = parse_job(document);
  RETURN_IF_ERROR(parsed_job);
  if (lacks_placeholder(*parsed_job)) return {};
  LoadedJob later_job = job;
  later_job.source = fmt::format("with the changed model.{}", fmt::join(changed_keys, ", model."));
  later_job.job = *std::move(parsed_job);
  RETURN_IF_ERROR(describe_model(later_job));
  return {};
}

KeySet list_keys(const json& table) {
  KeySet keys;
  for (const auto& [key, value] : table.items()) {
    if (key != "name" && key != "inputs") keys.insert(key);
  }
  const json inputs = table.value("inputs", json::object());
  for (const auto& [name, input] : inputs.items())
    keys.insert(fmt::format("inputs.{}", remove_part_suffix(name)));
  return keys;
}

// Empty if `job` has no such input.
std::span<const double> find_input(const LoadedJob& job, std::string_view name) {
  const auto& inputs = job.get_problem().model().inputs();
  const auto input = std::ranges::find(inputs, name, &pb::ModelInput::name);
  if (input == inputs.end()) return {};
  return *job.arrays.at(input->blob().digest());
}

struct OpenEdges {
  std::vector<std::string_view> names;
  std::vector<double> wall_flags;  // See netcdf::kWallFlagsName.
};

// An open column has a surface value in every record, so the array's first row shows all of them.
OpenEdges find_open_edges(const LoadedJob& job) {
  std::span<const double> values = find_input(job, "boundary_temperature");
  if (values.empty()) return {};
  OpenEdges edges;
  for (const std::string_view name : netcdf::kEdgeNames) {
    const bool is_zonal = name == "south" || name == "north";
    const size_t point_count = find_input(job, is_zonal ? "longitude" : "latitude").size();
    const auto is_present = [](double value) { return !std::isnan(value); };
    const bool is_open = std::ranges::any_of(values.first(point_count), is_present);
    if (is_open) edges.names.push_back(name);
    for (const double value : values.first(point_count))
      edges.wall_flags.push_back(is_open && !is_present(value) ? 1 : 0);
    values = values.subspan(point_count);
  }
  return edges;
}

}  // namespace

void inherit_open_edges(const LoadedJob& earlier_job, json& document) {
  const json::json_pointer input("/model/inputs/boundary_temperature");
  if (!is_ocean_heat(earlier_job) || !document.contains(input / "path") ||
      document.contains(input / "edges")) {
    return;
  }
  const std::vector<std::string_view> edges = find_open_edges(earlier_job).names;
  if (edges.empty()) return;
  document[input / "edges"] = edges;
  if (edges.size() < netcdf::kEdgeNames.size()) document["inherits_edges"] = true;
}

netcdf::InputArrays get_inherited_grid(const LoadedJob& earlier_job) {
  if (!is_ocean_heat(earlier_job)) return {};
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

Result<void> require_open_edges(const LoadedJob& earlier_job, const json& given_document,
                                const json& document) {
  const json::json_pointer input("/model/inputs/boundary_temperature");
  const json earlier_document = format_job(earlier_job.job);
  if (!is_ocean_heat(earlier_job) || !earlier_document.contains(input) ||
      !document.contains(input) || given_document.contains(input / "edges") ||
      document[input] == earlier_document[input]) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.boundary_temperature differs from that of {}; expected its key "
                    "edges, because a restart file does not record the open ones",
                    earlier_job.source);
}

Result<void> keep_repeated_inputs(const json& inputs, LoadedJob& earlier_job) {
  pb::ModelSpecification& model = *earlier_job.job.mutable_problem()->mutable_model();
  KeySet missing_names;
  for (pb::ModelInput& input : std::exchange(*model.mutable_inputs(), {})) {
    const std::string name = input.name();
    if (inputs.contains(name)) {
      // inherit_ocean_model would inherit it.
      if (is_ocean_heat(earlier_job) && name == "depth_bounds" &&
          inputs[name]["sha256"] != format_hex(input.blob().digest())) {
        return refuse_keys({"inputs", "region"}, earlier_job, "grid");
      }
      *model.add_inputs() = std::move(input);
    } else if (is_ocean_heat(earlier_job) ? std::ranges::count(netcdf::kOceanFieldTypes, name,
                                                               &netcdf::OceanFieldType::name) > 0
                                          : !is_later_part(name)) {
      missing_names.insert(name);
    }
  }
  if (missing_names.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs lacks {}, which the job of {} has; expected its [model.inputs] "
                    "and any [model.region] again, because a restart file holds no inputs",
                    fmt::join(missing_names, ", "), earlier_job.source);
}

Result<void> inherit_model(const LoadedJob& earlier_job, json& document, LoadedJob& job) {
  const json earlier_table = format_submittable_job(earlier_job.job).at("model");
  if (document["model"]["name"] != earlier_table.at("name"))
    return refuse_keys({"name"}, earlier_job, "model");
  job.arrays.insert(earlier_job.arrays.begin(), earlier_job.arrays.end());
  job.part_source = earlier_job.part_source;
  if (is_ocean_heat(earlier_job)) return inherit_ocean_model(earlier_job, earlier_table, document);
  const KeySet given_keys = list_keys(document["model"]);
  const KeySet changed_keys = merge_tables(earlier_table, document["model"]);
  document["model"].erase(kDataFilesDigestKey);
  // A changed key may disable an option. Its keys stay in the job for a run that enables it again.
  const auto& unread_keys = earlier_job.get_problem().model().optional_keys();
  KeySet optional_keys = changed_keys.empty() ? KeySet(unread_keys.begin(), unread_keys.end())
                                              : list_keys(earlier_table);
  for (const std::string& key : given_keys) optional_keys.erase(key);
  optional_keys.erase(kDataFilesDigestKey);
  document["optional_model_keys"] = optional_keys;
  return check_plugin_keys(changed_keys, document, job);
}

}  // namespace parareal::cli
