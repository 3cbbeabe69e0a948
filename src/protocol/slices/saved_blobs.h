// The blobs that are stored for a saved slice. With the job's inputs, they are all that a run
// requires.
#pragma once

#include <span>
#include <vector>

#include "protocol/client.pb.h"

namespace parareal {

using Copies = google::protobuf::RepeatedPtrField<pb::NodeReference>;

// kFirstCheckpointBlob + i stands for Checkpoint.blobs[i].
enum class BlobRole : int { kOutput, kStartState, kDiagnostics, kFirstCheckpointBlob };

inline bool is_checkpoint_blob(BlobRole role) { return role >= BlobRole::kFirstCheckpointBlob; }

// Whether one fine solve of the start state recomputes the blob.
inline bool is_solve_output(BlobRole role) {
  return role == BlobRole::kOutput || role == BlobRole::kDiagnostics;
}

// Whether thinning has released the blob.
bool is_released(const pb::SavedSlice& slice, BlobRole role);

// The blobs that are kept until the run is thinned or deleted.
std::span<const BlobRole> list_blob_roles(const pb::Certificate& certificate);
// Those, and the checkpoint's. A blob disappears without a new revision when it is released or its
// checkpoint expires.
std::vector<BlobRole> list_blob_roles(const pb::SavedSlice& slice);

// Each `role` is among the list_blob_roles of the first argument.
const pb::Blob& get_blob(const pb::Certificate& certificate, BlobRole role);
const pb::Blob& get_blob(const pb::SavedSlice& slice, BlobRole role);
const Copies& get_copies(const pb::SavedSlice& slice, BlobRole role);
Copies& get_mutable_copies(pb::SavedSlice& slice, BlobRole role);

}  // namespace parareal
