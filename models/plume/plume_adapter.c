// Connects plume_solver.c to parareal. The only coarse solver is the same code with a longer step.
#include <float.h>
#include <parareal/model.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "plume_solver.h"

enum { kMaxHaloDepth = 16, kMaxStepFactor = 1000 };

static const double kDayS = 86400;

static Bay bay;
static double dt_s, max_magnitude;
static int64_t coarse_step_factor;  // Fine steps per coarse step.

static void read_bay(const PararealConfig* config) {
  int64_t grid[3] = {64, 64, 16};
  config->get_integers(config, "grid", grid, 3, 1, 2048);
  bay = (Bay){.nx = grid[0], .ny = grid[1], .nz = grid[2]};
  bay.dx_m = config->get_number(config, "dx_m", 500, 1, 1e6);
  bay.peak_current_m_s = config->get_number(config, "peak_current_m_s", 0.2, 0, 10);
  bay.diffusivity_m2_s = config->get_number(config, "diffusivity_m2_s", 10, 0, 1e5);
  bay.mixing_rate_per_s = 1 / (kDayS * config->get_number(config, "mixing_days", 1, 1e-3, 1e6));
  bay.decay_rate_per_s = 1 / (kDayS * config->get_number(config, "decay_days", 30, 1e-3, 1e6));
  bay.outfall_x = config->get_number(config, "outfall_x", 0.2, 0, 1);
  bay.outfall_y = config->get_number(config, "outfall_y", 0.3, 0, 1);
  bay.outfall_period_s = kDayS * config->get_number(config, "outfall_period_days", 7, 0.01, 1e6);
}

static void destroy_model(void* self) { free(bay.rates_per_s); }

static int32_t create_model(const PararealConfig* config, PararealModelInfo* info, void** self) {
  read_bay(config);
  dt_s = config->get_number(config, "dt_s", 60, 1e-3, 1e9);
  const double max_dt_s = 0.999 * compute_rates(&bay);  // The margin covers rounding in the rates.
  if (max_dt_s == 0) return 1;
  if (dt_s > max_dt_s) {
    char message[100];
    snprintf(message, sizeof message, "model.dt_s=%g is unstable; expected dt_s <= %.4g", dt_s,
             0.999 * max_dt_s);
    config->report_error(config, message);
    destroy_model(NULL);
    return 1;
  }
  info->value_count = bay.nx * bay.ny * bay.nz;
  max_magnitude = 2 + config->tolerance;
  info->minimum_value = -max_magnitude;
  info->maximum_value = max_magnitude;
  info->step_duration_s = dt_s;
  coarse_step_factor =
      max_dt_s / dt_s < kMaxStepFactor ? (int64_t)(max_dt_s / dt_s) : kMaxStepFactor;
  if (coarse_step_factor > 1) {
    info->coarse_solver_count = 1;
    info->coarse_solvers[0].name = "long-step";
    info->coarse_solvers[0].relative_cost = 1 / (double)coarse_step_factor;
  }
  if (config->get_boolean(config, "tiles", 1)) {
    info->tiling = (PararealTiling){.shape = {bay.nz, bay.ny, bay.nx, 1},
                                    .min_tile_size = {2, 2},
                                    .can_split_coarse_solver = {1}};
  }
  return 0;
}

static int32_t write_initial_state(void* self, double* state) {
  memset(state, 0, bay.nx * bay.ny * bay.nz * sizeof(double));
  return 0;
}

static Box expand_box(Box box, int64_t margin) {
  return (Box){box.begin_y - margin, box.end_y + margin, box.begin_x - margin, box.end_x + margin};
}

static Box clip_to_bay(Box box) {
  return (Box){box.begin_y > 0 ? box.begin_y : 0, box.end_y < bay.ny ? box.end_y : bay.ny,
               box.begin_x > 0 ? box.begin_x : 0, box.end_x < bay.nx ? box.end_x : bay.nx};
}

static int64_t count_columns(Box box) {
  return (box.end_y - box.begin_y) * (box.end_x - box.begin_x);
}

// Copies between `state`, which holds `box`, and `padded`, which has `depth` more columns per side.
static void copy_state(Box box, int64_t depth, double* state, double* padded, int is_to_padded) {
  const int64_t height = box.end_y - box.begin_y, width = box.end_x - box.begin_x;
  for (int64_t z = 0; z < bay.nz; ++z) {
    for (int64_t y = 0; y < height; ++y) {
      double* row = &state[(z * height + y) * width];
      double* padded_row =
          &padded[(z * (height + 2 * depth) + y + depth) * (width + 2 * depth) + depth];
      memcpy(is_to_padded ? padded_row : row, is_to_padded ? row : padded_row, width * sizeof *row);
    }
  }
}

