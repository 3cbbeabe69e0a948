#include "netcdf/grid/gridded_variable.h"

#include <algorithm>
#include <cmath>
#include <sstream>

#include "netcdf/file/text.h"
#include "netcdf/grid/horizontal_positions.h"
#include "netcdf/grid/surface_level.h"

namespace parareal::netcdf {
namespace {

template <typename Value>
Result<Value> add_axis_context(AxisKind kind, const Variable& variable, Result<Value> result) {
  if (result) return result;
  return make_error(result.error().code, "{} axis \"{}\": {}", kAxisNames[kind],
                    variable.get_name(), result.error().message);
}

// Whether a variable counts 0, 1, 2, ... or 1, 2, 3, ...
bool has_index_values(const Variable& variable) {
  const Result<std::vector<double>> values = variable.read_all_values();
  return values && (values->front() == 0 || values->front() == 1) &&
         std::ranges::adjacent_find(*values, [](double previous, double value) {
           return value != previous + 1;
         }) == values->end();
}

bool may_hold_date(const Variable& variable) {
  return contains_any(variable.get_normalized_attribute("units"), {"since", "%y%m", "yyyymm"}) ||
         is_one_of(normalize_spelling(variable.get_name()), {"time", "date", "month", "dayofyear"});
}

// xarray names a scalar coordinate in the global attribute if the variable has its own, and ncwa
// names it in cell_methods.
bool is_scalar_coordinate(const Variable& variable, const Variable& scalar) {
  std::istringstream words(variable.get_global_attribute("coordinates") + " " +
                           variable.get_text_attribute("cell_methods"));
  for (std::string word; words >> word;) {
    if (word.substr(0, word.find_first_of(":,")) == scalar.get_name()) return true;
  }
  return false;
}

// Returns the only longitude or latitude along `dimension`, such as lat(latitude).
std::optional<Variable> find_unnamed_axis(const Variable& variable, const Dimension& dimension) {
  if (dimension.length < 2) return std::nullopt;
  const std::optional<AxisKind> kind = identify_axis(dimension, std::nullopt);
  if (kind != kLongitude && kind != kLatitude) return std::nullopt;
  std::vector<Variable> axes = variable.list_other_variables();
  std::erase_if(axes, [&](const Variable& axis) {
    return axis.get_dimensions().size() != 1 || !axis.has_dimension(dimension) ||
           !is_geographic(axis) || identify_axis(dimension, axis) != kind;
  });
  return axes.size() == 1 ? std::optional(axes.front()) : std::nullopt;
}

}  // namespace

Result<GriddedVariable> GriddedVariable::open(const InputOptions& options) {
  Result<std::unique_ptr<Dataset>> dataset = Dataset::open(options.matched_paths.front());
  RETURN_IF_ERROR(dataset);
  Result<Variable> variable = (*dataset)->get_variable(options.variable);
  RETURN_IF_ERROR(variable);
  GriddedVariable result(*std::move(dataset), *std::move(variable));
  RETURN_IF_ERROR(result.identify_axes(/*may_be_section=*/options.name == "boundary_temperature"));
  RETURN_IF_ERROR(result.check_horizontal_coordinates());
  if (const Result<Axis> axis = result.read_axis(kLongitude)) {
    result.repeated_columns_ = axis->repeated_indexes;
  }
  return result;
}

std::vector<Variable> GriddedVariable::list_auxiliary_coordinates() const {
  std::vector<Variable> coordinates;
  std::istringstream names(variable_.get_text_attribute("coordinates"));
  for (std::string name; names >> name;) {
    if (auto coordinate = variable_.find_related_variable(name)) coordinates.push_back(*coordinate);
  }
  return coordinates;
}

std::vector<Variable> GriddedVariable::list_coordinates() const {
  std::vector<Variable> coordinates;
  for (const Dimension& dimension : variable_.get_dimensions()) {
    const std::optional<Variable> coordinate = variable_.find_related_variable(dimension.name);
    if (coordinate && coordinate->has_dimension(dimension)) coordinates.push_back(*coordinate);
  }
  for (const Variable& coordinate : list_auxiliary_coordinates()) {
    if (std::ranges::count(coordinates, coordinate.get_name(), &Variable::get_name) == 0) {
      coordinates.push_back(coordinate);
    }
  }
  return coordinates;
}

std::optional<TimeCoordinate> GriddedVariable::find_time_coordinate() const {
  const Dimension* dimension =
      positions_[kTime] ? &variable_.get_dimensions()[*positions_[kTime]] : nullptr;
  std::vector<Variable> coordinates = list_coordinates();
  std::optional<TimeCoordinate> time = choose_time_coordinate(variable_, dimension, coordinates);
  if (time || get_length(kTime) > 1) return time;
  // Tools that remove the time dimension may leave its coordinate as a variable of the file.
  for (const Variable& scalar : variable_.list_related_scalars()) {
    if (identify_axis({}, scalar) != kTime || may_hold_date(scalar)) coordinates.push_back(scalar);
  }
  return choose_time_coordinate(variable_, dimension, coordinates);
}

bool GriddedVariable::has_unnamed_time() const {
  const std::optional<TimeCoordinate> time = find_time_coordinate();
  return time &&
         std::ranges::count(list_coordinates(), time->time.get_name(), &Variable::get_name) == 0;
}

// Returns the variable named after the dimension, or else an auxiliary coordinate along it. A
// longitude or latitude precedes an index axis.
std::optional<Variable> GriddedVariable::find_coordinate_variable(
    const Dimension& dimension) const {
  std::vector<Variable> candidates = list_auxiliary_coordinates();
  if (const std::optional<Variable> variable = variable_.find_related_variable(dimension.name)) {
    candidates.insert(candidates.begin(), *variable);
  }
  std::erase_if(candidates, [&](const Variable& candidate) {
    return candidate.get_dimensions().size() != 1 || !candidate.has_dimension(dimension) ||
           !identify_axis(dimension, candidate);
  });
  if (candidates.empty()) return find_unnamed_axis(variable_, dimension);
  const auto geographic = std::ranges::find_if(candidates, is_geographic);
  return geographic == candidates.end() ? candidates.front() : *geographic;
}

Error GriddedVariable::make_dimension_error(const Dimension& dimension) const {
  if (positions_[kLongitude] && positions_[kLatitude]) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "dimension \"{0}\" is not identifiable and has {1} points; expected a depth or "
        "time coordinate with CF units. Reduce any other dimension first, for example "
        "with xarray's .mean(\"{0}\", keep_attrs=True) or .isel({0}=0)",
        dimension.name, dimension.length);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "dimension \"{}\" is not identifiable; expected a one-dimensional "
                    "longitude, latitude, depth or time coordinate with CF units. Convert a "
                    "curvilinear or unstructured grid first, for example with `cdo remapbil`",
                    dimension.name);
}

