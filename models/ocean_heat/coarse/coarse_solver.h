#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "ocean_heat/fine/integrator.h"
#include "parareal/model.h"

namespace parareal::ocean_heat {

// As the results of `estimate_coarse` in model.h.
struct SolveEstimate {
  double work;
  double defect_k;
};

SolveEstimate estimate_first_order_solve(const Basin& basin, double relative_cost,
                                         double fine_steps_per_step, int64_t step_count);

// Constructors run for every job on every node, so solvers defer expensive setup to first use.
class CoarseSolver {
 public:
  virtual ~CoarseSolver() = default;

  virtual PararealCoarseSolver get_description() const = 0;
  virtual SolveEstimate estimate_solve(int64_t first_step_index, int64_t step_count) const = 0;
  // Advances `state`, the reduced one if the solver has one. Returns the cost in physics cell
  // updates, which includes the solver's algebra at the price of algebra_cost.h.
  virtual int64_t advance_state(std::span<double> state, int64_t first_step_index,
                                int64_t step_count) = 0;
  // Solvers with a reduced state override both; the default is the identity.
  virtual void restrict_state(std::span<const double> state, std::span<double> reduced_state);
  virtual void prolong_state(std::span<const double> reduced_state, std::span<double> state);
};

struct CoarseSolverSet {
  // In order of preference. The accuracy levels are last.
  std::vector<std::unique_ptr<CoarseSolver>> solvers;
  // As in PararealModelInfo.
  int relaxation_solver_index = 0;
  int middle_solver_index = 0;
  int accuracy_level_count = 0;
};

// The solvers share the fine solver's `integrator`.
CoarseSolverSet make_coarse_solvers(Integrator& integrator, double tolerance_k,
                                    int64_t run_step_count);

}  // namespace parareal::ocean_heat
