// Which states a thinned run keeps: each keep_every_slices-th output, the last one, and every start
// state that is no released output. Fine solves from a kept state thus give every released one.
#pragma once

#include <set>

#include "common/digest.h"
#include "common/result.h"
#include "protocol/state.pb.h"

namespace parareal {

inline bool requests_thinning(const pb::Job& job) { return job.keep_every_slices() > 1; }

bool keeps_output(const pb::Job& job, int slice_index);
bool keeps_start_state(const pb::Job& job, const pb::Certificate& certificate);

// Marks exactly the states that `value` releases, and unlists their copies. Returns whether that
// changed `slice`.
bool mark_released_states(const pb::Register& value, pb::SavedSlice& slice);

// The released states that no kept blob of the run equals. `run` has its job and all slices.
std::set<Digest> list_released_digests(const pb::RunStatus& run);

// The kConflict for a request of that slice's released output.
Error make_released_state_error(const pb::RunStatus& run, int slice_index);
bool is_released_state_error(const Error& error);

}  // namespace parareal
