// The certificate's arithmetic. docs/internals/mathematics.md has the proof. Nothing here depends
// on how a start state was obtained.
#pragma once

#include <span>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// Two fine solves of a slice whose start states differ by d differ by at most L * d + r at every
// step, with L = lipschitz_bound >= 1 and r = rounding_bound.
struct GrowthBound {
  double lipschitz_bound;
  double rounding_bound;
};

// Both are infinite if the model supplies no bound.
GrowthBound get_growth_bound(const pb::Problem& problem, int slice_index);

// The largest error bound with which the slice may accept. It never decreases along the slices.
double get_budget(const pb::Problem& problem, int slice_index);

// The jump between two states with different digests, given their computed distance: positive, and
// not below the exact distance. The jump between states with equal digests is 0.
double compute_jump(double distance);

// E' = L * (E + jump) + r with every operation rounded up, or 0 if E and jump are both 0.
double compute_error_bound(const GrowthBound& growth, double predecessor_bound, double jump);

// Whether two fine solves, with `jump` between their start states and the computed
// `output_distance` between their outputs, disprove `growth`.
bool contradicts_growth_bound(const GrowthBound& growth, double jump, double output_distance);

// The largest budgets within `cumulative_tolerances` for which a slice that starts from its
// predecessor's accepted output always accepts.
std::vector<double> compute_budgets(std::span<const GrowthBound> growth_bounds,
                                    std::span<const double> cumulative_tolerances);

}  // namespace parareal
