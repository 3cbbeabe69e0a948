#include "cli/jobs/ocean/data_set_basin.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "cli/jobs/ocean/ocean_inheritance.h"
#include "job/job_json.h"
#include "job/json_reader.h"
#include "manifest/series.h"
#include "netcdf/ocean/stored_input_check.h"
#include "ocean_heat/problem/inputs.h"

namespace parareal::cli {
namespace {

using nlohmann::json;
using RecordVisitor = std::function<bool(std::span<const double>)>;
// The digests of the arrays that define a grid and its land, by name.
using BasinDigests = std::map<std::string, std::string>;

// The first that a job has gives its layers.
constexpr std::array kVolumeInputNames = {"initial_temperature", ocean_heat::kFaceVelocitiesName,
                                          "eastward_velocity", "northward_velocity",
                                          "boundary_temperature"};

BasinDigests select_basin_digests(const json& entries) {
  BasinDigests digests;
  for (const char* name : {"longitude", "latitude", "depth", "depth_bounds", "bathymetry",
                           netcdf::kWetFractionName, "initial_temperature"}) {
    if (entries.contains(name) && entries[name].contains("sha256"))
      digests[name] = entries[name]["sha256"];
  }
  return digests;
}

// Returns null if `entries` has no three-dimensional input.
const char* find_reference_input(const json& entries) {
  const auto* name = std::ranges::find_if(
      kVolumeInputNames, [&](const char* candidate) { return entries.contains(candidate); });
  return name == kVolumeInputNames.end() ? nullptr : *name;
}

// Returns whether `visit` accepted all records.
bool visit_records(std::span<const double> values, size_t record_count,
                   const RecordVisitor& visit) {
  const size_t size = values.size() / record_count;
  for (size_t index = 0; index < record_count; ++index) {
    if (!visit(values.subspan(index * size, size))) return false;
  }
  return true;
}

Result<void> visit_series_records(const SeriesSource& source, const RecordVisitor& visit) {
  const Result<InputSeries> series = parse_series(source.index);
  RETURN_IF_ERROR(series);
  for (const SeriesPart& part : series->parts) {
    std::string bytes;
    for (const SizedDigest& blob : part.blobs) {
      const Result<std::string> chunk = source.read_part(blob.digest);
      RETURN_IF_ERROR(chunk);
      bytes += *chunk;
    }
    std::vector<double> values(bytes.size() / sizeof(double));
    std::memcpy(values.data(), bytes.data(), std::span(values).size_bytes());
    if (!visit_records(values, part.record_count, visit)) break;
  }
  return {};
}

bool allows_missing_values(const json& report) {
  return report.contains(json::json_pointer("/decisions/missing_water"));
}

netcdf::StoredInput parse_stored_input(const netcdf::OceanFieldType& type, const json& report) {
  const auto get_text = [&](const char* pointer) {
    return report.value(json::json_pointer(pointer), "");
  };
  netcdf::StoredInput input{type, {}};
  netcdf::InputOptions& options = input.options;
  const std::string missing_value_source = get_text("/decisions/missing_values/source");
  if (missing_value_source.find("key missing_value") != std::string::npos ||
      missing_value_source.find("key convention") != std::string::npos) {
    options.missing_values.emplace();
  }
  if (!get_text("/decisions/land/reading").empty()) options.land_value.emplace();
  options.allows_missing = allows_missing_values(report);
  options.are_edges_listed = has_stated_edges(report);
  for (size_t edge = 0; edge < netcdf::kEdgeNames.size(); ++edge) {
    options.is_edge_open[edge] =
        get_text("/decisions/open_edges/reading").find(netcdf::kEdgeNames[edge]) !=
        std::string::npos;
  }
  input.is_dated = get_text("/records/kind") == "dated";
  input.has_missing_values = report.value(json::json_pointer("/values/missing_count"), json()) != 0;
  input.zero_pattern = report.value("zero_pattern", json());
  return input;
}

class BasinChecker {
 public:
  BasinChecker(const ConvertedInputs& inputs, const LoadedJob* continued_run)
      : inputs_(inputs), run_(continued_run) {
    if (run_ != nullptr) {
      basin_ = select_basin_digests(format_job(run_->job).at("model").value("inputs", json()));
      run_edges_ = find_open_edges(*run_);
    }
    basin_.merge(select_basin_digests(inputs.entries));
  }

