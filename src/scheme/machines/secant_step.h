// The unaccepted messages of the secant method, with their blobs by name.
#pragma once

#include <optional>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

struct SecantStep {
  pb::SliceMessage header;  // Without blobs.
  std::optional<pb::Blob> state;
  std::optional<pb::Blob> sketch;
  std::vector<pb::Blob> pairs;

  const pb::SecantStep& get_fields() const { return header.secant_step(); }
  pb::SecantStep& get_mutable_fields() { return *header.mutable_secant_step(); }
  pb::SecantStepKind get_kind() const { return get_fields().kind(); }

  // A null `blob` is a failed value.
  void set_state(const pb::Blob* blob) { state = blob ? std::optional(*blob) : std::nullopt; }
};

SecantStep decode_secant_step(const pb::SliceMessage& message);
pb::SliceMessage encode_secant_step(const SecantStep& step);

}  // namespace parareal
