// Restores the lost copies of one run's saved slices, a few blobs of each RepairKind at a time.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "protocol/record/record_state.h"
#include "protocol/slices/slice_replicator.h"

namespace parareal {

class RecordRepair {
 public:
  // `advance_call` is requested whenever `advance` should be called.
  RecordRepair(NodeContext& context, RecordState& state, DeferredCall& advance_call)
      : context_(context), state_(state), advance_call_(advance_call) {}

  // `reserve_recomputation` is called before a series of solves and replays, and may defer it.
  void advance(const std::function<bool()>& reserve_recomputation);
  bool has_active_copies() const;
  bool has_advancing_copy() const;
  bool has_deferred_recomputations() const { return has_deferred_recomputations_; }
  // Whether a lost blob needs a solve slot, and has not been refused repeatedly in spite of one.
  bool awaits_recomputation() const;
  bool is_idle() const { return repairs_.empty() && postponed_repairs_.empty(); }

 private:
  using BlobKey = std::pair<size_t, BlobRole>;  // With the slice index.
  struct Repair {
    RepairKind kind;
    Instant started_at;
    Instant retry_time{};
    size_t failure_count = 0;  // At the last postponement.
    int refusal_count = 0;     // Of a recomputation, while `has_solver_` was true.
    // While the repair is not postponed.
    Copies initial_copies{};
    Instant advanced_at = kDistantPast;
    std::unique_ptr<SliceReplicator> replicator{};
  };
  struct SliceCheck {
    uint32_t revision = 0;
    int checkpoint_blob_count = 0;
    std::vector<std::pair<BlobRole, RepairKind>> needed_repairs{};
  };

  // Returns whether the repair has ended or is postponed.
  bool advance_repair(const BlobKey& key, Repair& repair);
  void commit(pb::SavedSlice slice);
  void check_slices();
  void check_solvers();
  RepairKind get_needed_kind(const BlobKey& key) const;
  void start_repairs();
  void start_repair(const BlobKey& key, Repair repair);

  NodeContext& context_;
  RecordState& state_;
  DeferredCall& advance_call_;
  std::map<BlobKey, Repair> repairs_;
  // Those that keep failing. They wait behind all that have not been tried.
  std::map<BlobKey, Repair> postponed_repairs_;
  // By slice index, in the view `checked_view_version_`.
  std::vector<SliceCheck> checks_;
  uint64_t checked_view_version_ = 0;
  uint64_t definition_hash_ = 0;
  int checked_thinned_count_ = 0;  // At the last check.
  bool has_solver_ = true;         // Whether any node could solve the run at the last check.
  bool may_recompute_ = false;
  bool has_deferred_recomputations_ = false;
};

}  // namespace parareal
