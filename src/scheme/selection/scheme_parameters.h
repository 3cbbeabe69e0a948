// Policy: the scheme's defaults and the job's [scheme] table. These settings change the cost and
// the bits of a result, never its validity.
#pragma once

#include <span>

#include "common/result.h"
#include "scheme/scheme.pb.h"
#include "scheme/selection/solver_estimates.h"

namespace parareal {

// Increase it whenever a change to this directory changes any task, message or certificate. A node
// iterates only for problems of its own version.
inline constexpr int kSchemeVersion = 6;

// A model that can be split uses Parareal while its predicted work ratio is at most this.
inline constexpr double kMaxWorkRatio = 1.2;

// Applies `options`, a [scheme] table, to the defaults of its method and of `schedule`.
Result<pb::SchemeParameters> read_scheme_parameters(ModelInstance& model,
                                                    const pb::Problem& problem,
                                                    std::span<const SolverEstimate> estimates,
                                                    pb::Schedule schedule,
                                                    const ParameterList& options);

// By solver index, with the accuracy levels.
std::vector<std::string> list_solver_names(const PararealModelInfo& info);

}  // namespace parareal
