#include "netcdf/ocean/ocean_inputs.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "netcdf/ocean/dry_volume.h"
#include "netcdf/ocean/field_reader.h"
#include "netcdf/ocean/input_plan.h"
#include "netcdf/ocean/ocean_report.h"
#include "netcdf/ocean/target_grid.h"
#include "ocean_heat/problem/input_fields.h"

namespace parareal::netcdf {
namespace {

using nlohmann::json;

Result<void> check_ocean_input_names(const json& tables) {
  std::vector<std::string_view> names;
  std::ranges::transform(kOceanFieldTypes, std::back_inserter(names), &OceanFieldType::name);
  for (const auto& [name, table] : tables.items()) {
    if (std::ranges::count(names, name) > 0) continue;
    return make_error(ErrorCode::kInvalidArgument, "model.inputs.{} is unknown; expected one of {}",
                      name, fmt::join(names, ", "));
  }
  return {};
}

TargetGrid get_existing_grid(const InputArrays& arrays) {
  TargetGrid grid;
  for (const AxisKind kind : {kDepth, kLatitude, kLongitude}) {
    if (arrays.contains(kAxisNames[kind])) grid[kind] = arrays.at(kAxisNames[kind]).values;
  }
  return grid;
}

// Whether `grid` has every axis of `axes` that is not empty.
bool is_part_of_grid(const TargetGrid& axes, const TargetGrid& grid) {
  return std::ranges::equal(axes, grid, [](const auto& axis, const auto& grid_axis) {
    return axis.empty() || axis == grid_axis;
  });
}

BasinInputs get_existing_basin(const InputArrays& arrays) {
  BasinInputs basin{};
  if (arrays.contains("bathymetry")) basin.bathymetry.values = arrays.at("bathymetry").values;
  std::vector<float>& fractions = basin.bathymetry.valid_fractions;
  if (const auto entry = arrays.find(kWetFractionName); entry != arrays.end()) {
    fractions.assign(entry->second.values.begin(), entry->second.values.end());
  } else {
    for (const double depth_m : basin.bathymetry.values) fractions.push_back(depth_m > 0 ? 1 : 0);
    basin.lacks_wet_fractions = !fractions.empty();
  }
  if (arrays.contains("initial_temperature")) {
    basin.initial_temperature = arrays.at("initial_temperature").values;
  }
  return basin;
}

// Plans all inputs before it reads the values of any.
class OceanReader {
 public:
  OceanReader(KeyResolver& keys, const InputArrays& existing_arrays, ModelInputs& result)
      : keys_(keys),
        existing_arrays_(existing_arrays),
        result_(result),
        grid_(get_existing_grid(existing_arrays)),
        basin_(get_existing_basin(existing_arrays)) {}

  Result<void> read_inputs(const json& tables, bool is_region_given) {
    RETURN_IF_ERROR(check_ocean_input_names(tables));
    RETURN_IF_ERROR(keys_.get_region());
    for (const OceanFieldType& type : kOceanFieldTypes) {
      if (tables.contains(type.name))
        RETURN_IF_ERROR(keys_.run_step([&](bool) { return add_input(type); }));
    }
    const bool has_initial_temperature = tables.contains("initial_temperature");
    if (is_new_grid() || is_region_given || has_initial_temperature) {
      RETURN_IF_ERROR(keys_.run_step([&](bool) { return define_grid(); }));
      if (!is_part_of_grid(get_existing_grid(result_.arrays), grid_)) return {};
    }
    // The bathymetry and the initial temperature show which values of the other fields lie on land.
    if (has_initial_temperature) basin_.initial_temperature = {};
    for (const char* name : {"bathymetry", "initial_temperature"}) {
      if (tables.contains(name)) RETURN_IF_ERROR(read_values(get_input(name)));
    }
    if (is_new_grid() && tables.contains("bathymetry") && inputs_.front().field.type.has_depth)
      RETURN_IF_ERROR(keys_.run_step([&](bool) { return check_volume(); }));
    for (Input& input : inputs_) {
      if (input.field.type.can_vary_in_time) RETURN_IF_ERROR(read_values(input));
    }
    return {};
  }

 private:
  struct Input {
    OceanField field;
    InputPlan plan;
  };

  bool is_new_grid() const { return existing_arrays_.empty(); }

  Input& get_input(std::string_view name) {
    return *std::ranges::find(inputs_, name,
                              [](const Input& input) { return input.field.type.name; });
  }

  InputResult<Input> open_input(const OceanFieldType& type) const {
    Result<InputOptions> options = keys_.get_options(std::string(type.name));
    RETURN_IF_ERROR(options);
    if (existing_arrays_.contains(kWallFlagsName))
      options->wall_flags = existing_arrays_.at(kWallFlagsName).values;
    Result<GriddedVariable> source = GriddedVariable::open(*options);
    if (!source) return add_input_context(*options, source.error());
    OceanField field{type, *options, *std::move(source)};
    InputResult<InputPlan> plan = plan_input(field);
    if (!plan) return add_input_context(*options, plan.error());
    return Input{std::move(field), *std::move(plan)};
  }