  // Everything on which the result of check_data_sets depends.
  json describe_check() const {
    json check{basin_, run_ != nullptr, run_edges_.names, run_edges_.wall_flags, inputs_.entries};
    for (const json& report : list_volume_reports())
      check.push_back(json{report.value("dry_water", json()), allows_missing_values(report)});
    for (const ImportedDataSet& data_set : inputs_.data_sets) check.push_back(data_set.name);
    return check;
  }

  Result<void> check_data_sets() const {
    for (const ImportedDataSet& data_set : inputs_.data_sets) {
      const BasinDigests stored = select_basin_digests(data_set.entries);
      Result<void> status =
          run_ != nullptr ? check_run_basin(stored) : check_layers(data_set, stored);
      if (status && run_ == nullptr) status = check_volume(data_set);
      for (const netcdf::OceanFieldType& type : netcdf::kOceanFieldTypes) {
        if (status) status = check_input(data_set, stored, type);
      }
      if (status) continue;
      if (status.error().code != ErrorCode::kInvalidArgument) return status;
      return make_error(ErrorCode::kInvalidArgument,
                        "model.inputs.{}: data set {:?} does not fit this job: {}. Import its "
                        "files under a new name, with the job's region, bathymetry, "
                        "initial_temperature and edges",
                        kDataSetKey, data_set.name, status.error().message);
    }
    return {};
  }

 private:
  const std::vector<double>& get_values(const std::string& hex_digest) const {
    const Digest digest = *parse_digest(hex_digest);
    return *(inputs_.arrays.contains(digest) ? inputs_.arrays : run_->arrays).at(digest);
  }

  netcdf::InputArrays load_arrays(const BasinDigests& digests) const {
    netcdf::InputArrays arrays;
    for (const auto& [name, digest] : digests) arrays[name].values = get_values(digest);
    return arrays;
  }

  Result<void> check_run_basin(const BasinDigests& stored) const {
    for (const char* name : {"longitude", "latitude", "depth", "bathymetry"}) {
      if (!stored.contains(name) || stored.at(name) == basin_.at(name)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "its {} would change the grid, coast or sea floor of {}", name,
                        run_->source);
    }
    const auto temperature = stored.find("initial_temperature");
    if (temperature == stored.end() || temperature->second == basin_.at(temperature->first))
      return {};
    BasinDigests changed_basin = basin_;
    changed_basin[temperature->first] = temperature->second;
    const Result<bool> is_same =
        netcdf::has_same_water(load_arrays(changed_basin), load_arrays(basin_));
    RETURN_IF_ERROR(is_same);
    if (*is_same) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "its initial_temperature would change the coast or sea floor of {}",
                      run_->source);
  }

  // The values of the other inputs do not depend on the layers.
  Result<void> check_layers(const ImportedDataSet& data_set, const BasinDigests& stored) const {
    const char* reference = nullptr;
    for (const char* name : kVolumeInputNames) {
      if (reference == nullptr && has_data_set_with({name})) reference = name;
    }
    if (!stored.contains("depth") || stored.contains("depth_bounds") ||
        !basin_.contains("depth_bounds") ||
        (reference != nullptr && !data_set.entries.contains(reference))) {
      return {};
    }
    const std::vector<double> edges_m =
        netcdf::compute_layer_edges(load_arrays({{"depth", stored.at("depth")}}));
    const std::vector<double>& job_edges_m = get_values(basin_.at("depth_bounds"));
    if (edges_m == job_edges_m) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "its layers have the edges {} m, and those of another data set {} m", edges_m,
                      job_edges_m);
  }

  bool has_data_set_with(std::initializer_list<const char*> names) const {
    return std::ranges::any_of(inputs_.data_sets, [&](const ImportedDataSet& data_set) {
      return std::ranges::all_of(names,
                                 [&](const char* name) { return data_set.entries.contains(name); });
    });
  }

  // The reports of the input that gives the layers and of the bathymetry. Each may be empty.
  std::array<json, 2> list_volume_reports() const {
    const json reports = inputs_.details.report.value("inputs", json::object());
    const char* reference = find_reference_input(reports);
    return {reference != nullptr ? reports[reference] : json::object(),
            reports.value("bathymetry", json::object())};
  }

