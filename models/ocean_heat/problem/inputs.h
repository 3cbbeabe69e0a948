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

  std::span<const double> bathymetry;           // [ny][nx]
  std::span<const double> initial_temperature;  // [nz][ny][nx]
  std::span<const double> eastward_velocity;    // [nz][ny][nx]
  std::span<const double> northward_velocity;   // [nz][ny][nx]
  std::span<const double> surface_temperature;  // [record][ny][nx]

  // The state that a continued run starts from. The service loads it; the model needs its range.
  std::span<const double> initial_state;
};

// Refuses an array with the wrong shape or with a value outside its physical range.
Result<Inputs> read_inputs(const PararealConfig& config);

}  // namespace parareal::ocean_heat
