#include "scheme/oracles/test_model.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>
#include <string>

#include "scheme/model/model_instance.h"
#include "scheme/problem/problem.h"
#include "scheme/selection/problem_completion.h"

namespace parareal {
namespace {

constexpr int64_t kStepsPerCoarseStep = 10;
constexpr int64_t kTargetPeriodSteps = 5000;
constexpr int64_t kStepsPerMiddleStep = 2;
constexpr int kPairedSolverIndex = 1;
constexpr int kMiddleSolverIndex = 2;
constexpr double kMaxMagnitude = 64;
// Two trajectories, each with fewer than 8 roundings per step of values below 128.
constexpr double kRoundingPerStep = 2 * 8 * 0x1p-47;

struct Ring {
  int64_t value_count;
  int64_t seed;
  double rate;
  double mixing;
  double growth;
  bool has_bounds;
  int64_t failure_step;
  std::string coarse_behavior;
};

Ring& get_ring(void* instance) { return *static_cast<Ring*>(instance); }

// A triangle wave between 10 and 20.
double get_target(int64_t step_index) {
  const int64_t phase = step_index % kTargetPeriodSteps;
  return 10 + 20.0 * static_cast<double>(std::min(phase, kTargetPeriodSteps - phase)) /
                  kTargetPeriodSteps;
}

void apply_step(std::span<double> state, double rate, double mixing, double growth, double target) {
  double left = state.back();
  for (double& value : state) {
    const double next = value + mixing * (left - value) + rate * (target - value);
    left = value;
    value = target + growth * (next - target);
  }
}

int32_t create(const PararealConfig* config, PararealModelInfo* info, void** instance) {
  Ring ring{
      .value_count = config->get_integer(config, "value_count", 4, 2, 1 << 30),
      .seed = config->get_integer(config, "seed", 0, 0, std::numeric_limits<int64_t>::max()),
      .rate = config->get_number(config, "rate", 0.002, 0, 0.01),
      .mixing = config->get_number(config, "mixing", 0.001, 0, 0.01),
      .growth = config->get_number(config, "growth", 1, 1, 2),
      .has_bounds = config->get_boolean(config, "bounds", 1) != 0,
      .failure_step = config->get_integer(config, "failure_step", -1, -1, config->step_count),
      .coarse_behavior = config->get_text(config, "coarse_behavior", "accurate"),
  };
  if (ring.value_count % 2 != 0) {
    config->report_error(config, "model.value_count is odd; expected an even number");
    return 1;
  }
  info->value_count = ring.value_count;
  info->minimum_value = -kMaxMagnitude;
  info->maximum_value = kMaxMagnitude;
  info->coarse_solver_count = ring.coarse_behavior == "absent" ? 0 : 2;
  info->coarse_solvers[0] = {"large-step", 1.0 / kStepsPerCoarseStep, 0};
  info->coarse_solvers[kPairedSolverIndex] = {"paired", 0.5 / kStepsPerCoarseStep,
                                              ring.value_count / 2};
  if (config->get_boolean(config, "middle_solver", 0) != 0 && info->coarse_solver_count > 0) {
    info->middle_solver_index = kMiddleSolverIndex;
    info->coarse_solvers[info->coarse_solver_count++] = {"small-step", 1.0 / kStepsPerMiddleStep,
                                                         0};
  }
  *instance = new Ring(std::move(ring));
  return 0;
}

int32_t write_initial_state(void* instance, double* state) {
  const Ring& ring = get_ring(instance);
  for (int64_t index = 0; index < ring.value_count; ++index) {
    state[index] = 5 + static_cast<double>((ring.seed % 1009 * 31 + index * 257) % 1009) / 100;
  }
  return 0;
}

int32_t advance_fine(void* instance, double* state, int64_t first_step_index, int64_t step_count) {
  const Ring& ring = get_ring(instance);
  for (int64_t step = first_step_index; step < first_step_index + step_count; ++step) {
    if (step == ring.failure_step) return PARAREAL_REJECTED;
    apply_step(std::span(state, ring.value_count), ring.rate, ring.mixing, ring.growth,
               get_target(step));
  }
  return 0;
}

int32_t advance_coarse(void* instance, int32_t solver_index, double* values,
                       int64_t first_step_index, int64_t step_count, double* work) {
  const Ring& ring = get_ring(instance);
  if (ring.coarse_behavior == "error") return PARAREAL_REJECTED;
  const int coarsening = solver_index == kPairedSolverIndex ? 2 : 1;
  const std::span state(values, ring.value_count / coarsening);
  const double rate = ring.coarse_behavior == "wrong" ? 3 * ring.rate : ring.rate;
  const int64_t stride =
      solver_index == kMiddleSolverIndex ? kStepsPerMiddleStep : kStepsPerCoarseStep;
  for (int64_t offset = 0; offset < step_count; offset += stride) {
    const int64_t length = std::min(stride, step_count - offset);
    const auto scale = static_cast<double>(length);
    apply_step(state, scale * rate, scale * ring.mixing / coarsening, 1,
               get_target(first_step_index + offset + length / 2));
    *work += 1.0 / coarsening;
  }
  for (double& value : state) {
    if (ring.coarse_behavior == "nan") value = std::nan("");
    if (ring.coarse_behavior == "noise") value = std::fmod(value * 1e9, 20);
  }
  return 0;
}

int32_t get_error_bounds(void* instance, int64_t /*first_step_index*/, int64_t step_count,
                         double* lipschitz_bound, double* rounding_bound) {
  *lipschitz_bound = get_ring(instance).has_bounds ? 1 : std::numeric_limits<double>::infinity();
  *rounding_bound = kRoundingPerStep * static_cast<double>(step_count);
  return 0;
}

int32_t restrict_state(void* instance, int32_t /*solver_index*/, const double* state,
                       double* reduced_state) {
  for (int64_t index = 0; index < get_ring(instance).value_count / 2; ++index) {
    reduced_state[index] = (state[2 * index] + state[2 * index + 1]) / 2;
  }
  return 0;
}

int32_t prolong_state(void* instance, int32_t /*solver_index*/, const double* reduced_state,
                      double* state) {
  for (int64_t index = 0; index < get_ring(instance).value_count; ++index) {
    state[index] = reduced_state[index / 2];
  }
  return 0;
}

}  // namespace

const PararealModel& get_test_model() {
  static constexpr PararealModel kModel{
      .abi_version = PARAREAL_MODEL_ABI_VERSION,
      .name = "test-ring",
      .version = "1",
      .create = create,
      .destroy = [](void* instance) { delete static_cast<Ring*>(instance); },
      .write_initial_state = write_initial_state,
      .advance_fine = advance_fine,
      .advance_coarse = advance_coarse,
      .get_error_bounds = get_error_bounds,
      .restrict_state = restrict_state,
      .prolong_state = prolong_state,
      .describe_fields = nullptr,
      .advance_tile = nullptr,
      .coarse_version = nullptr,
      .estimate_coarse = nullptr,
  };
  return kModel;
}

pb::Problem make_incomplete_test_problem(const TestProblemOptions& options) {
  pb::Problem problem;
  problem.set_step_count(options.step_count);
  problem.set_slice_count(options.slice_count);
  problem.set_slots_per_solve(options.slots_per_solve);
  problem.set_tolerance(options.tolerance);
  problem.set_schedule(options.schedule);
  problem.mutable_model()->set_name(get_test_model().name);
  problem.mutable_model()->mutable_parameters()->Add(options.model_parameters.begin(),
                                                     options.model_parameters.end());
  problem.mutable_scheme_options()->Add(options.scheme_options.begin(),
                                        options.scheme_options.end());
  if (options.has_output) {
    problem.mutable_output_request()->mutable_means()->set_count(250);
    problem.mutable_output_request()->mutable_sampling()->set_count(125);
  }
  return problem;
}

pb::Problem make_test_problem(const TestProblemOptions& options) {
  pb::Problem problem = make_incomplete_test_problem(options);
  const Result<void> status =
      complete_problem(**ModelInstance::create(get_test_model(), problem, {}), problem);
  CHECK(status, "{}", status.error().message);
  return problem;
}

}  // namespace parareal
