#include "ocean_heat/problem/inputs.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <string>
#include <vector>

namespace parareal::ocean_heat {
namespace {

constexpr int64_t kAnySize = -1;

// Stores input `name` in `values` if the job has it.
Result<void> read_array(const PararealConfig& config, const char* name,
                        std::vector<int64_t> expected_shape, const ValueRange& range,
                        std::span<const double>& values) {
  const PararealArray* array = config.get_input(&config, name);
  if (array == nullptr) return {};
  const std::span shape(array->shape, array->rank);
  if (expected_shape[0] == kAnySize) expected_shape[0] = std::max<int64_t>(array->shape[0], 1);
  int64_t value_count = 1;
  for (const int64_t size : expected_shape) value_count *= size;
  if (value_count == 0 || !std::ranges::equal(shape, expected_shape)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.{} has shape {}; expected {} from the depth, latitude and "
                      "longitude axes, each with at least 1 value",
                      name, shape, expected_shape);
  }
  values = std::span(array->values, value_count);
  return range.check_values(name, values);
}

Result<void> read_axis(const PararealConfig& config, const char* name, const ValueRange& range,
                       std::span<const double>& values) {
  RETURN_IF_ERROR(read_array(config, name, {kAnySize}, range, values));
  // Smaller steps would give cells of zero width after rounding.
  constexpr double kMinStep = 1e-6;
  for (size_t index = 0; index < values.size(); ++index) {
    if (std::isnan(values[index]) || (index > 0 && values[index] - values[index - 1] < kMinStep)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "model.inputs.{} is {} at index {}; expected values that ascend by at "
                        "least {} {}",
                        name, values[index], index, kMinStep, range.units);
    }
  }
  return {};
}

Result<void> read_depth_bounds(const PararealConfig& config, Inputs& inputs) {
  RETURN_IF_ERROR(read_axis(config, "depth_bounds", {0, 1e5, "m"}, inputs.depth_bounds));
  const std::span<const double> bounds = inputs.depth_bounds;
  if (bounds.empty()) return {};
  bool is_valid = bounds.size() == inputs.depths.size() + 1 && bounds.front() == 0;
  for (size_t level = 0; is_valid && level < inputs.depths.size(); ++level) {
    is_valid = bounds[level] <= inputs.depths[level] && inputs.depths[level] <= bounds[level + 1];
  }
  if (is_valid) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "model.inputs.depth_bounds has {} values from {} m; expected {} values from 0 m "
      "that enclose each depth",
      bounds.size(), bounds.front(), inputs.depths.size() + 1);
}

// Narrows the `range` of a split input to its limits. Those of another input are ignored, because a
// continuation inherits them from an input that it replaces.
Result<void> read_limits(const PararealConfig& config, const std::string& name, bool is_split,
                         ValueRange& range, std::span<const double>& limits) {
  RETURN_IF_ERROR(read_array(config, (name + kRangeSuffix).c_str(), {2},
                             {range.minimum, range.maximum, range.units, false}, limits));
  if (!is_split) {
    limits = {};
    return {};
  }
  if (limits.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.{0} has several parts; expected its minimum and maximum in "
                      "model.inputs.{0}{1}",
                      name, kRangeSuffix);
  }
  range = {limits[0], limits[1], range.units};
  return {};
}

std::vector<int64_t> get_input_shape(const PararealConfig& config, const std::string& name) {
  std::vector<int64_t> shape(PARAREAL_MAX_RANK);
  shape.resize(config.get_input_shape(config.input_store, name.c_str(), shape.data()));
  return shape;
}

Result<void> check_record_times(const std::string& name, std::span<const double> times,
                                size_t record_count) {
  if (times.size() != record_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.{}_times has {} values; expected one for each record of {}",
                      name, times.size(), name);
  }
  if (times.front() >= 1 || times.back() <= 1 - 1e-7) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.{}_times runs from {} to {} years; expected an annual cycle "
                    "below 1, or dates from 1",
                    name, times.front(), times.back());
}

// Reads the times of the series `name`, and none of its records. Returns a record of zeros.
Result<std::span<const double>> open_series(const PararealConfig& config, InputParts& parts,
                                            const std::string& name,
                                            const std::vector<int64_t>& record_shape,
                                            std::optional<ValueRange> range,
                                            std::span<const double>& times) {
  const std::vector<int64_t> shape = get_input_shape(config, name);
  if (!std::ranges::equal(std::span(shape).subspan(1), record_shape)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs.{} has shape {}; expected records of shape {} from the depth, "
                      "latitude and longitude axes",
                      name, shape, record_shape);
  }
  RETURN_IF_ERROR(read_axis(config, (name + "_times").c_str(), {0, 1e4, "years"}, times));
  RETURN_IF_ERROR(check_record_times(name, times, shape[0]));
  size_t value_count = 1;
  for (const int64_t extent : record_shape) value_count *= extent;
  return parts.add_series(name, shape[0], value_count, range);
}

