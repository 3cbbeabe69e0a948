// The job's input arrays, validated.
#pragma once

#include <memory>
#include <span>

#include "common/result.h"
#include "ocean_heat/problem/input_parts.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

inline constexpr const char* kVelocityRatesName = "velocity_rates";
// A split temperature or heat flux NAME needs the input NAME_range, with its minimum and maximum.
inline constexpr const char* kRangeSuffix = "_range";
// The series of the adjusted currents; see face_records.h.
inline constexpr const char* kFaceVelocitiesName = "face_velocities";
// A series NAME needs the inputs NAME_times and NAME_summary.
inline constexpr const char* kSummarySuffix = "_summary";
// A series of boundary temperatures also needs one of its records, which shows the open columns.
inline constexpr const char* kFirstBoundaryRecordName = "boundary_temperature_first_record";
inline constexpr ValueRange kVelocityRange{-20, 20, "m/s"};

// Each array is [nz][ny][nx], or empty if the job lacks its input.
struct CurrentRecord {
  std::span<const double> eastward_velocity;
  std::span<const double> northward_velocity;
  std::span<const double> velocity_potential;
};

// The records of a temperature or heat flux.
struct InputRecords {
  std::string name;
  std::span<const double> values;  // Of the first part.
  size_t record_value_count;
  std::shared_ptr<InputParts> parts;  // Null unless the input is split.

  std::span<const double> get_first_record() const { return values.first(record_value_count); }

  // Returns a RecordStore of convert(record, record_index), which returns a Result. Those of a
  // split input are converted on demand, and their errors go to `parts`.
  template <typename Store, typename Conversion>
  Result<Store> convert_records(const Conversion& convert) const {
    std::vector<typename Store::Loader::result_type> records;
    for (size_t index = 0; index < (parts ? 1 : values.size() / record_value_count); ++index) {
      auto record = convert(values.subspan(index * record_value_count, record_value_count), index);
      RETURN_IF_ERROR(record);
      records.push_back(*std::move(record));
    }
    if (!parts) {
      return Store(
          records.size(), [&](size_t index) { return std::move(records[index]); },
          /*is_resident=*/true);
    }
    const auto load_record = [name = name, parts = parts, convert,
                              first_record = std::move(records[0])](size_t index) {
      auto record = convert(parts->load_record(name, index), index);
      if (record) return *std::move(record);
      parts->report_error(record.error());
      return first_record;
    };
    return Store(parts->count_records(name), load_record, /*is_resident=*/false);
  }
};

// An absent array is empty, and NaN marks a missing value. The spans point into the job's config.
struct Inputs {
  // Strictly ascending.
  std::span<const double> longitudes;
  std::span<const double> latitudes;
  std::span<const double> depths;
  std::span<const double> depth_bounds = {};  // [nz + 1], from 0: the faces of the levels.

  std::span<const double> bathymetry;              // [ny][nx]
  std::span<const double> initial_temperature;     // [nz][ny][nx]
  std::span<const double> eastward_velocity;       // [record][nz][ny][nx]
  std::span<const double> northward_velocity;      // [record][nz][ny][nx]
  std::span<const double> surface_temperature;     // [record][ny][nx]
  std::span<const double> surface_heat_flux = {};  // [record][ny][nx], downward, in W/m^2.
  // [record][nz][2 nx + 2 ny]: the south, north, west and east edge, each in ascending order.
  std::span<const double> boundary_temperature = {};
  // [record][nz][ny][nx]; see current_adjustment.h.
  std::span<const double> velocity_potential = {};

  // [record]; see record_times.h.
  std::span<const double> surface_temperature_times = {};
  std::span<const double> surface_heat_flux_times = {};
  std::span<const double> boundary_temperature_times = {};
  std::span<const double> velocity_times = {};

  // The state that a continued run starts from. The service loads it; the model needs its range.
  std::span<const double> initial_state;

  // Summaries of split inputs, with which `create` reads only their first parts.
  std::span<const double> surface_temperature_range = {};
  std::span<const double> surface_heat_flux_range = {};
  std::span<const double> boundary_temperature_range = {};
  std::span<const double> velocity_rates = {};  // [1 + nz][3]; see current_rates.h.
  std::span<const double> face_velocities_summary = {};

  // The span of a split input holds only its first part, and that of a series one record that
  // stands for the others. May be null if no input is split.
  std::shared_ptr<InputParts> parts = {};

  bool is_split(const std::string& name) const { return parts && parts->is_split(name); }
  bool is_series(const std::string& name) const { return parts && parts->is_series(name); }
  bool has_split_currents() const {
    return is_split("eastward_velocity") || is_split("northward_velocity");
  }
  InputRecords get_records(const std::string& name, std::span<const double> values,
                           size_t record_value_count) const {
    return {name, values, record_value_count, is_split(name) ? parts : nullptr};
  }

  size_t get_cell_count() const { return depths.size() * latitudes.size() * longitudes.size(); }
  bool has_currents() const {
    return !eastward_velocity.empty() || !northward_velocity.empty() ||
           is_series(kFaceVelocitiesName);
  }
  // The generated currents have one record.
  size_t get_velocity_record_count() const;
  // Requires a velocity component. The result is valid until the next call.
  CurrentRecord load_current_record(size_t record_index) const;
};

// Refuses an array with the wrong shape or with a value outside its physical range.
Result<Inputs> read_inputs(const PararealConfig& config);

}  // namespace parareal::ocean_heat
