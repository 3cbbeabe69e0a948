// The time-dependent terms: surface restoring, surface heat flux and the strength of the currents.
#pragma once

#include <vector>

#include "ocean_heat/basin/grid.h"
#include "ocean_heat/basin/record_store.h"
#include "ocean_heat/basin/record_times.h"
#include "ocean_heat/support/aligned_vector.h"

namespace parareal::ocean_heat {

inline constexpr double kHeatCapacityJM3K = 4.1e6;

// The forcing at one time. A column's restoring target is
//   earlier_target + later_weight * (later_target - earlier_target) + target_offset
//   + cosine_amplitude * Forcing::weather_cosines + sine_amplitude * Forcing::weather_sines.
struct ForcingSample {
  const double* earlier_targets;
  const double* later_targets;
  double later_weight;
  double target_offset;
  double cosine_amplitude;
  double sine_amplitude;
  double heat_flux_k_m_s;  // Downward flux divided by the heat capacity.
  double current_scale;    // In (0, 1].
  // Unless they are null, earlier + later_flux_weight * (later - earlier) adds to heat_flux_k_m_s.
  const double* earlier_fluxes = nullptr;
  const double* later_fluxes = nullptr;
  double later_flux_weight = 0;
};

using SurfaceRecords = RecordStore<AlignedVector<double>, kRetainedForcingRecordCount>;

// Fields are two-dimensional, in the block layout.
struct Forcing {
  SurfaceRecords target_records;
  // The spatial phase of the weather systems.
  AlignedVector<double> weather_cosines;
  AlignedVector<double> weather_sines;
  bool has_seasonal_heating = false;
  bool has_seasonal_currents = false;
  bool has_weather = false;
  bool is_subdaily = false;               // It varies within a day, by weather or by its records.
  std::vector<double> target_times = {};  // See record_times.h.
  // Downward heat flux divided by the heat capacity, in K m/s. It replaces the seasonal flux.
  SurfaceRecords flux_records = {};
  std::vector<double> flux_times = {};
  // The minimum and maximum of records that are not resident.
  std::vector<double> target_limits = {};
  std::vector<double> flux_limits = {};
  int start_year = 1;
  double time_offset_s = 0;  // From 1 January of start_year to step index 0.

  // `time_s` counts from step index 0. The last kRetainedForcingRecordCount / 2 samples are valid.
  ForcingSample compute_sample(double time_s) const;
  // The same without the records, whose pointers are null.
  ForcingSample compute_uniform_terms(double time_s) const;
  RecordPosition find_position(std::span<const double> times, size_t record_count,
                               double time_s) const;
  // Upper bounds over all times, up to rounding.
  double get_max_target_deviation() const;  // From the interpolated records.
  double get_max_heat_flux_k_m_s() const;   // In magnitude.
};

// Forcing with `target_records` and with every optional term disabled.
Forcing make_forcing(const Grid& grid, SurfaceRecords target_records);

}  // namespace parareal::ocean_heat
