// A saved slice's checkpoint: everything that it has sent to its successor. All later slices are a
// function of that, so a run resumes from any checkpoint whose blobs have a copy.
//
// Invariants:
// - A slice is recorded only with its checkpoint, whose blobs have copies like its output.
// - A checkpoint's blobs are released only once it has expired, which never reverts.
// - No value depends on a checkpoint. Without one, the slice is replayed from an earlier one, or
//   from the job's inputs.
#pragma once

#include "protocol/state.pb.h"
#include "scheme/machines/slice_machine.h"

namespace parareal {

// The record's entry for an accepted slice, without copies. `output` has a certificate. The run's
// placement repeats after `placed_node_count` slices.
pb::SavedSlice make_saved_slice(const pb::Problem& problem, const SliceOutput& output,
                                int placed_node_count);

// Removes what an expired checkpoint no longer needs. Returns whether `slice` has changed.
bool release_checkpoint(const pb::Problem& problem, pb::SavedSlice& slice);

}  // namespace parareal
