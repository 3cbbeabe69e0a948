#include "netcdf/input/ocean_inputs.h"

#include <fmt/ranges.h>
#include <parareal/model.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "netcdf/file/value_mask.h"
#include "netcdf/input/field_reader.h"
#include "netcdf/input/target_grid.h"

namespace parareal::netcdf {
namespace {

Result<std::vector<OceanField>> open_ocean_fields(const std::vector<InputOptions>& inputs) {
  std::vector<std::string_view> names;
  std::ranges::transform(kOceanFieldTypes, std::back_inserter(names), &OceanFieldType::name);
  for (const InputOptions& options : inputs) {
    if (std::ranges::find(names, options.name) == names.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.inputs.{} is unknown; expected one of {}", options.name,
                        fmt::join(names, ", "));
    }
  }
  std::vector<OceanField> fields;
  for (const OceanFieldType& type : kOceanFieldTypes) {
    const auto options = std::ranges::find(inputs, type.name, &InputOptions::name);
    if (options == inputs.end()) continue;
    Result<GriddedVariable> source = GriddedVariable::open(*options);
    if (!source) return add_input_context(*options, source.error());
    fields.push_back({type, *options, *std::move(source)});
  }
  return fields;
}

// Adds the grid's arrays to `inputs`.
Result<TargetGrid> define_grid(const OceanField& reference, const Region& region, bool is_new_grid,
                               ModelInputs& inputs) {
  Result<TargetGrid> grid = make_target_grid(reference, region);
  RETURN_IF_ERROR(grid);
  const auto add_array = [&](const char* name, const std::vector<double>& values) {
    if (!values.empty()) inputs.arrays[name] = {{std::ssize(values)}, values};
  };
  for (const AxisKind kind : {kDepth, kLatitude, kLongitude}) {
    add_array(kAxisNames[kind], (*grid)[kind]);
  }
  if (reference.type.has_depth && region.levels_m.empty()) {
    const Result<std::vector<double>> bounds =
        select_depth_bounds(reference, region, (*grid)[kDepth].size(), is_new_grid);
    RETURN_IF_ERROR(bounds);
    add_array("depth_bounds", *bounds);
  }
  return grid;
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

Result<std::string> read_initial_date(const OceanField& field) {
  Result<std::string> date = field.source.read_record_date(field.options);
  if (date) return date;
  return add_input_context(
      field.options,
      make_error(date.error().code,
                 "set model.start_date, because the date of the record is unknown: {}",
                 date.error().message));
}

Result<ModelInputs> read_ocean_inputs(const std::vector<InputOptions>& options,
                                      const Region& region, bool is_region_given,
                                      const InputArrays& existing_arrays) {
  Result<std::vector<OceanField>> fields = open_ocean_fields(options);
  RETURN_IF_ERROR(fields);
  ModelInputs inputs;
  Result<TargetGrid> grid = get_existing_grid(existing_arrays);
  const bool has_initial_temperature = fields->front().type.name == "initial_temperature";
  if (existing_arrays.empty() || is_region_given || has_initial_temperature) {
    Result<TargetGrid> defined_grid =
        define_grid(fields->front(), region, existing_arrays.empty(), inputs);
    RETURN_IF_ERROR(defined_grid);
    if (existing_arrays.empty()) {
      grid = std::move(defined_grid);
    } else if (!is_part_of_grid(*defined_grid, *grid)) {
      return inputs;
    }
  }

  // The bathymetry and the initial temperature show which values of the other fields lie on land.
  const auto is_bathymetry = [](const OceanField& field) {
    return field.type.name == "bathymetry";
  };
  std::ranges::stable_partition(*fields, is_bathymetry);
  BasinInputs basin = get_existing_basin(existing_arrays);
  if (has_initial_temperature) basin.initial_temperature = {};
  for (const OceanField& field : *fields) {
    Result<OceanRecords> records =
        read_ocean_field(field, *grid, is_bathymetry(field) ? BasinInputs() : basin);
    if (!records) return add_input_context(field.options, records.error());
    if (is_bathymetry(field)) {
      basin = {records->field, basin.initial_temperature};
      const std::vector<float>& fractions = basin.bathymetry.valid_fractions;
      inputs.arrays[kWetFractionName] = {get_array_shape(field.type, records->field.shape),
                                         {fractions.begin(), fractions.end()}};
    }
    if (field.type.has_time_axis(records->times.size())) {
      inputs.arrays[field.options.name + "_times"] = {{std::ssize(records->times)}, records->times};
    }
    inputs.arrays[field.options.name] = {get_array_shape(field.type, records->field.shape),
                                         std::move(records->field.values)};
    if (field.type.name == "initial_temperature") {
      basin.initial_temperature = inputs.arrays[field.options.name].values;
      inputs.initial_date = read_initial_date(field);
    }
  }
  return inputs;
}

Result<InputArray> read_plain_input(const InputOptions& options) {
  if (!options.units.empty() || !options.positive.empty() || options.time_indexes ||
      options.time_stamp || options.period_s || options.repeat || options.max_gap_days > 0 ||
      options.allows_missing) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the keys units, positive, time_index, time_stamp, period_s, repeat, "
                      "max_gap_days and allow_missing apply only to ocean-heat");
  }
  if (options.matched_paths.size() > 1) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the path matches {} files; only ocean-heat reads more than 1",
                      options.matched_paths.size());
  }
  const Result<std::unique_ptr<Dataset>> dataset = Dataset::open(options.matched_paths.front());
  RETURN_IF_ERROR(dataset);
  const Result<Variable> variable = (*dataset)->get_variable(options.variable);
  RETURN_IF_ERROR(variable);
  std::vector<int64_t> shape;
  std::ranges::transform(variable->get_dimensions(), std::back_inserter(shape), &Dimension::length);
  if (shape.empty() || shape.size() > PARAREAL_MAX_RANK) {
    return make_error(ErrorCode::kInvalidArgument, "{} dimensions; expected 1 to {}", shape.size(),
                      PARAREAL_MAX_RANK);
  }
  RETURN_IF_ERROR(check_input_size(shape));
  Result<std::vector<double>> values = variable->read_all_values();
  RETURN_IF_ERROR(values);
  RETURN_IF_ERROR(ValueMask(*variable, options, kUnboundedInterval).mask_values(*values));
  return InputArray{shape, *std::move(values)};
}

