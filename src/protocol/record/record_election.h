// Decides what a record without checksums contains, from the other holders' replicas.
#pragma once

#include <map>
#include <span>

#include "protocol/state.pb.h"

namespace parareal {

struct RecordContent {
  pb::Register value;
  std::map<int, pb::SavedSlice> slices;  // By slice index.
  bool is_verified = false;              // It then has two votes.
};

// From the best to the worst.
enum class ElectionOutcome {
  kConfirmed,    // Each part has at least two votes, and more than any other value.
  kUncontested,  // Some part is on no other replica.
  kTied,
};

// Replaces each part of `own` that `others` outvote. The parts are the definition, the register of
// one version, each certificate, and each slice of one revision.
ElectionOutcome elect_record(RecordContent& own, std::span<const RecordContent> others);

}  // namespace parareal