  // An import of the bathymetry with the input that gives the layers has checked the dry water.
  Result<void> check_volume(const ImportedDataSet& data_set) const {
    const char* reference = find_reference_input(inputs_.entries);
    if (!data_set.entries.contains("bathymetry") || reference == nullptr ||
        !basin_.contains("depth") || has_data_set_with({"bathymetry", reference}) ||
        (!basin_.contains("initial_temperature") &&
         find_reference_input(data_set.entries) != nullptr)) {
      return {};
    }
    const std::array<json, 2> reports = list_volume_reports();
    netcdf::DryWaterLimits limits;
    limits.allows_missing = allows_missing_values(reports.front());
    limits.omits_last_level =
        reports.front().value(json::json_pointer("/dry_water/omits_last_level"), json()) == true;
    if (inputs_.region.contains("max_depth_m") && inputs_.region["max_depth_m"].is_number())
      limits.max_depth_m = inputs_.region["max_depth_m"].get<double>();
    for (const json& report : reports) {
      if (limits.max_dry_fraction) break;
      // Imports before 0.6.0 did not record the key, and their data sets must stay usable.
      if (!report.contains("dry_water")) return {};
      const json fraction = report.value(json::json_pointer("/dry_water/max_dry_fraction"), json());
      if (fraction.is_number()) limits.max_dry_fraction = fraction.get<double>();
    }
    return netcdf::check_stored_volume(load_arrays(basin_), limits);
  }

  Result<void> visit_input_records(const std::string& name, const RecordVisitor& visit) const {
    const json& entry = inputs_.entries.at(name);
    if (entry.contains("index_sha256")) {
      const Digest digest = *parse_digest(entry["index_sha256"].get<std::string>());
      return visit_series_records(*inputs_.series.at(digest), visit);
    }
    const bool has_time_axis = inputs_.entries.contains(name + "_times");
    visit_records(get_values(entry.at("sha256")),
                  std::max<size_t>(has_time_axis ? entry.at("shape").at(0).get<size_t>() : 1, 1),
                  visit);
    return {};
  }

  // Without the key `edges`, the file would keep the open edges of the continued run.
  Result<void> apply_run_edges(netcdf::StoredInput& input) const {
    netcdf::InputOptions& options = input.options;
    options.wall_flags = run_edges_.wall_flags;
    if (std::exchange(options.are_edges_listed, true)) return {};
    OpenEdges edges;
    RETURN_IF_ERROR(input.visit_records([&](std::span<const double> record) {
      edges = find_open_edges(record, get_values(basin_.at("longitude")).size(),
                              get_values(basin_.at("latitude")).size());
      return false;
    }));
    for (size_t edge = 0; edge < netcdf::kEdgeNames.size(); ++edge) {
      const std::string_view name = netcdf::kEdgeNames[edge];
      options.is_edge_open[edge] = std::ranges::count(run_edges_.names, name) > 0;
      if (options.is_edge_open[edge] || std::ranges::count(edges.names, name) == 0) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "it was imported without the key edges, and would open the edge {:?} of "
                        "{}, which has edges = {}",
                        name, run_->source, run_edges_.names);
    }
    return {};
  }

  Result<void> check_input(const ImportedDataSet& data_set, const BasinDigests& stored,
                           const netcdf::OceanFieldType& type) const {
    const std::string name(type.name);
    const bool is_current = type.quantity == netcdf::Quantity::kSpeed;
    const std::string entry_name = is_current ? ocean_heat::kFaceVelocitiesName : name;
    const bool keeps_edges = type.is_on_edges && !run_edges_.names.empty();
    if (name == "bathymetry" || !data_set.entries.contains(entry_name) ||
        data_set.entries[entry_name] != inputs_.entries.value(entry_name, json()) ||
        (stored == basin_ && !keeps_edges)) {
      return {};
    }
    netcdf::StoredInput input =
        parse_stored_input(type, data_set.reports.value(name, json::object()));
    if (!is_current)
      input.visit_records = std::bind_front(&BasinChecker::visit_input_records, this, name);
    Result<void> status = keeps_edges ? apply_run_edges(input) : Result<void>();
    if (status)
      status = netcdf::check_stored_input(input, load_arrays(stored), load_arrays(basin_));
    if (status) return {};
    return make_error(status.error().code, "{}: {}", name, status.error().message);
  }

  const ConvertedInputs& inputs_;
  const LoadedJob* run_;
  BasinDigests basin_;
  OpenEdges run_edges_;
};

}  // namespace

Result<void> check_data_set_basins(const ConvertedInputs& inputs, const LoadedJob* continued_run,
                                   InputCache& cache) {
  if (inputs.data_sets.empty()) return {};
  const BasinChecker checker(inputs, continued_run);
  return cache.run_check_once(checker.describe_check(), [&] { return checker.check_data_sets(); });
}

}  // namespace parareal::cli
