// The Lorenz-96 system, dx[i]/dt = (x[i+1] - x[i-2]) x[i-1] - x[i] + forcing, on a ring.
//
// It is chaotic: any difference between two states grows exponentially, so no useful error bound
// exists. The model declares none, and the service returns the exact serial result. Only
// splitting the ring among a gang can make that sooner.
#include <parareal/model.h>
#include <stddef.h>

enum { kMaxVariableCount = 1024, kStageCount = 4, kHaloDepth = 2 };

static int variable_count;
static double forcing, time_step;

static int32_t create_model(const PararealConfig* config, PararealModelInfo* info, void** self) {
  variable_count = (int)config->get_integer(config, "variables", 40, 4, kMaxVariableCount);
  forcing = config->get_number(config, "forcing", 8, 0, 100);
  time_step = config->get_number(config, "dt", 0.01, 1e-9, 0.05);
  info->value_count = variable_count;
  info->tiling = (PararealTiling){.shape = {1, 1, variable_count, 1}};
  return 0;
}

// The unstable equilibrium, with one variable displaced.
static int32_t write_initial_state(void* self, double* state) {
  for (int index = 0; index < variable_count; ++index) state[index] = forcing;
  state[0] += 0.01;
  return 0;
}

// `x` has `count` values, and room for kHaloDepth more on each side.
static int32_t fill_halo(const PararealGang* gang, double* x, int count) {
  if (gang == NULL) {
    for (int i = 0; i < kHaloDepth; ++i) {
      x[-1 - i] = x[count - 1 - i];
      x[count + i] = x[i];
    }
    return 0;
  }
  const PararealHalo halo = {.depth = {0, kHaloDepth},
                             .is_periodic = {0, 1},
                             .values = x - kHaloDepth,
                             .outer_count = 1,
                             .inner_count = 1};
  return gang->start_halo_exchange(gang->host, &halo) ||
         gang->finish_halo_exchange(gang->host, &halo);
}

// The classical fourth-order Runge-Kutta method, on a tile or, with `gang` NULL, on the whole ring.
static int32_t take_step(const PararealGang* gang, double* state, int count) {
  static const double kOffsets[kStageCount] = {0, 0.5, 0.5, 1};
  static const double kWeights[kStageCount] = {1, 2, 2, 1};
  static double stage[kMaxVariableCount + 2 * kHaloDepth];
  static double tendencies[kMaxVariableCount], sums[kMaxVariableCount];
  double* x = stage + kHaloDepth;
  for (int i = 0; i < count; ++i) tendencies[i] = sums[i] = 0;
  for (int stage_index = 0; stage_index < kStageCount; ++stage_index) {
    for (int i = 0; i < count; ++i) {
      x[i] = state[i] + kOffsets[stage_index] * time_step * tendencies[i];
    }
    if (fill_halo(gang, x, count) != 0) return 1;
    for (int i = 0; i < count; ++i) {
      tendencies[i] = (x[i + 1] - x[i - 2]) * x[i - 1] - x[i] + forcing;
      sums[i] += kWeights[stage_index] * tendencies[i];
    }
    const double work = (double)count / variable_count / kStageCount;
    if (gang != NULL && gang->report_work(gang->host, work) != 0) return 1;
  }
  for (int i = 0; i < count; ++i) state[i] += time_step / 6 * sums[i];
  return 0;
}

static int32_t advance_fine(void* self, double* state, int64_t first, int64_t count) {
  for (int64_t step = 0; step < count; ++step) take_step(NULL, state, variable_count);
  return 0;
}

static int32_t advance_tile(void* self, const PararealGang* gang, int32_t solver_index,
                            double* tile_state, int64_t first, int64_t count, double* work) {
  const PararealTile tile = gang->tiles[gang->member_index];
  for (int64_t step = 0; step < count; ++step) {
    if (take_step(gang, tile_state, (int)(tile.end[1] - tile.begin[1])) != 0) return 1;
  }
  return 0;
}

const PararealModel* parareal_get_model(void) {
  static const PararealModel model = {.abi_version = PARAREAL_MODEL_ABI_VERSION,
                                      .name = "lorenz96",
                                      .version = "1",
                                      .create = create_model,
                                      .write_initial_state = write_initial_state,
                                      .advance_fine = advance_fine,
                                      .advance_tile = advance_tile};
  return &model;
}
