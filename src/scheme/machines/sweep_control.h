// Policy: how far the single sweep runs ahead of the frontier, and at which accuracy level.
// Every `frontier_index` is the first slice of a segment.
#pragma once

#include <optional>

#include "scheme/scheme.pb.h"

namespace parareal {

// Adds a solve of `level_index`, and the jump that it caused, to the measurements.
void record_measurement(const pb::Problem& problem, int level_index, double jump,
                        double relative_cost, pb::SweepControl& control);

// Both charge work beyond the serial solve's to max_work_ratio: the coarse solve of the segment that
// ends at `end_index`, and a slice that is solved again.
void record_coarse_solve(const pb::Problem& problem, int end_index, double relative_cost,
                         pb::SweepControl& control);
void record_miss(const pb::Problem& problem, pb::SweepControl& control);

// Moves control.window_end if it is due, a level fits the error budget and the work is within
// max_work_ratio. Returns the level for the added slices. The frontier is expected to accept with `error_bound`.
std::optional<int> extend_window(const pb::Problem& problem, int frontier_index, double error_bound,
                                 pb::SweepControl& control);

// For a frontier that no sweep has solved. Either starts a sweep there and returns its level, or
// sets control.opening_index to the later slice that will, which may be the slice count.
std::optional<int> open_window(const pb::Problem& problem, int frontier_index, double error_bound,
                               pb::SweepControl& control);

}  // namespace parareal