// Refuses axes that are not in degrees east and north, although their names or values allow it.
Result<void> GriddedVariable::check_horizontal_coordinates() const {
  int index_axis_count = 0;
  for (const AxisKind kind : {kLongitude, kLatitude}) {
    const Result<Variable> axis = get_coordinate_variable(kind);
    const std::string units = axis ? normalize_spelling(axis->get_text_attribute("units")) : "";
    if (!units.empty() && is_geographic(*axis)) continue;
    if (axis && units.empty() && has_index_values(*axis)) ++index_axis_count;
    for (const Variable& coordinate : list_auxiliary_coordinates()) {
      if (coordinate.get_dimensions().size() < 2 || !is_geographic(coordinate)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the coordinate \"{}\" is two-dimensional; expected one-dimensional "
                        "longitude and latitude. Convert a curvilinear grid first, for example "
                        "with `cdo remapbil`",
                        coordinate.get_name());
    }
  }
  if (index_axis_count < 2) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "both horizontal axes count their points and have no units; expected degrees: "
                    "replace the index axes, or set their units to degrees_east and degrees_north");
}

Result<void> GriddedVariable::identify_axes(bool may_be_section) {
  const std::vector<Dimension>& dimensions = variable_.get_dimensions();
  const Dimension* unknown_dimension = nullptr;
  for (size_t position = 0; position < dimensions.size(); ++position) {
    const Dimension& dimension = dimensions[position];
    if (dimension.length == 0) {
      return make_error(ErrorCode::kInvalidArgument, "dimension \"{}\" is empty", dimension.name);
    }
    const std::optional<AxisKind> kind =
        identify_axis(dimension, find_coordinate_variable(dimension));
    if (!kind && dimension.length > 1 && unknown_dimension == nullptr) {
      unknown_dimension = &dimension;
    }
    if (!kind) continue;
    if (positions_[*kind]) {
      return make_error(ErrorCode::kInvalidArgument, "dimensions \"{}\" and \"{}\" are both {}",
                        dimensions[*positions_[*kind]].name, dimension.name, kAxisNames[*kind]);
    }
    positions_[*kind] = position;
  }
  if (unknown_dimension != nullptr) return make_dimension_error(*unknown_dimension);
  for (const AxisKind kind : {kLongitude, kLatitude}) {
    if (get_length(kind) < 2 && !(may_be_section && get_coordinate_variable(kind))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the variable has {} {} points; expected at least 2", get_length(kind),
                        kAxisNames[kind]);
    }
  }
  return {};
}

