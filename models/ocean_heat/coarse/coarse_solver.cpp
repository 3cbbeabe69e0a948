#include "ocean_heat/coarse/coarse_solver.h"

#include <algorithm>
#include <utility>

#include "ocean_heat/coarse/coarsened_solver.h"
#include "ocean_heat/coarse/imex_solver.h"
#include "ocean_heat/coarse/multirate_solver.h"
#include "ocean_heat/coarse/red_black_solver.h"

namespace parareal::ocean_heat {

SolveEstimate CoarseSolver::estimate_solve(int64_t /*first_step_index*/, int64_t step_count) const {
  constexpr double kFirstOrderDefectK = 1e-3;
  constexpr double kMergedGridDefectK = 0.3;
  const PararealCoarseSolver description = get_description();
  return {1 + description.relative_cost * static_cast<double>(step_count),
          description.reduced_value_count > 0 ? kMergedGridDefectK : kFirstOrderDefectK};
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
  solvers.push_back(std::make_unique<ImexSolver>(integrator, ImexSolver::kFullGridMinStepRatio));
  solvers.push_back(std::make_unique<CoarsenedSolver>(integrator));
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
