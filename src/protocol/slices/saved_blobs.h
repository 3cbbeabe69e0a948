// The blobs that are stored for a saved slice.
#pragma once

#include <array>
#include <span>

#include "protocol/client.pb.h"

namespace parareal {

using Copies = google::protobuf::RepeatedPtrField<pb::NodeReference>;

enum class BlobRole { kOutput, kStartState, kDiagnostics };

inline constexpr std::array kBlobRoles{BlobRole::kOutput, BlobRole::kStartState,
                                       BlobRole::kDiagnostics};

inline std::span<const BlobRole> list_blob_roles(const pb::Certificate& certificate) {
  return std::span(kBlobRoles).first(certificate.has_diagnostics() ? 3 : 2);
}

// Whether one fine solve of the start state recomputes the blob.
inline bool is_solve_output(BlobRole role) { return role != BlobRole::kStartState; }

inline const pb::Blob& get_blob(const pb::Certificate& certificate, BlobRole role) {
  if (role == BlobRole::kDiagnostics) return certificate.diagnostics();
  return role == BlobRole::kOutput ? certificate.output() : certificate.start_state();
}

inline const Copies& get_copies(const pb::SavedSlice& slice, BlobRole role) {
  if (role == BlobRole::kDiagnostics) return slice.diagnostics_copies();
  return role == BlobRole::kOutput ? slice.output_copies() : slice.start_state_copies();
}

inline Copies& get_mutable_copies(pb::SavedSlice& slice, BlobRole role) {
  if (role == BlobRole::kDiagnostics) return *slice.mutable_diagnostics_copies();
  return role == BlobRole::kOutput ? *slice.mutable_output_copies()
                                   : *slice.mutable_start_state_copies();
}

}  // namespace parareal
