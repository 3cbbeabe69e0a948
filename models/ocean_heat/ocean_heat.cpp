#include "ocean_heat/ocean_heat.h"

#include <memory>
#include <utility>
#include <vector>

#include "ocean_heat/coarse/coarse_solver.h"
#include "ocean_heat/coarse/tiled_solver.h"
#include "ocean_heat/fine/error_bounds.h"
#include "ocean_heat/fine/integrator.h"
#include "ocean_heat/problem/output_fields.h"
#include "ocean_heat/problem/problem.h"
#include "ocean_heat/problem/record_coverage.h"
#include "ocean_heat/problem/record_steps.h"

namespace parareal::ocean_heat {
namespace {

constexpr int32_t kSuccess = 0;
constexpr int32_t kFailure = 1;
// As ocean_heat_benchmark measures it; see journal/coarse-cpu-time.md.
constexpr double kAccuracyLevelTimeFactor = 1.5;

struct Instance {
  Instance(std::unique_ptr<Problem> job_problem, CurrentRates rates,
           std::shared_ptr<InputParts> parts, const PararealConfig& config)
      : problem(std::move(job_problem)),
        input_parts(std::move(parts)),
        integrator(problem->basin, std::move(rates)),
        coarse(make_coarse_solvers(integrator, config.tolerance, config.step_count)) {}

  size_t get_value_count() const { return problem->basin.grid.get_cell_count(); }
  double convert_to_work(int64_t update_count) const {
    return static_cast<double>(update_count) / static_cast<double>(wet_cell_count);
  }

  // The status of a solve that has ended. It has failed if a record that it loaded is invalid.
  int32_t check_loaded_records() const {
    const Result<void>& status = input_parts->get_status();
    if (!status) fmt::print(stderr, "{}\n", status.error().message);
    return status ? kSuccess : kFailure;
  }

