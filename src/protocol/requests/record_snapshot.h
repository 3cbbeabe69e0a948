// Reads a run's record from its holders. Unlike a client's read, that writes nothing back, includes
// every listed copy and unreported slice, and can work while the holders are unable to catch up.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/context/node_context.h"

namespace parareal {

struct RecordSnapshot {
  pb::Register value;
  std::vector<pb::SavedSlice> slices;  // The saved ones.
  bool has_advancing_copy = false;     // As in RunStatus.
};

// `handler` gets the merged replicas of a quorum, or nothing. It runs once, perhaps before the
// function returns. Holders that have not caught up count only if `requires_catch_up` is false, and
// then only once all live ones have answered or timed out. The snapshot is empty if every replica
// is lost.
void read_record_snapshot(NodeContext& context, const pb::RunSummary& summary,
                          bool requires_catch_up,
                          std::function<void(std::optional<RecordSnapshot>)> handler);

}  // namespace parareal