size_t GriddedVariable::get_length(AxisKind kind) const {
  return positions_[kind] ? variable_.get_dimensions()[*positions_[kind]].length : 0;
}

Result<Variable> GriddedVariable::get_coordinate_variable(AxisKind kind) const {
  const Dimension* dimension =
      positions_[kind] ? &variable_.get_dimensions()[*positions_[kind]] : nullptr;
  if (dimension != nullptr) {
    if (std::optional<Variable> variable = find_coordinate_variable(*dimension)) return *variable;
  }
  // Selecting one point with xarray leaves a scalar coordinate.
  for (const Variable& coordinate : list_auxiliary_coordinates()) {
    if (kind != kDepth && get_length(kind) <= 1 && coordinate.get_dimensions().empty() &&
        identify_axis({}, coordinate) == kind) {
      return coordinate;
    }
  }
  return make_coordinate_error(kind);
}

Error GriddedVariable::make_coordinate_error(AxisKind kind) const {
  if (!positions_[kind]) {
    return make_error(ErrorCode::kInvalidArgument, "the variable has no {} axis; expected one",
                      kAxisNames[kind]);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "dimension \"{}\" has no one-dimensional coordinate variable; expected one of "
                    "its name, or one that the attribute `coordinates` names",
                    variable_.get_dimensions()[*positions_[kind]].name);
}

Result<Axis> GriddedVariable::read_axis(AxisKind kind) const {
  const Result<Variable> variable = get_coordinate_variable(kind);
  RETURN_IF_ERROR(variable);
  return add_axis_context(kind, *variable, read_spatial_axis(kind, *variable));
}

Result<void> GriddedVariable::check_positions(const GridWeights& weights) const {
  const Result<Variable> latitude = get_coordinate_variable(kLatitude);
  RETURN_IF_ERROR(latitude);
  const Result<Variable> longitude = get_coordinate_variable(kLongitude);
  RETURN_IF_ERROR(longitude);
  return check_horizontal_positions(variable_, *latitude, *longitude, list_auxiliary_coordinates(),
                                    weights);
}

Result<void> GriddedVariable::check_only_level() const {
  for (const Variable& coordinate : list_coordinates()) {
    RETURN_IF_ERROR(check_surface_level(coordinate));
  }
  for (const Variable& scalar : variable_.list_related_scalars()) {
    if (is_scalar_coordinate(variable_, scalar)) RETURN_IF_ERROR(check_surface_level(scalar));
  }
  return {};
}

Result<RecordTimes> GriddedVariable::read_record_times(size_t first_index,
                                                       size_t record_count) const {
  const std::optional<TimeCoordinate> time = find_time_coordinate();
  if (!time) return make_coordinate_error(kTime);
  Result<RecordTimes> times =
      netcdf::read_record_times(variable_, *time, first_index, record_count);
  if (times) times->paths = {dataset_->get_path()};
  return add_axis_context(kTime, time->time, std::move(times));
}

