// Which failures of a run disprove the error bounds of its saved slices.
#pragma once

#include <string_view>

namespace parareal {

// Begins the failure of a task that has found the states of earlier slices wrong.
inline constexpr std::string_view kWrongStatesPrefix = "the saved states are incomplete: ";

// Whether a slice with the total bound `error_bound` may be further from the serial solve.
// `failure_code` may be empty.
bool disproves_bound(std::string_view failure_code, double error_bound);

// Returns `error_bound` or, if it is disproved, the largest finite double, which means no bound.
double get_valid_bound(std::string_view failure_code, double error_bound);

}  // namespace parareal
