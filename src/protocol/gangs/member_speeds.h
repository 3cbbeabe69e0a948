// Carries the speeds of nodes from one gang to the next, so that a first task is balanced too.
// A ratio is LoadSample.solve_time_ratio, and 0 if it is unknown.
#pragma once

#include <span>
#include <vector>

#include "protocol/core/gang_environment.h"

namespace parareal {

// All are 1 unless the ratios differ by more than noise.
std::vector<double> estimate_member_speeds(std::span<const double> ratios);

// Members of one task compare only with each other, so the result has the scale of `known_ratios`.
std::vector<double> measure_solve_time_ratios(const GangTiming& timing,
                                              std::span<const double> known_ratios);

}  // namespace parareal
