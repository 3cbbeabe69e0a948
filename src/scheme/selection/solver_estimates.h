// What a model predicts for its coarse solvers, averaged over a run.
#pragma once

#include <optional>
#include <vector>

#include "common/result.h"
#include "scheme/model/model_instance.h"

namespace parareal {

struct SolverEstimate {
  double relative_cost = 0;
  std::optional<double> defect;  // Of one solve.
  bool has_reduced_state = false;
};

Result<SolverEstimate> estimate_solve(ModelInstance& model, const pb::Problem& problem,
                                      int solver_index, int slice_index, int slice_count);

// By solver index, for solves of `slice_count` slices from slice `first_index` on.
Result<std::vector<SolverEstimate>> estimate_solvers(ModelInstance& model,
                                                     const pb::Problem& problem,
                                                     int slice_count = 1, int first_index = 0);

}  // namespace parareal
