#include "protocol/slices/saved_blobs.h"

#include <array>

#include "common/check.h"

namespace parareal {
namespace {

constexpr int kFirstCheckpointRole = static_cast<int>(BlobRole::kFirstCheckpointBlob);

int get_checkpoint_index(const pb::SavedSlice& slice, BlobRole role) {
  const int index = static_cast<int>(role) - kFirstCheckpointRole;
  CHECK(index < slice.checkpoint().blobs_size(), "slice_index={} has no checkpoint blob {}",
        slice.certificate().slice_index(), index);
  return index;
}

}  // namespace

std::span<const BlobRole> list_blob_roles(const pb::Certificate& certificate) {
  static constexpr std::array kRoles{BlobRole::kOutput, BlobRole::kStartState,
                                     BlobRole::kDiagnostics};
  return std::span(kRoles).first(certificate.has_diagnostics() ? 3 : 2);
}

bool is_released(const pb::SavedSlice& slice, BlobRole role) {
  return (role == BlobRole::kOutput && slice.is_output_released()) ||
         (role == BlobRole::kStartState && slice.is_start_state_released());
}

std::vector<BlobRole> list_blob_roles(const pb::SavedSlice& slice) {
  const std::span<const BlobRole> certificate_roles = list_blob_roles(slice.certificate());
  std::vector<BlobRole> roles(certificate_roles.begin(), certificate_roles.end());
  std::erase_if(roles, [&](BlobRole role) { return is_released(slice, role); });
  for (int index = 0; index < slice.checkpoint().blobs_size(); ++index) {
    roles.push_back(BlobRole{kFirstCheckpointRole + index});
  }
  return roles;
}

const pb::Blob& get_blob(const pb::Certificate& certificate, BlobRole role) {
  CHECK(!is_checkpoint_blob(role), "a certificate has no blob of role={}", static_cast<int>(role));
  if (role == BlobRole::kDiagnostics) return certificate.diagnostics();
  return role == BlobRole::kOutput ? certificate.output() : certificate.start_state();
}

const pb::Blob& get_blob(const pb::SavedSlice& slice, BlobRole role) {
  if (!is_checkpoint_blob(role)) return get_blob(slice.certificate(), role);
  return slice.checkpoint().blobs(get_checkpoint_index(slice, role)).blob();
}

const Copies& get_copies(const pb::SavedSlice& slice, BlobRole role) {
  if (is_checkpoint_blob(role))
    return slice.checkpoint().blobs(get_checkpoint_index(slice, role)).copies();
  if (role == BlobRole::kDiagnostics) return slice.diagnostics_copies();
  return role == BlobRole::kOutput ? slice.output_copies() : slice.start_state_copies();
}

Copies& get_mutable_copies(pb::SavedSlice& slice, BlobRole role) {
  if (is_checkpoint_blob(role)) {
    const int index = get_checkpoint_index(slice, role);
    return *slice.mutable_checkpoint()->mutable_blobs(index)->mutable_copies();
  }
  if (role == BlobRole::kDiagnostics) return *slice.mutable_diagnostics_copies();
  return role == BlobRole::kOutput ? *slice.mutable_output_copies()
                                   : *slice.mutable_start_state_copies();
}

}  // namespace parareal
