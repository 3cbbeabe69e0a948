#include "plume_solver.h"

#include <stdlib.h>

// `rates_per_s` is [kPlaneCount][ny][nx]: the inflow from each side at the surface, the diffusion
// through each side, and the exchange with the outfall.
enum { kWest, kEast, kSouth, kNorth, kSideCount, kOutfallPlane = 2 * kSideCount, kPlaneCount };

static const double kOutfallRatePerS = 1e-5;
static const double kOutfallRadius = 0.15;

static double get_positive_part(double value) { return value > 0 ? value : 0; }

// The stream function over dx^2 at a cell's south-west corner. It is 0 on the shore.
static double compute_stream_function(const Bay* bay, int64_t y, int64_t x) {
  const double east = (double)x / (double)bay->nx, north = (double)y / (double)bay->ny;
  const double shape = 4 * east * (1 - east) * north * (1 - north) * (1 - 2 * north);
  return shape * bay->peak_current_m_s * (double)bay->ny / bay->dx_m;
}

double compute_rates(Bay* bay) {
  const int64_t column_count = bay->nx * bay->ny;
  bay->rates_per_s = malloc(kPlaneCount * column_count * sizeof(double));
  if (!bay->rates_per_s) return 0;
  double max_rate_sum = 0;
  for (int64_t column = 0; column < column_count; ++column) {
    const int64_t y = column / bay->nx, x = column % bay->nx;
    const double south_west = compute_stream_function(bay, y, x);
    const double south_east = compute_stream_function(bay, y, x + 1);
    const double north_west = compute_stream_function(bay, y + 1, x);
    const double north_east = compute_stream_function(bay, y + 1, x + 1);
    const double diffusion = bay->diffusivity_m2_s / (bay->dx_m * bay->dx_m);
    const double offset_x = (((double)x + 0.5) / (double)bay->nx - bay->outfall_x) / kOutfallRadius;
    const double offset_y = (((double)y + 0.5) / (double)bay->ny - bay->outfall_y) / kOutfallRadius;
    const double rates[kPlaneCount] = {
        get_positive_part(north_west - south_west),
        get_positive_part(south_east - north_east),
        get_positive_part(south_west - south_east),
        get_positive_part(north_east - north_west),
        x > 0 ? diffusion : 0,
        x + 1 < bay->nx ? diffusion : 0,
        y > 0 ? diffusion : 0,
        y + 1 < bay->ny ? diffusion : 0,
        kOutfallRatePerS * get_positive_part(1 - offset_x * offset_x - offset_y * offset_y)};
    double rate_sum = 2 * bay->mixing_rate_per_s + bay->decay_rate_per_s;
    for (int plane = 0; plane < kPlaneCount; ++plane) {
      bay->rates_per_s[plane * column_count + column] = rates[plane];
      rate_sum += rates[plane];
    }
    if (rate_sum > max_rate_sum) max_rate_sum = rate_sum;
  }
  return 1 / max_rate_sum;
}

// A triangular wave between 0 and 1.
static double compute_outfall_concentration(const Bay* bay, double time_s) {
  const double cycle_count = time_s / bay->outfall_period_s;
  const double phase = cycle_count - (double)(int64_t)cycle_count;
  return 2 * (phase < 0.5 ? phase : 1 - phase);
}

void take_step(const Bay* bay, double time_s, double dt_s, Box box, Box bounds,
               const double* restrict old_values, double* restrict new_values) {
  const int64_t row_size = bounds.end_x - bounds.begin_x;
  const int64_t level_size = (bounds.end_y - bounds.begin_y) * row_size;
  const int64_t plane_size = bay->nx * bay->ny;
  const int64_t offsets[kSideCount] = {-1, 1, -row_size, row_size};
  const double outfall = compute_outfall_concentration(bay, time_s);
  for (int64_t z = 0; z < bay->nz; ++z) {
    const double shear = 1 - 0.8 * (double)z / (double)bay->nz;
    const int64_t above = z > 0 ? -level_size : 0, below = z + 1 < bay->nz ? level_size : 0;
    for (int64_t y = box.begin_y; y < box.end_y; ++y) {
      const int64_t row_offset = z * level_size + (y - bounds.begin_y) * row_size - bounds.begin_x;
      for (int64_t x = box.begin_x; x < box.end_x; ++x) {
        const double* rates = &bay->rates_per_s[y * bay->nx + x];
        const double* cell = &old_values[row_offset + x];
        double tendency = rates[kOutfallPlane * plane_size] * (outfall - *cell) -
                          bay->decay_rate_per_s * *cell +
                          bay->mixing_rate_per_s * (cell[above] + cell[below] - 2 * *cell);
        for (int side = 0; side < kSideCount; ++side) {
          tendency += (shear * rates[side * plane_size] + rates[(kSideCount + side) * plane_size]) *
                      (cell[offsets[side]] - *cell);
        }
        new_values[row_offset + x] = *cell + dt_s * tendency;
      }
    }
  }
}
