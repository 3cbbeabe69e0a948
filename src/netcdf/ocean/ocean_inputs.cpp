#include "netcdf/ocean/ocean_inputs.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "common/digest.h"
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

// Whether `grid` has every axis of `axes` that is not empty.
bool is_part_of_grid(const TargetGrid& axes, const TargetGrid& grid) {
  return std::ranges::equal(axes, grid, [](const auto& axis, const auto& grid_axis) {
    return axis.empty() || axis == grid_axis;
  });
}

// Plans all inputs before it reads the values of any.
class OceanReader {
 public:
  OceanReader(KeyResolver& keys, const InputArrays& existing_arrays, const SeriesConsumer& series,
              const StoredLayers& stored_layers, ModelInputs& result)
      : keys_(keys),
        existing_arrays_(existing_arrays),
        series_(series),
        stored_layers_(stored_layers),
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
    return read_time_dependent_inputs();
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
    InputResult<Layers> layers = select_layers(reference, *region, (*grid)[kDepth], is_new_grid());
    RETURN_IF_ERROR(layers);
    if (region->max_depth_m && !stored_layers_.has_edges(layers->edges_m))
      cut_last_layer((*grid)[kDepth], *region->max_depth_m, *layers);
    for (const AxisKind kind : {kDepth, kLatitude, kLongitude})
      add_axis(kAxisNames[kind], (*grid)[kind]);
    add_axis("depth_bounds", layers->edges_m);
    // The caller compares the layers, which an absent array also defines.
    if (existing_arrays_.contains("depth_bounds") && layers->edges_m.empty() &&
        !layers->has_lost_bounds && !(*grid)[kDepth].empty()) {
      add_axis("depth_bounds", ocean_heat::make_depth_axis((*grid)[kDepth], {}).faces_m);
    }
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

  std::vector<int64_t> get_shape(const Input& input, size_t record_count) const {
    return get_array_shape(input.field.type,
                           get_field_shape(input.field.type, grid_, record_count));
  }

  Result<void> check_size(const Input& input, size_t record_count) const {
    RETURN_IF_ERROR(check_input_size(get_shape(input, record_count)));
    return check_input_size(
        std::vector{std::ssize(grid_[kLatitude]), std::ssize(grid_[kLongitude])});
  }

  // Without another input that marks land, the model would take all of it for water.
  Result<void> check_land_value(const Input& input) const {
    const std::optional<double>& value = input.field.options.land_value;
    if (!value || !basin_.bathymetry.values.empty() || !basin_.initial_temperature.empty())
      return {};
    return make_error(
        ErrorCode::kInvalidArgument,
        "land_value={0:g} needs the open water of a bathymetry or, for "
        "forcing, an initial_temperature; expected such an input, or missing_value = [{0:g}]",
        *value);
  }

  bool is_streamed(const Input* input) const {
    const std::vector<double> times = list_record_times(input->plan);
    const bool is_dated = times.size() > 1 && times.front() >= 1;
    return series_.consume &&
           (input->field.options.is_series || !check_size(*input, times.size()) ||
            (series_.is_import && (is_dated || input->field.type.quantity == Quantity::kSpeed)));
  }

  Result<void> read_time_dependent_inputs() {
    std::vector<Input*> currents;
    for (Input& input : inputs_) {
      if (input.field.type.quantity == Quantity::kSpeed) currents.push_back(&input);
    }
    if (std::ranges::none_of(currents, std::bind_front(&OceanReader::is_streamed, this)))
      currents.clear();
    for (Input& input : inputs_) {
      if (!input.field.type.can_vary_in_time || std::ranges::count(currents, &input) > 0) continue;
      RETURN_IF_ERROR(is_streamed(&input) ? stream_values({&input}) : read_values(input));
    }
    // Their adjustment depends on the open edges.
    return currents.empty() ? Result<void>() : stream_values(currents);
  }

  InputResult<void> reopen_input(Input& input) const {
    InputResult<Input> reopened_input = open_input(input.field.type);
    RETURN_IF_ERROR(reopened_input);
    input = *std::move(reopened_input);
    return {};
  }

  Result<void> read_values(Input& input) {
    return keys_.run_step([&](bool has_new_key) -> InputResult<void> {
      if (has_new_key) RETURN_IF_ERROR(reopen_input(input));
      const InputResult<void> status = add_array(input);
      return status ? status : add_input_context(input.field.options, status.error());
    });
  }

