#include "cli/jobs/ocean/ocean_input_reader.h"

#include <cmath>

#include "cli/jobs/ocean/adjustment_limits.h"
#include "cli/jobs/ocean/data_set_basin.h"
#include "cli/jobs/ocean/ocean_inheritance.h"
#include "cli/jobs/ocean/ocean_series.h"
#include "cli/jobs/stored_input_report.h"
#include "job/job_json.h"
#include "job/json_reader.h"

namespace parareal::cli {
namespace {

using nlohmann::json;
using Kind = ContinuationSource::Kind;

netcdf::InputArrays select_basin_arrays(const json& entries,
                                        const decltype(LoadedJob::arrays)& arrays) {
  netcdf::InputArrays selection;
  for (const auto& [name, entry] : entries.items()) {
    if (!is_basin_input(name) || !entry.contains("sha256")) continue;
    const Digest digest = *parse_digest(entry["sha256"].get<std::string>());
    add_basin_arrays({{name, {entry.at("shape"), *arrays.at(digest)}}}, selection);
  }
  return selection;
}

// The keys that generate the levels or the floor. Members that differ in others share their inputs.
json select_basin_keys(const json& table, const json& earlier_table, const OceanBasin& basin) {
  const auto has_input = [&](const char* name) {
    return table.value("inputs", json()).contains(name) || basin.arrays.contains(name);
  };
  json keys = json::object();
  if (has_input("initial_temperature") || has_input("bathymetry") ||
      !(has_input("eastward_velocity") || has_input("northward_velocity"))) {
    return keys;
  }
  for (const char* key : {"grid", "dx_m", "depth_m", "seed"}) {
    if (earlier_table.contains(key)) keys[key] = earlier_table[key];
    if (table.contains(key)) keys[key] = table[key];
  }
  return keys;
}

// The inputs of the data sets were checked and adjusted for their own grid, coast and floor.
Result<void> require_equal_basin(const ConvertedInputs& stored, const netcdf::InputArrays& basin,
                                 const ConvertedInputs& files) {
  const auto is_missing = [](double value) { return std::isnan(value); };
  for (const auto& [name, array] : select_basin_arrays(files.entries, files.arrays)) {
    if (name == ocean_heat::kFirstBoundaryRecordName ||
        files.entries.at(name) == stored.entries.value(name, json())) {
      continue;
    }
    if (name == "initial_temperature" && basin.contains(name) &&
        std::ranges::equal(array.values, basin.at(name).values, {}, is_missing, is_missing)) {
      continue;
    }
    return make_error(
        ErrorCode::kInvalidArgument,
        "the {} of the job's files would change the grid, coast or sea floor of "
        "model.inputs.{}; expected those of the data set, or import the files with it",
        name, kDataSetKey);
  }
  return {};
}

ReportedInputs get_reported_inputs(const ConvertedInputs& inputs) {
  ReportedInputs reported{inputs.entries, {}};
  for (const json reports = inputs.details.report.value("inputs", json::object());
       const auto& [name, report] : reports.items()) {
    reported.names.insert(name);
  }
  return reported;
}

Result<ConvertedInputs> read_files(const OceanBasin& basin, const netcdf::InputArrays& grid,
                                   const netcdf::StoredLayers& stored_layers,
                                   const std::filesystem::path& job_directory, InputCache& cache,
                                   json& table, LoadedJob& job) {
  const auto read = [&](json& selection, SeriesWriter& writer) -> Result<netcdf::ModelInputs> {
    const json given_table = selection;
    OceanSeriesEncoder encoder(basin, writer);
    Result<netcdf::ModelInputs> inputs = netcdf::read_ocean_inputs(
        selection, job_directory, grid,
        writer.make_consumer(std::bind_front(&OceanSeriesEncoder::encode_streams, &encoder)),
        stored_layers);
    if (!inputs || !inputs->status || encoder.get_adjustment_sizes().empty()) return inputs;
    const AdjustmentSummary summary = summarize_adjustment(encoder.get_adjustment_sizes());
    const AdjustmentLimits limits = list_adjustment_limits(given_table);
    report_adjustment(summary, limits, inputs->report);
    RETURN_IF_ERROR(limit_adjustment(summary, limits, inputs->missing_keys));
    return inputs;
  };
  json context{{"keys", basin.keys}, {"ignores_depth_bounds", basin.ignores_depth_bounds}};
  if (stored_layers.bounds_sha256) context["bounds_sha256"] = *stored_layers.bounds_sha256;
  if (!table.value("inputs", json()).empty()) {
    for (const auto& [name, array] : basin.arrays)
      context["basin"][name] = format_hex(compute_digest(array.values));
    for (const auto& [name, array] : grid)
      context["grid"][name] = format_hex(compute_digest(array.values));
  }
  return cache.read_files(table, job_directory, read, context, job);
}

}  // namespace

Result<ConvertedInputs> collect_ocean_inputs(const ContinuationSource& source,
                                             const std::optional<LoadedJob>& earlier_job,
                                             const std::filesystem::path& job_directory,
                                             InputCache& cache, json& document, LoadedJob& job) {
  json& table = document["model"];
  Result<ConvertedInputs> inputs = cache.read_data_sets(table, /*is_ocean=*/true);
  RETURN_IF_ERROR(inputs);
  const json given_inputs = table.value("inputs", json());
  const bool has_data_set = !inputs->entries.empty();
  const bool is_run_continued = earlier_job && source.kind == Kind::kRun;
  const json earlier_table =
      earlier_job ? format_job(earlier_job->job).at("model") : json::object();
  const json earlier_inputs = earlier_table.value("inputs", json::object());

  OceanBasin basin{.ignores_depth_bounds = earlier_job && !earlier_inputs.contains("depth_bounds")};
  if (is_run_continued && earlier_inputs.contains("initial_temperature") &&
      inputs->entries.erase("initial_temperature") > 0) {
    // That run may have started at another date. check_data_set_basins compares the coasts.
    inputs->details.report["inputs"].erase("initial_temperature");
  }
  basin.arrays = select_basin_arrays(inputs->entries, inputs->arrays);
  netcdf::InputArrays grid = basin.arrays;
  if (is_run_continued) {
    inherit_open_edges(*earlier_job, document);
    grid = get_inherited_grid(*earlier_job);
    basin.arrays.merge(select_basin_arrays(earlier_inputs, earlier_job->arrays));
  }
  basin.keys = select_basin_keys(table, earlier_table, basin);
  if (has_data_set) {
    if (table.value("region", inputs->region) != inputs->region) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.region={} differs from that of the data set's import, {}; expected "
                        "the same, or none",
                        format_json(table["region"]), format_json(inputs->region));
    }
    table.erase("region");
    if (!inputs->region.is_null() && given_inputs.contains("initial_temperature"))
      table["region"] = inputs->region;
  }

  netcdf::StoredLayers stored_layers;
  if (const json& entries = earlier_job ? earlier_inputs : inputs->entries;
      entries.contains("depth")) {
    stored_layers.bounds_sha256 = entries.value(json::json_pointer("/depth_bounds/sha256"), "");
  }
  const Result<ConvertedInputs> files =
      read_files(basin, grid, stored_layers, job_directory, cache, table, job);
  RETURN_IF_ERROR(files);
  if (has_data_set && !is_run_continued)
    RETURN_IF_ERROR(require_equal_basin(*inputs, basin.arrays, *files));
  RETURN_IF_ERROR(
      require_kept_components(get_reported_inputs(*files), get_reported_inputs(*inputs)));
  erase_replaced_inputs(files->entries, inputs->entries);
  merge_inputs(*files, *inputs);
  if (earlier_job) {
    RETURN_IF_ERROR(require_kept_components(
        get_reported_inputs(*inputs), {earlier_inputs, list_reported_inputs(earlier_job->job)}));
  }
  RETURN_IF_ERROR(
      check_data_set_basins(*inputs, is_run_continued ? &*earlier_job : nullptr, cache));
  return inputs;
}

}  // namespace parareal::cli