// Reads the input `name`, which may lack the record axis, and the input `name`_times. Without that
// axis the times are ignored, because a continuation inherits those of an input that it replaces.
// `limits` receives the input `name`_range; it is null for a velocity, which has none.
Result<void> read_records(const PararealConfig& config, InputParts& parts, const std::string& name,
                          std::vector<int64_t> shape, ValueRange range,
                          std::span<const double>& values, std::span<const double>& times,
                          std::span<const double>* limits = nullptr) {
  if (limits != nullptr) {
    RETURN_IF_ERROR(read_array(config, (name + kSummarySuffix).c_str(), {2},
                               {range.minimum, range.maximum, range.units, false}, *limits));
    if (!limits->empty() && get_input_shape(config, name).size() > shape.size()) {
      const auto zeros =
          open_series(config, parts, name, shape,
                      ValueRange{limits->front(), limits->back(), range.units}, times);
      RETURN_IF_ERROR(zeros);
      values = *zeros;
      return {};
    }
  }
  const PararealArray* array = config.get_input(&config, name.c_str());
  const bool has_record_axis = array != nullptr && array->rank != std::ssize(shape);
  if (has_record_axis) shape.insert(shape.begin(), kAnySize);
  RETURN_IF_ERROR(read_array(config, name.c_str(), shape, range, values));
  RETURN_IF_ERROR(read_axis(config, (name + "_times").c_str(), {0, 1e4, "years"}, times));
  if (limits != nullptr)
    RETURN_IF_ERROR(read_limits(config, name, parts.is_split(name), range, *limits));
  if (array != nullptr) {
    RETURN_IF_ERROR(
        parts.add_input(name, values.size() / (has_record_axis ? array->shape[0] : 1), range));
  }
  if (!has_record_axis) times = {};
  const bool needs_times = limits != nullptr && parts.is_split(name);
  if (times.empty() && !needs_times) return {};
  return check_record_times(name, times, parts.count_records(name));
}

Result<void> read_currents(const PararealConfig& config, const std::vector<int64_t>& shape,
                           Inputs& inputs) {
  std::span<const double> northward_times;
  RETURN_IF_ERROR(read_records(config, *inputs.parts, "eastward_velocity", shape, kVelocityRange,
                               inputs.eastward_velocity, inputs.velocity_times));
  RETURN_IF_ERROR(read_records(config, *inputs.parts, "northward_velocity", shape, kVelocityRange,
                               inputs.northward_velocity, northward_times));
  if (inputs.eastward_velocity.empty()) inputs.velocity_times = northward_times;
  if (inputs.eastward_velocity.empty() || inputs.northward_velocity.empty()) return {};
  if (inputs.eastward_velocity.size() == inputs.northward_velocity.size() &&
      (!inputs.has_split_currents() || inputs.parts->count_records("eastward_velocity") ==
                                           inputs.parts->count_records("northward_velocity")) &&
      std::ranges::equal(inputs.velocity_times, northward_times)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.eastward_velocity and model.inputs.northward_velocity differ in "
                    "their records; expected the same number of records at the same times");
}

Result<void> read_face_velocities(const PararealConfig& config, const std::vector<int64_t>& shape,
                                  Inputs& inputs) {
  const std::string name = kFaceVelocitiesName;
  if (get_input_shape(config, name).empty()) return {};
  if (inputs.has_currents() || !inputs.velocity_potential.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "model.inputs has {} and also eastward_velocity, northward_velocity or "
                      "velocity_potential; expected only one form of the currents",
                      name);
  }
  RETURN_IF_ERROR(
      open_series(config, *inputs.parts, name, shape, std::nullopt, inputs.velocity_times));
  return read_array(config, (name + kSummarySuffix).c_str(), {kAnySize}, {0, 1e30, "", false},
                    inputs.face_velocities_summary);
}

Result<void> read_first_boundary_record(const PararealConfig& config,
                                        const std::vector<int64_t>& shape, const ValueRange& range,
                                        Inputs& inputs) {
  std::span<const double> record;
  RETURN_IF_ERROR(read_array(config, kFirstBoundaryRecordName, shape, range, record));
  if (!inputs.is_series("boundary_temperature")) return {};
  inputs.boundary_temperature = record;
  if (!record.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "model.inputs.boundary_temperature is a series; expected one of its records in "
                    "model.inputs.{}",
                    kFirstBoundaryRecordName);
}

