// A model whose state can be large and does not compress, and that has no memory of its own unless
// it describes a mask and an integral. Each value relaxes toward its own pseudo-random target.
#include <parareal/model.h>
#include <stdlib.h>

static const double kRate = 1e-3;
static int64_t shape[3], value_count;
static int32_t has_fields;

static double get_target(int64_t index) {
  const uint64_t product = ((uint64_t)index + 1) * 0x9e3779b97f4a7c15U;
  return (double)(((product ^ (product >> 29)) * 0xbf58476d1ce4e5b9U) >> 11) * 0x1p-53;
}

static int32_t create_model(const PararealConfig* config, PararealModelInfo* info, void** self) {
  shape[0] = shape[1] = shape[2] = 1;
  config->get_integers(config, "shape", shape, 3, 1, 1 << 20);
  has_fields = config->get_boolean(config, "fields", 0);
  info->value_count = value_count = shape[0] * shape[1] * shape[2];
  info->minimum_value = -2 - config->tolerance;
  info->maximum_value = 2 + config->tolerance;
  info->coarse_solver_count = 1;
  info->coarse_solvers[0] = (PararealCoarseSolver){.name = "one-step", .relative_cost = 1e-2};
  return 0;
}

static int32_t write_initial_state(void* self, double* state) {
  for (int64_t index = 0; index < value_count; ++index) state[index] = get_target(~index - 1);
  return 0;
}

static void relax_state(double* state, double fraction) {
  for (int64_t index = 0; index < value_count; ++index)
    state[index] += fraction * (get_target(index) - state[index]);
}

static int32_t advance_fine(void* self, double* state, int64_t first, int64_t count) {
  for (int64_t step = 0; step < count; ++step) relax_state(state, kRate);
  return 0;
}

static int32_t advance_coarse(void* self, int32_t solver_index, double* state, int64_t first,
                              int64_t count, double* work) {
  relax_state(state, kRate * (double)count);
  *work = 1e-2 * (double)count;
  return 0;
}

static int32_t get_error_bounds(void* self, int64_t first, int64_t count, double* lipschitz_bound,
                                double* rounding_bound) {
  *lipschitz_bound = 1;
  *rounding_bound = 1e-14 * (double)count;
  return 0;
}

static int32_t describe_fields(void* self, PararealFieldCallback callback, void* host) {
  PararealField field = {.role = PARAREAL_FIELD_STATE,
                         .name = "tracer",
                         .dimension_names = {"z", "y", "x"},
                         .array = {NULL, 3, {shape[0], shape[1], shape[2]}}};
  callback(host, &field);
  if (!has_fields) return 0;
  double* values = malloc(value_count * sizeof(double));
  if (values == NULL) return 1;
  for (int64_t index = 0; index < value_count; ++index) values[index] = index % 7 != 0;
  field.array.values = values;
  field.role = PARAREAL_FIELD_MASK;
  field.name = "tracer_mask";
  callback(host, &field);
  for (int64_t index = 0; index < value_count; ++index) values[index] *= get_target(index);
  field.role = PARAREAL_FIELD_INTEGRAL;
  field.name = "tracer_content";
  callback(host, &field);
  free(values);
  return 0;
}

const PararealModel* parareal_get_model(void) {
  static const PararealModel model = {.abi_version = PARAREAL_MODEL_ABI_VERSION,
                                      .name = "bulk",
                                      .version = "1",
                                      .create = create_model,
                                      .write_initial_state = write_initial_state,
                                      .advance_fine = advance_fine,
                                      .advance_coarse = advance_coarse,
                                      .get_error_bounds = get_error_bounds,
                                      .describe_fields = describe_fields};
  return &model;
}