  InputResult<void> add_array(const Input& input) {
    const OceanField& field = input.field;
    const std::string& name = field.options.name;
    const std::vector<double> times = list_record_times(input.plan);
    RETURN_IF_ERROR(check_size(input, times.size()));
    RETURN_IF_ERROR(check_land_value(input));
    FieldReader reader(field, input.plan, grid_, name == "bathymetry" ? BasinInputs() : basin_,
                       /*is_streamed=*/false);
    const Shape field_shape = get_field_shape(field.type, grid_, times.size());
    std::vector<double> values;
    values.reserve(count_values(field_shape));
    for (size_t index = 0; index < times.size(); ++index) {
      const InputResult<std::vector<double>> record = reader.read_record();
      RETURN_IF_ERROR(record);
      values.insert(values.end(), record->begin(), record->end());
    }
    RETURN_IF_ERROR(finish_input(input, reader));

    const std::vector<int64_t> shape = get_shape(input, times.size());
    if (name == "bathymetry") {
      const std::vector<float>& fractions = reader.get_valid_fractions();
      basin_ = {{field_shape, values, fractions}, basin_.initial_temperature};
      result_.arrays[kWetFractionName] = {shape, {fractions.begin(), fractions.end()}};
    }
    if (field.type.has_time_axis(times.size()))
      result_.arrays[name + "_times"] = {{std::ssize(times)}, times};
    result_.arrays[name] = {shape, std::move(values)};
    if (name == "initial_temperature") {
      basin_.initial_temperature = result_.arrays[name].values;
      std::optional<DisplacedDate> displaced;
      result_.initial_date = read_initial_date(field, input.plan, displaced);
      if (displaced) {
        result_.report["inputs"][name]["displaced_date"] = {
            {"start_date", displaced->start_date}, {"distance_days", displaced->distance_days}};
      }
    }
    return {};
  }

  InputResult<void> finish_input(const Input& input, const FieldReader& reader) {
    const InputResult<ValueSummary> summary = reader.finish();
    RETURN_IF_ERROR(summary);
    const OceanField& field = input.field;
    json& report = result_.report["inputs"][field.options.name] =
        describe_ocean_input(field, input.plan, *summary);
    if (series_.is_import && field.type.can_vary_in_time &&
        field.type.quantity != Quantity::kSpeed && reader.get_zero_pattern().has_zeros()) {
      report["zero_pattern"] = reader.get_zero_pattern().format_description();
    }
    // A job that combines data sets checks its dry water with these.
    if (field.type.has_depth || field.options.name == "bathymetry") {
      json& dry_water = report["dry_water"] = json::object();
      if (field.options.max_dry_fraction)
        dry_water["max_dry_fraction"] = *field.options.max_dry_fraction;
      if (field.type.has_depth && !grid_[kDepth].empty()) {
        const Result<bool> omits_levels = omits_last_level(field, grid_);
        dry_water["omits_last_level"] = omits_levels && *omits_levels;
      }
    }
    return {};
  }

  Result<void> stream_values(const std::vector<Input*>& inputs) {
    return keys_.run_step([&](bool has_new_key) -> InputResult<void> {
      for (Input* input : inputs) {
        if (has_new_key) RETURN_IF_ERROR(reopen_input(*input));
        if (const Result<void> size = check_size(*input, /*record_count=*/1); !size)
          return add_input_context(input->field.options, size.error());
        if (const Result<void> land = check_land_value(*input); !land)
          return add_input_context(input->field.options, land.error());
      }
      return consume_streams(inputs);
    });
  }

  InputResult<void> consume_streams(const std::vector<Input*>& inputs) {
    std::map<const Input*, FieldReader> readers;
    RecordStreams streams;
    InputResult<void> status;  // With its choices, which the consumer's Result lacks.
    for (const Input* input : inputs) {
      FieldReader& reader =
          readers.try_emplace(input, input->field, input->plan, grid_, basin_, /*is_streamed=*/true)
              .first->second;
      RecordStream& stream = streams[input->field.options.name];
      stream.times = list_record_times(input->plan);
      stream.record_count = std::ssize(stream.times);
      const std::vector<int64_t> shape = get_shape(*input, /*record_count=*/2);
      stream.record_shape.assign(shape.begin() + 1, shape.end());
      stream.read_record = [input, &reader, &status]() -> Result<std::vector<double>> {
        InputResult<std::vector<double>> record = reader.read_record();
        if (record) return *std::move(record);
        status = add_input_context(input->field.options, record.error());
        return Error{status.error().code, status.error().message};
      };
    }
    const Result<void> consumed =
        series_.consume(streams, result_.arrays, !keys_.get_missing_keys().empty());
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(consumed);
    for (const Input* input : inputs) {
      status = finish_input(*input, readers.at(input));
      if (!status) return add_input_context(input->field.options, status.error());
    }
    return {};
  }

  KeyResolver& keys_;
  const InputArrays& existing_arrays_;
  const SeriesConsumer& series_;
  const StoredLayers& stored_layers_;
  ModelInputs& result_;
  std::vector<Input> inputs_;  // In the order of kOceanFieldTypes, so the first gives the grid.
  TargetGrid grid_;
  std::vector<double> layer_edges_m_;
  BasinInputs basin_;
};

}  // namespace

bool StoredLayers::has_edges(std::span<const double> edges_m) const {
  return bounds_sha256 &&
         (bounds_sha256->empty() || *bounds_sha256 == format_hex(compute_digest(edges_m)));
}

Result<ModelInputs> read_ocean_inputs(json& model_table, const std::filesystem::path& job_directory,
                                      const InputArrays& grid, const SeriesConsumer& series,
                                      const StoredLayers& stored_layers) {
  const auto read = [&](const json& tables, KeyResolver& keys,
                        ModelInputs& result) -> Result<void> {
    const bool is_region_given = model_table.erase("region") > 0;
    if (!tables.empty())
      return OceanReader(keys, grid, series, stored_layers, result)
          .read_inputs(tables, is_region_given);
    if (!is_region_given) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "model.region selects part of the input files; expected model.inputs too");
  };
  return read_model_inputs(model_table, job_directory, read);
}

}  // namespace parareal::netcdf