  std::unique_ptr<Problem> problem;
  std::shared_ptr<InputParts> input_parts;
  Integrator integrator;
  CoarseSolverSet coarse;
  PararealModelInfo info{};
  int64_t wet_cell_count = problem->basin.grid.count_wet_cells();
  std::vector<double> column_costs;
  int64_t run_step_count = 0;
  double step_rounding_bound = 0;
};

Instance& get_instance(void* pointer) { return *static_cast<Instance*>(pointer); }

// Returns null unless `solver_index` is that of a coarse solver that can be split.
TiledSolver* find_tiled_solver(const Instance& instance, int32_t solver_index) {
  if (solver_index < 0 || solver_index >= std::ssize(instance.coarse.solvers)) return nullptr;
  return dynamic_cast<TiledSolver*>(instance.coarse.solvers[solver_index].get());
}

void describe_tiling(Instance& instance) {
  const Grid& grid = instance.problem->basin.grid;
  instance.column_costs.assign(grid.level_counts.begin(), grid.level_counts.end());
  PararealTiling& tiling = instance.info.tiling;
  tiling = {.shape = {grid.nz, grid.ny, grid.nx, 1},
            .min_tile_size = {},
            .alignment = {},
            .column_costs = instance.column_costs.data(),
            .can_split_coarse_solver = {}};
  for (int32_t index = 0; index < instance.info.coarse_solver_count; ++index) {
    tiling.can_split_coarse_solver[index] = find_tiled_solver(instance, index) != nullptr ? 1 : 0;
  }
}

Result<std::unique_ptr<Instance>> make_instance(const PararealConfig& config) {
  const Parameters parameters = read_parameters(config);
  const Result<Inputs> inputs = read_inputs(config);
  RETURN_IF_ERROR(inputs);
  RETURN_IF_ERROR(check_record_coverage(parameters, *inputs, config.first_step_index));
  RETURN_IF_ERROR(check_record_coverage(parameters, *inputs, config.step_count));
  declare_record_steps(config, parameters, *inputs);
  Result<Problem> new_problem = make_problem(parameters, *inputs);
  RETURN_IF_ERROR(new_problem);
  auto problem = std::make_unique<Problem>(*std::move(new_problem));
  Result<CurrentRates> rates = resolve_current_rates(*inputs, *problem);
  RETURN_IF_ERROR(rates);
  RETURN_IF_ERROR(inputs->parts->get_status());
  auto instance =
      std::make_unique<Instance>(std::move(problem), *std::move(rates), inputs->parts, config);
  const Result<ErrorBounds> bounds =
      derive_error_bounds(*instance->problem, instance->integrator.get_exchange_rates(),
                          config.step_count, config.tolerance, inputs->initial_state);
  RETURN_IF_ERROR(bounds);
  instance->run_step_count = config.step_count;
  instance->step_rounding_bound = bounds->step_rounding_bound;

  PararealModelInfo& info = instance->info;
  info.value_count = instance->problem->basin.grid.get_cell_count();
  info.minimum_value = bounds->start_range.minimum;
  info.maximum_value = bounds->start_range.maximum;
  info.step_duration_s = parameters.dt_s;
  info.permits_daily_sampling = instance->problem->basin.forcing.is_subdaily ? 0 : 1;
  info.coarse_time_factor = kAccuracyLevelTimeFactor;
  info.accuracy_level_count = instance->coarse.accuracy_level_count;
  info.coarse_solver_count =
      static_cast<int32_t>(instance->coarse.solvers.size()) - info.accuracy_level_count;
  for (int32_t index = 0; index < info.coarse_solver_count; ++index) {
    info.coarse_solvers[index] = instance->coarse.solvers[index]->get_description();
  }
  info.relaxation_solver_index = instance->coarse.relaxation_solver_index;
  info.middle_solver_index = instance->coarse.middle_solver_index;
  describe_tiling(*instance);
  return instance;
}

// Calls function(instance, solver, the solver's value count) if `solver_index` is valid.
template <typename Function>
int32_t call_coarse_solver(void* pointer, int32_t solver_index, const Function& function) {
  Instance& instance = get_instance(pointer);
  if (solver_index < 0 || solver_index >= std::ssize(instance.coarse.solvers)) return kFailure;
  const bool is_accuracy_level = solver_index >= instance.info.coarse_solver_count;
  const size_t reduced_count =
      is_accuracy_level ? 0 : instance.info.coarse_solvers[solver_index].reduced_value_count;
  function(instance, *instance.coarse.solvers[solver_index],
           reduced_count == 0 ? instance.get_value_count() : reduced_count);
  return instance.check_loaded_records();
}

int32_t create_instance(const PararealConfig* config, PararealModelInfo* info, void** pointer) {
  Result<std::unique_ptr<Instance>> instance = make_instance(*config);
  if (!instance) {
    config->report_error(config, instance.error().message.c_str());
    return kFailure;
  }
  *info = (*instance)->info;
  *pointer = instance->release();
  return kSuccess;
}

void destroy_instance(void* pointer) { delete static_cast<Instance*>(pointer); }

int32_t write_initial_state(void* pointer, double* state) {
  const Instance& instance = get_instance(pointer);
  instance.problem->write_initial_state({state, instance.get_value_count()});
  return kSuccess;
}

int32_t advance_fine(void* pointer, double* values, int64_t first_step_index, int64_t step_count) {
  Instance& instance = get_instance(pointer);
  Gang gang(instance.problem->basin.grid);
  instance.integrator.advance_fine(gang, {values, instance.get_value_count()}, first_step_index,
                                   step_count);
  return instance.check_loaded_records();
}

int32_t advance_coarse(void* pointer, int32_t solver_index, double* state, int64_t first_step_index,
                       int64_t step_count, double* work) {
  return call_coarse_solver(
      pointer, solver_index, [&](const Instance& instance, CoarseSolver& solver, size_t count) {
        *work = instance.convert_to_work(
            solver.advance_state({state, count}, first_step_index, step_count));
      });
}

int32_t advance_tile(void* pointer, const PararealGang* description, int32_t solver_index,
                     double* values, int64_t first_step_index, int64_t step_count, double* work) {
  Instance& instance = get_instance(pointer);
  const Grid& grid = instance.problem->basin.grid;
  Gang gang(grid, description);
  const std::span tile_state(values, gang.get_tile().get_column_count() * grid.nz);
  if (solver_index == PARAREAL_FINE_SOLVER_INDEX) {
    instance.integrator.advance_fine(gang, tile_state, first_step_index, step_count);
  } else if (TiledSolver* solver = find_tiled_solver(instance, solver_index)) {
    *work = instance.convert_to_work(
        solver->advance_tile(gang, tile_state, first_step_index, step_count));
  } else {
    return kFailure;
  }
  return gang.is_abandoned() ? kFailure : instance.check_loaded_records();
}

int32_t estimate_coarse(void* pointer, int32_t solver_index, int64_t first_step_index,
                        int64_t step_count, double* work, double* defect) {
  return call_coarse_solver(
      pointer, solver_index, [&](const Instance&, const CoarseSolver& solver, size_t) {
        const SolveEstimate estimate = solver.estimate_solve(first_step_index, step_count);
        *work = estimate.work;
        *defect = estimate.defect_k;
      });
}

int32_t get_error_bounds(void* pointer, int64_t /*first_step_index*/, int64_t step_count,
                         double* lipschitz_bound, double* rounding_bound) {
  const Instance& instance = get_instance(pointer);
  if (step_count > instance.run_step_count) return kFailure;
  *lipschitz_bound = 1;
  // Both solves round. The safety factor in the step's bound covers this product's own rounding.
  *rounding_bound = 2 * static_cast<double>(step_count) * instance.step_rounding_bound;
  return kSuccess;
}

int32_t restrict_state(void* pointer, int32_t solver_index, const double* state,
                       double* reduced_state) {
  return call_coarse_solver(
      pointer, solver_index, [&](const Instance& instance, CoarseSolver& solver, size_t count) {
        solver.restrict_state({state, instance.get_value_count()}, {reduced_state, count});
      });
}

int32_t prolong_state(void* pointer, int32_t solver_index, const double* reduced_state,
                      double* state) {
  return call_coarse_solver(
      pointer, solver_index, [&](const Instance& instance, CoarseSolver& solver, size_t count) {
        solver.prolong_state({reduced_state, count}, {state, instance.get_value_count()});
      });
}

int32_t describe_fields(void* pointer, PararealFieldCallback callback, void* host) {
  describe_output_fields(*get_instance(pointer).problem, callback, host);
  return kSuccess;
}

}  // namespace

const PararealModel& get_model() {
  static const PararealModel model = [] {
    PararealModel table{};
    table.abi_version = PARAREAL_MODEL_ABI_VERSION;
    table.name = "ocean-heat";
    table.version = "7";
    table.coarse_version = "9";
    table.create = create_instance;
    table.destroy = destroy_instance;
    table.write_initial_state = write_initial_state;
    table.advance_fine = advance_fine;
    table.advance_coarse = advance_coarse;
    table.estimate_coarse = estimate_coarse;
    table.get_error_bounds = get_error_bounds;
    table.restrict_state = restrict_state;
    table.prolong_state = prolong_state;
    table.describe_fields = describe_fields;
    table.advance_tile = advance_tile;
    return table;
  }();
  return model;
}

}  // namespace parareal::ocean_heat
