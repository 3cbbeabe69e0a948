// The error that a continuation inherits with its initial state (docs/jobs.md).
#pragma once

#include <span>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// For each of `certificates`, which start at slice 0, the bound on the distance from the serial
// solve of the whole chain. The largest finite double stands for no bound.
std::vector<double> compute_total_error_bounds(const pb::Problem& problem, double inherited_bound,
                                               std::span<const pb::Certificate> certificates);

// Converts `bound` from the norm of the complete problem `source` to that of `target`.
double convert_error_bound(double bound, const pb::Problem& source, const pb::Problem& target);

}  // namespace parareal