std::vector<GriddedVariable::IndexRun> GriddedVariable::compact_indexes(AxisWeights& weights) {
  const std::vector<size_t> indexes = list_source_indexes(weights);
  for (auto& point_weights : weights) {
    for (Weight& weight : point_weights) {
      weight.index = std::ranges::lower_bound(indexes, weight.index) - indexes.begin();
    }
  }
  std::vector<IndexRun> runs;
  for (size_t position = 0; position < indexes.size(); ++position) {
    if (position == 0 || indexes[position] != indexes[position - 1] + 1) {
      runs.push_back({indexes[position], position, 0});
    }
    ++runs.back().length;
  }
  return runs;
}

Result<void> GriddedVariable::read_block(const Block& block, Field& field) const {
  const size_t rank = variable_.get_dimensions().size();
  std::vector<size_t> start(rank, 0);
  std::vector<size_t> count(rank, 1);
  for (int kind = 0; kind < kAxisKindCount; ++kind) {
    if (!positions_[kind]) continue;
    start[*positions_[kind]] = block[kind].file_index;
    count[*positions_[kind]] = block[kind].length;
  }
  const Result<std::vector<double>> values = variable_.read_values(start, count);
  RETURN_IF_ERROR(values);

  std::array<size_t, kAxisKindCount> strides{};
  for (int kind = 0; kind < kAxisKindCount; ++kind) {
    if (positions_[kind])
      strides[kind] = count_values(std::span(count).subspan(*positions_[kind] + 1));
  }
  for (size_t t = 0; t < block[kTime].length; ++t) {
    for (size_t z = 0; z < block[kDepth].length; ++z) {
      const size_t plane =
          (block[kTime].field_index + t) * field.shape[kDepth] + block[kDepth].field_index + z;
      for (size_t y = 0; y < block[kLatitude].length; ++y) {
        const size_t row = plane * field.shape[kLatitude] + block[kLatitude].field_index + y;
        double* target =
            &field.values[row * field.shape[kLongitude] + block[kLongitude].field_index];
        const double* source =
            &(*values)[t * strides[kTime] + z * strides[kDepth] + y * strides[kLatitude]];
        for (size_t x = 0; x < block[kLongitude].length; ++x) {
          target[x] = source[x * strides[kLongitude]];
        }
      }
    }
  }
  return {};
}

// Interpolation and unfilled halos leave one of two columns at the same longitude missing or 0.
Result<void> GriddedVariable::complete_repeated_columns(const Block& block, Field& field) const {
  const IndexRun& run = block[kLongitude];
  for (const auto& [index, other_index] : repeated_columns_) {
    if (index < run.file_index || index >= run.file_index + run.length) continue;
    Field column{{field.shape[kTime], field.shape[kDepth], field.shape[kLatitude], 1}, {}};
    column.values.assign(count_values(column.shape), NAN);
    RETURN_IF_ERROR(
        read_block({block[kTime], block[kDepth], block[kLatitude], {other_index, 0, 1}}, column));
    for (size_t row = 0; row < column.values.size(); ++row) {
      double& value =
          field.values[row * field.shape[kLongitude] + run.field_index + index - run.file_index];
      if (!std::isnan(column.values[row]) &&
          (std::isnan(value) || (value == 0 && column.values[row] != 0))) {
        value = column.values[row];
      }
    }
  }
  return {};
}

Result<Field> GriddedVariable::read_weighted_values(GridWeights& weights) const {
  Field field;
  std::array<std::vector<IndexRun>, kAxisKindCount> runs;
  for (int kind = 0; kind < kAxisKindCount; ++kind) {
    runs[kind] = compact_indexes(weights[kind]);
    field.shape[kind] = runs[kind].back().field_index + runs[kind].back().length;
  }
  RETURN_IF_ERROR(check_read_size(field.shape));
  field.values.resize(count_values(field.shape));
  for (const IndexRun& time : runs[kTime]) {
    for (const IndexRun& depth : runs[kDepth]) {
      for (const IndexRun& latitude : runs[kLatitude]) {
        for (const IndexRun& longitude : runs[kLongitude]) {
          RETURN_IF_ERROR(read_block({time, depth, latitude, longitude}, field));
          RETURN_IF_ERROR(complete_repeated_columns({time, depth, latitude, longitude}, field));
        }
      }
    }
  }
  return field;
}

}  // namespace parareal::netcdf
