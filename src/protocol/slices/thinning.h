// Which states a thinned run keeps: each keep_every_slices-th output, the last one, and every start
// state that is no released output. Fine solves from a kept state thus give every released one.
#pragma once

#include <set>
#include <span>

#include "common/digest.h"
#include "common/result.h"
#include "protocol/slices/saved_blobs.h"
#include "protocol/wire.pb.h"

namespace parareal {

inline bool requests_thinning(const pb::Job& job) { return job.keep_every_slices() > 1; }

// Whether states are released while the run is running. A node that takes over a delivery of states
// reads all of them again, so those stay until its confirmation.
bool is_thinned_early(const pb::Job& job);

bool is_output_released(const pb::Job& job, int thinned_slice_count, int slice_index);
bool is_start_state_released(const pb::Job& job, int thinned_slice_count,
                             const pb::Certificate& certificate);

// Marks exactly the released states, and unlists their copies. Returns whether that changed
// `slice`.
bool mark_released_states(const pb::Job& job, int thinned_slice_count, pb::SavedSlice& slice);
bool mark_released_states(const pb::Register& value, pb::SavedSlice& slice);

// The released states that no kept blob of the run equals. `run` has its job and all saved
// slices.
std::set<Digest> list_released_digests(const pb::RunStatus& run);

// The fields of a CopyRequest that recompute the blob by fine solves from the nearest kept start
// state. Empty unless the start state of the blob's own solve is released. `slices` begins with
// slice 0.
pb::CopyRequest make_regeneration_fields(std::span<const pb::SavedSlice> slices, int slice_index,
                                         BlobRole role);
// Replaces the request's means of recomputation with `fields`, unless that is empty.
void apply_regeneration_fields(const pb::CopyRequest& fields, pb::CopyRequest& request);

// The kConflict for a request of that slice's released output.
Error make_released_state_error(const pb::RunStatus& run, int slice_index);
bool is_released_state_error(const Error& error);

}  // namespace parareal
