// The job's input arrays, validated.
#pragma once

#include <span>

#include "common/result.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

// An absent array is empty, and NaN marks a missing value. The spans point into the job's config.
struct Inputs {
  // Strictly ascending.
  std::span<const double> longitudes;
  std::span<const double> latitudes;
  std::span<const double> depths;
  std::span<const double> depth_bounds = {};  // [nz + 1], from 0: the faces of the levels.

  std::span<const double> bathymetry;                      // [ny][nx]
  std::span<const double> initial_temperature;             // [nz][ny][nx]
  std::span<const double> eastward_velocity;               // [nz][ny][nx]
  std::span<const double> northward_velocity;              // [nz][ny][nx]
  std::span<const double> surface_temperature;             // [record][ny][nx]
  std::span<const double> surface_temperature_times = {};  // [record], as fractions of the year.
  std::span<const double> velocity_potential = {};  // [nz][ny][nx]; see current_adjustment.h.

  // The state that a continued run starts from. The service loads it; the model needs its range.
  std::span<const double> initial_state;

  bool has_currents() const { return !eastward_velocity.empty() || !northward_velocity.empty(); }
};

// Refuses an array with the wrong shape or with a value outside its physical range.
Result<Inputs> read_inputs(const PararealConfig& config);

}  // namespace parareal::ocean_heat