  InputResult<void> add_input(const OceanFieldType& type) {
    InputResult<Input> input = open_input(type);
    RETURN_IF_ERROR(input);
    inputs_.push_back(*std::move(input));
    return {};
  }

  void add_axis(const char* name, const std::vector<double>& values) {
    if (!values.empty()) result_.arrays[name] = {{std::ssize(values)}, values};
  }

  InputResult<void> define_grid() {
    const OceanField& reference = inputs_.front().field;
    Result<Region> region = keys_.get_region();
    RETURN_IF_ERROR(region);
    // A continuation may repeat its region without the input that gave the levels.
    if (!reference.type.has_depth && region->levels_m.empty()) region->levels_m = grid_[kDepth];
    const InputResult<TargetGrid> grid = make_target_grid(reference, *region);
    RETURN_IF_ERROR(grid);
    const InputResult<Layers> layers =
        select_layers(reference, *region, (*grid)[kDepth], is_new_grid());
    RETURN_IF_ERROR(layers);
    for (const AxisKind kind : {kDepth, kLatitude, kLongitude})
      add_axis(kAxisNames[kind], (*grid)[kind]);
    add_axis("depth_bounds", layers->edges_m);
    if (!is_new_grid()) return {};
    grid_ = *grid;
    json& report = result_.report["grid"] = describe_grid(grid_);
    if (grid_[kDepth].empty()) return {};
    layer_edges_m_ = ocean_heat::make_depth_axis(grid_[kDepth], layers->edges_m).faces_m;
    report["layer_edges_m"] = layer_edges_m_;
    report["decisions"]["layers"] = describe_decision(layers->decision);
    return {};
  }

  InputResult<void> check_volume() {
    OceanField& reference = inputs_.front().field;
    const Result<InputOptions> options = keys_.get_options(reference.options.name);
    const Result<InputOptions> bathymetry = keys_.get_options("bathymetry");
    const Result<Region> region = keys_.get_region();
    RETURN_IF_ERROR(options);
    RETURN_IF_ERROR(bathymetry);
    RETURN_IF_ERROR(region);
    reference.options.max_dry_fraction = options->max_dry_fraction;
    const InputResult<double> fraction =
        check_dry_fraction(reference, *bathymetry, *region, grid_, layer_edges_m_, basin_);
    if (!fraction) return add_input_context(reference.options, fraction.error());
    result_.report["grid"]["dry_fraction"] = *fraction;
    return {};
  }

  Result<void> read_values(Input& input) {
    return keys_.run_step([&](bool has_new_key) -> InputResult<void> {
      if (has_new_key) {
        InputResult<Input> reopened_input = open_input(input.field.type);
        RETURN_IF_ERROR(reopened_input);
        input = *std::move(reopened_input);
      }
      InputResult<OceanRecords> records =
          read_ocean_field(input.field, input.plan, grid_,
                           input.field.type.name == "bathymetry" ? BasinInputs() : basin_);
      if (!records) return add_input_context(input.field.options, records.error());
      add_records(input, *std::move(records));
      return {};
    });
  }

  void add_records(const Input& input, OceanRecords records) {
    const OceanField& field = input.field;
    const std::string& name = field.options.name;
    const std::vector<int64_t> shape = get_array_shape(field.type, records.field.shape);
    result_.report["inputs"][name] = describe_ocean_input(field, input.plan, records.summary);
    if (name == "bathymetry") {
      basin_ = {records.field, basin_.initial_temperature};
      const std::vector<float>& fractions = basin_.bathymetry.valid_fractions;
      result_.arrays[kWetFractionName] = {shape, {fractions.begin(), fractions.end()}};
    }
    if (field.type.has_time_axis(records.times.size()))
      result_.arrays[name + "_times"] = {{std::ssize(records.times)}, records.times};
    result_.arrays[name] = {shape, std::move(records.field.values)};
    if (name == "initial_temperature") {
      basin_.initial_temperature = result_.arrays[name].values;
      result_.initial_date = read_initial_date(field, input.plan);
    }
  }

  KeyResolver& keys_;
  const InputArrays& existing_arrays_;
  ModelInputs& result_;
  std::vector<Input> inputs_;  // In the order of kOceanFieldTypes, so the first gives the grid.
  TargetGrid grid_;
  std::vector<double> layer_edges_m_;
  BasinInputs basin_;
};

}  // namespace

Result<ModelInputs> read_ocean_inputs(json& model_table, const std::filesystem::path& job_directory,
                                      const InputArrays& grid) {
  const auto read = [&](const json& tables, KeyResolver& keys,
                        ModelInputs& result) -> Result<void> {
    const bool is_region_given = model_table.erase("region") > 0;
    if (!tables.empty())
      return OceanReader(keys, grid, result).read_inputs(tables, is_region_given);
    if (!is_region_given) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "model.region selects part of the input files; expected model.inputs too");
  };
  return read_model_inputs(model_table, job_directory, read);
}

}  // namespace parareal::netcdf