// A halo of depth d lasts d steps, which recompute (d - 1) / 2 rings of columns on average. Every
// member must choose the same depth, so all measure tile 0.
static int64_t choose_halo_depth(const PararealGang* gang) {
  const PararealTile tile = gang->tiles[0];
  const int64_t perimeter = 2 * (tile.end[0] - tile.begin[0] + tile.end[1] - tile.begin[1]);
  const double ring_time_s = gang->step_time_s * (double)perimeter / (double)(bay.nx * bay.ny);
  int64_t depth = 1;
  while (depth < kMaxHaloDepth && ring_time_s > 0 &&
         ring_time_s * (double)(depth * (depth + 1)) < 2 * gang->exchange_latency_s) {
    ++depth;
  }
  return depth;
}

// The one time loop of both solvers. With `gang` NULL, `state` is the whole state.
static int32_t advance_tile(void* self, const PararealGang* gang, int32_t solver_index,
                            double* state, int64_t first_step_index, int64_t step_count,
                            double* work) {
  Box box = {0, bay.ny, 0, bay.nx};
  int64_t depth = 1;
  if (gang) {
    const PararealTile tile = gang->tiles[gang->member_index];
    box = (Box){tile.begin[0], tile.end[0], tile.begin[1], tile.end[1]};
    depth = choose_halo_depth(gang);
  }
  const Box bounds = expand_box(box, depth);
  const int64_t padded_count = bay.nz * count_columns(bounds);
  double* storage = calloc(2 * padded_count, sizeof(double));
  if (!storage) return 1;
  double* arrays[2] = {storage, storage + padded_count};
  copy_state(box, depth, state, arrays[0], 1);

  const int64_t factor = solver_index == PARAREAL_FINE_SOLVER_INDEX ? 1 : coarse_step_factor;
  const int64_t count = (step_count + factor - 1) / factor;
  int32_t status = 0;
  for (int64_t index = 0; index < count && status == 0; ++index) {
    double* values = arrays[index % 2];
    if (gang && index % depth == 0) {
      const PararealHalo halo = {.depth = {depth, depth},
                                 .omits_corners = depth == 1,
                                 .values = values,
                                 .outer_count = bay.nz,
                                 .inner_count = 1};
      status = gang->start_halo_exchange(gang->host, &halo) ||
               gang->finish_halo_exchange(gang->host, &halo);
      if (status != 0) break;
    }
    const double stride = (double)step_count / (double)count;  // Exactly 1 for the fine solver.
    const Box region = clip_to_bay(expand_box(box, depth - 1 - index % depth));
    take_step(&bay, ((double)first_step_index + (double)index * stride) * dt_s, stride * dt_s,
              region, bounds, values, arrays[1 - index % 2]);
    const double region_work = (double)count_columns(region) / (double)(bay.nx * bay.ny);
    if (gang) status = gang->report_work(gang->host, region_work);
  }
  copy_state(box, depth, state, arrays[count % 2], 0);
  free(storage);
  *work = (double)count;
  return status;
}

static int32_t advance_coarse(void* self, int32_t solver_index, double* state,
                              int64_t first_step_index, int64_t step_count, double* work) {
  return advance_tile(self, NULL, solver_index, state, first_step_index, step_count, work);
}

static int32_t advance_fine(void* self, double* state, int64_t first_step_index,
                            int64_t step_count) {
  double work = 0;
  return advance_coarse(self, PARAREAL_FINE_SOLVER_INDEX, state, first_step_index, step_count,
                        &work);
}

// A step is a weighted mean, so it magnifies no difference. In each of the two solves it rounds
// fewer than 32 times, and each rounding adds at most 2 DBL_EPSILON * max_magnitude to the result.
static int32_t get_error_bounds(void* self, int64_t first_step_index, int64_t step_count,
                                double* lipschitz_bound, double* rounding_bound) {
  *lipschitz_bound = 1;
  *rounding_bound = 128 * DBL_EPSILON * max_magnitude * (double)step_count;
  return 0;
}

static int32_t describe_fields(void* self, PararealFieldCallback callback, void* host) {
  const PararealField field = {.role = PARAREAL_FIELD_STATE,
                               .name = "concentration",
                               .units = "1",
                               .dimension_names = {"z", "y", "x"},
                               .array = {.rank = 3, .shape = {bay.nz, bay.ny, bay.nx}}};
  callback(host, &field);
  return 0;
}

const PararealModel* parareal_get_model(void) {
  static const PararealModel model = {.abi_version = PARAREAL_MODEL_ABI_VERSION,
                                      .name = "plume",
                                      .version = "1",
                                      .create = create_model,
                                      .destroy = destroy_model,
                                      .write_initial_state = write_initial_state,
                                      .advance_fine = advance_fine,
                                      .advance_coarse = advance_coarse,
                                      .get_error_bounds = get_error_bounds,
                                      .describe_fields = describe_fields,
                                      .advance_tile = advance_tile};
  return &model;
}
