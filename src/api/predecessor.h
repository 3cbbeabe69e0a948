// What a continuation takes from the run that it continues, and what it must share with that run.
// Each `predecessor` comes from a PredecessorReader.
#pragma once

#include <optional>
#include <vector>

#include "common/result.h"
#include "protocol/client.pb.h"

namespace parareal::api {

// For each slice of `run`, which has its job and all saved slices, the bound with
// `inherited_bound`.
std::vector<double> list_total_error_bounds(const pb::RunStatus& run, double inherited_bound);

// The bound of the predecessor's state at the job's first step, in the job's norm. Empty if that
// step is not saved, or if check_inheritable_bound refuses its bound.
std::optional<double> find_predecessor_bound(const pb::Job& job, const pb::RunStatus& predecessor);

// Adds or replaces the input initial_state.
void set_initial_state(const pb::Blob& state, pb::Problem& problem);

// Fails if the job's model name, first step or initial state does not continue `predecessor`.
Result<void> check_continuity(const pb::Job& job, const pb::RunStatus& predecessor);

// Sets the job's initial_state_description and has_other_initial_state, and raises its
// inherited_error_bound. That bound stays absent if the error of the initial state is unknown.
void apply_predecessor(const std::optional<pb::RunStatus>& predecessor, pb::Job& job);

// The checks of a submitted job that need no model.
Result<void> check_initial_state(pb::Job job, const std::optional<pb::RunStatus>& predecessor);

}  // namespace parareal::api