Result<ModelInputs> read_plain_inputs(const std::vector<InputOptions>& inputs) {
  ModelInputs result;
  for (const InputOptions& options : inputs) {
    Result<InputArray> array = read_plain_input(options);
    if (!array) return add_input_context(options, array.error());
    result.arrays[options.name] = *std::move(array);
  }
  return result;
}

Result<std::vector<InputOptions>> parse_inputs(const nlohmann::json& table,
                                               const std::filesystem::path& job_directory) {
  if (!table.is_object()) {
    return make_error(ErrorCode::kInvalidArgument, "model.inputs={}; expected a table",
                      table.dump());
  }
  std::vector<InputOptions> inputs;
  for (const auto& [name, entry] : table.items()) {
    Result<InputOptions> options = parse_input_options(name, entry, job_directory);
    RETURN_IF_ERROR(options);
    inputs.push_back(*std::move(options));
  }
  return inputs;
}

}  // namespace

Result<ModelInputs> read_model_inputs(nlohmann::json& model_table,
                                      const std::filesystem::path& job_directory,
                                      const InputArrays& grid, bool uses_earlier_rules) {
  if (!model_table.is_object()) return ModelInputs();
  Result<std::vector<InputOptions>> inputs =
      parse_inputs(model_table.value("inputs", nlohmann::json::object()), job_directory);
  RETURN_IF_ERROR(inputs);
  for (InputOptions& options : *inputs) {
    options.uses_earlier_rules = uses_earlier_rules;
    if (grid.contains(kWallFlagsName)) options.wall_flags = grid.at(kWallFlagsName).values;
  }
  model_table.erase("inputs");
  if (model_table.contains("name") && model_table["name"] != "ocean-heat") {
    return read_plain_inputs(*inputs);
  }
  if (inputs->empty()) {
    if (!model_table.contains("region")) return ModelInputs();
    return make_error(ErrorCode::kInvalidArgument,
                      "model.region selects part of the input files; expected model.inputs too");
  }
  const Result<Region> region = parse_region(model_table.value("region", nlohmann::json::object()));
  RETURN_IF_ERROR(region);
  const bool is_region_given = model_table.erase("region") > 0;
  return read_ocean_inputs(*inputs, *region, is_region_given, grid);
}

}  // namespace parareal::netcdf
