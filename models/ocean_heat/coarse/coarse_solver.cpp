#include "ocean_heat/coarse/coarse_solver.h"

#include <algorithm>
#include <utility>

#include "ocean_heat/coarse/imex_solver.h"
#include "ocean_heat/coarse/multirate_solver.h"
#include "ocean_heat/coarse/red_black_solver.h"

namespace parareal::ocean_heat {

SolveEstimate estimate_first_order_solve(const Basin& basin, double relative_cost,
                                         double fine_steps_per_step, int64_t step_count) {
  constexpr double kFirstOrderDefectK = 8e-3;
  // A step of several days misses the switches of convection, and the corrections converge slowly.
  const double days =
      basin.mixing.has_convection()
          ? std::max(1.0, fine_steps_per_step * basin.step_duration_s / kDayDurationS)
          : 1;
  return {1 + relative_cost * static_cast<double>(step_count),
          kFirstOrderDefectK * days * days * days};
}

void CoarseSolver::restrict_state(std::span<const double> state, std::span<double> reduced_state) {
  std::ranges::copy(state, reduced_state.begin());
}

void CoarseSolver::prolong_state(std::span<const double> reduced_state, std::span<double> state) {
  std::ranges::copy(reduced_state, state.begin());
}

CoarseSolverSet make_coarse_solvers(Integrator& integrator, double tolerance_k,
                                    int64_t run_step_count) {
  const Basin& basin = integrator.get_basin();
  std::vector<std::unique_ptr<CoarseSolver>> solvers;
  const auto add_multirate_solver = [&](const MultirateSettings& settings) {
    solvers.push_back(std::make_unique<MultirateSolver>(integrator, settings, run_step_count));
    return static_cast<int>(solvers.size()) - 1;
  };
  add_multirate_solver(get_chain_settings(basin));
  solvers.push_back(std::make_unique<ImexSolver>(integrator));
  solvers.push_back(std::make_unique<RedBlackSolver>(
      basin, RedBlackSolver::choose_short_settings(
                 integrator.get_level_rates().front(),
                 basin.mixing.has_convection() ? basin.step_duration_s : 0)));
  solvers.push_back(std::make_unique<RedBlackSolver>(basin));
  const int relaxation_index = add_multirate_solver(get_relaxation_settings(basin));
  const int middle_index = add_multirate_solver(get_middle_settings(basin, tolerance_k));
  for (int level_index = 0; level_index < kAccuracyLevelCount; ++level_index) {
    add_multirate_solver(get_level_settings(basin, tolerance_k, level_index));
  }
  if (tolerance_k >= kMinMultirateToleranceK)
    return {std::move(solvers), relaxation_index, middle_index, kAccuracyLevelCount};
  solvers[0].swap(solvers[1]);
  return {.solvers = std::move(solvers), .accuracy_level_count = kAccuracyLevelCount};
}

}  // namespace parareal::ocean_heat