Result<void> read_potential(const PararealConfig& config, Inputs& inputs) {
  constexpr const char* kName = "velocity_potential";
  constexpr ValueRange kPotentials{-1e12, 1e12, "m^2/s", false};
  RETURN_IF_ERROR(read_array(
      config, kName, {kAnySize, std::ssize(inputs.latitudes), std::ssize(inputs.longitudes)},
      kPotentials, inputs.velocity_potential));
  if (inputs.velocity_potential.empty() || !inputs.has_split_currents()) return {};
  return inputs.parts->add_input(kName, inputs.get_cell_count(), kPotentials);
}

}  // namespace

size_t Inputs::get_velocity_record_count() const {
  if (!has_currents()) return 1;
  if (is_series(kFaceVelocitiesName)) return parts->count_records(kFaceVelocitiesName);
  if (has_split_currents())
    return parts->count_records(eastward_velocity.empty() ? "northward_velocity"
                                                          : "eastward_velocity");
  return std::max(eastward_velocity.size(), northward_velocity.size()) / get_cell_count();
}

CurrentRecord Inputs::load_current_record(size_t record_index) const {
  const auto load_record = [&](const char* name, std::span<const double> values) {
    if (record_index > 0 && has_split_currents()) return parts->load_record(name, record_index);
    return values.empty() ? values
                          : values.subspan(record_index * get_cell_count(), get_cell_count());
  };
  return {load_record("eastward_velocity", eastward_velocity),
          load_record("northward_velocity", northward_velocity),
          load_record("velocity_potential", velocity_potential)};
}

Result<Inputs> read_inputs(const PararealConfig& config) {
  Inputs inputs;
  inputs.parts = std::make_shared<InputParts>(config);
  RETURN_IF_ERROR(read_axis(config, "longitude", {-180, 540, "degrees east"}, inputs.longitudes));
  RETURN_IF_ERROR(read_axis(config, "latitude", {-90, 90, "degrees north"}, inputs.latitudes));
  RETURN_IF_ERROR(read_axis(config, "depth", {0, 1e5, "m"}, inputs.depths));
  RETURN_IF_ERROR(read_depth_bounds(config, inputs));
  const int64_t nx = std::ssize(inputs.longitudes);
  const int64_t ny = std::ssize(inputs.latitudes);
  const int64_t nz = std::ssize(inputs.depths);
  if ((nx == 0 || ny == 0) && nx + ny + nz > 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "model.inputs has {} longitudes and {} latitudes; expected at least 1 of each", nx, ny);
  }
  constexpr ValueRange kTemperatures{-100, 100, "degrees Celsius"};
  RETURN_IF_ERROR(read_array(config, "bathymetry", {ny, nx}, {-1e5, 1e5, "m"}, inputs.bathymetry));
  // Only a client uses it, to convert the inputs of a continuation.
  std::span<const double> wet_fractions;
  RETURN_IF_ERROR(read_array(config, "wet_fraction", {ny, nx}, {0, 1, "of a cell"}, wet_fractions));
  RETURN_IF_ERROR(read_array(config, "initial_temperature", {nz, ny, nx}, kTemperatures,
                             inputs.initial_temperature));
  RETURN_IF_ERROR(read_currents(config, {nz, ny, nx}, inputs));
  RETURN_IF_ERROR(read_records(config, *inputs.parts, "surface_temperature", {ny, nx},
                               kTemperatures, inputs.surface_temperature,
                               inputs.surface_temperature_times,
                               &inputs.surface_temperature_range));
  RETURN_IF_ERROR(read_records(config, *inputs.parts, "surface_heat_flux", {ny, nx},
                               {-1e4, 1e4, "W/m^2"}, inputs.surface_heat_flux,
                               inputs.surface_heat_flux_times, &inputs.surface_heat_flux_range));
  RETURN_IF_ERROR(read_records(config, *inputs.parts, "boundary_temperature", {nz, 2 * (nx + ny)},
                               kTemperatures, inputs.boundary_temperature,
                               inputs.boundary_temperature_times,
                               &inputs.boundary_temperature_range));
  RETURN_IF_ERROR(read_first_boundary_record(config, {nz, 2 * (nx + ny)}, kTemperatures, inputs));
  RETURN_IF_ERROR(read_potential(config, inputs));
  RETURN_IF_ERROR(read_face_velocities(config, {nz, ny, nx}, inputs));
  RETURN_IF_ERROR(read_array(config, kVelocityRatesName, {1 + nz, 3},
                             {0, 1e30, "per second or step"}, inputs.velocity_rates));
  RETURN_IF_ERROR(read_array(config, "initial_state", {kAnySize}, {-1e6, 1e6, "degrees Celsius"},
                             inputs.initial_state));
  return inputs;
}

}  // namespace parareal::ocean_heat
