// Saves the slices that a retry reuses, without computing them.
//
// Invariants:
// - A slice enters the retry's record only once two failure domains have verified and pinned each
// of
//   its blobs for the retry. It then no longer depends on the retried run.
// - No value depends on an import. A slice that is not imported is computed, to the same bytes.
#pragma once

#include <map>
#include <optional>

#include "protocol/record/record_state.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {

class SliceImporter {
 public:
  // `change_call` is requested whenever `advance` should be called.
  SliceImporter(NodeContext& context, RecordState& state, DeferredCall& change_call)
      : context_(context), state_(state), change_call_(change_call) {}

  // Only the acting holder imports. Call at least once per kRetryPeriod while the run is running.
  void advance(bool is_acting);
  // Whether slices remain to be imported, and the import has not stalled.
  bool is_advancing() const;

 private:
  struct Import {
    Instant queried_at = kDistantPast;
    std::optional<SliceReplicator> replicator;
    SliceReplicator::Preferences preferences;
  };

  bool has_remaining_slices() const;
  void advance_import(int slice_index);
  void query_source(int slice_index);
  void handle_source_slice(pb::SavedSlice slice);

  NodeContext& context_;
  RecordState& state_;
  DeferredCall& change_call_;
  std::map<int, Import> imports_;  // By slice index.
  Instant progressed_at_ = kDistantPast;
  CallbackGuard guard_;
};

}  // namespace parareal
