// The job's input arrays, validated.
#pragma once

#include <algorithm>
#include <span>

#include "common/result.h"
#include "ocean_heat/problem/current_parts.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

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

  // Set if the currents are split. Their three spans above then hold only the first part.
  std::shared_ptr<CurrentParts> current_parts = {};

  size_t get_cell_count() const { return depths.size() * latitudes.size() * longitudes.size(); }
  bool has_currents() const { return !eastward_velocity.empty() || !northward_velocity.empty(); }
  // The generated currents have one record.
  size_t get_velocity_record_count() const {
    if (!has_currents()) return 1;
    if (current_parts) return current_parts->get_record_count();
    return std::max(eastward_velocity.size(), northward_velocity.size()) / get_cell_count();
  }
  // Requires has_currents(). The result is valid until the next call.
  CurrentRecord load_current_record(size_t record_index) const;
};

// Refuses an array with the wrong shape or with a value outside its physical range.
Result<Inputs> read_inputs(const PararealConfig& config);

}  // namespace parareal::ocean_heat
