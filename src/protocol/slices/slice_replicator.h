// Gives an accepted slice's output, start state and diagnostics copies in two failure domains each.
// It serves both the first save and every later repair.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/context/node_context.h"
#include "protocol/slices/saved_blobs.h"

namespace parareal {

inline constexpr size_t kRequiredCopyCount = 2;

bool needs_repair(const Membership& membership, const pb::SavedSlice& slice);
// The request that brings one of the slice's blobs from its listed copies.
pb::CopyRequest make_copy_request(const pb::SavedSlice& slice, BlobRole role);

class SliceReplicator {
 public:
  // The nodes that probably have each blob already, and are therefore tried first.
  struct Preferences {
    std::vector<std::string> output_names;  // Also for the diagnostics.
    std::vector<std::string> start_state_names;
  };

  // `change_call` is requested whenever `advance` should be called.
  SliceReplicator(NodeContext& context, std::string run_id, pb::SavedSlice slice,
                  DeferredCall& change_call);

  // Returns whether the copies are complete. Call at least once per kRetryPeriod until then.
  // Preferences mark a first save, whose source is this node.
  bool advance(const Preferences& preferences = {});
  const pb::SavedSlice& get_slice() const { return slice_; }

 private:
  struct Progress {
    std::set<std::string> called_names;
    size_t failure_count = 0;
    Instant refused_at = kDistantPast;
  };

  bool replicate(BlobRole role, const std::vector<std::string>& preferred_names);
  std::vector<std::string> list_candidates(BlobRole role,
                                           const std::vector<std::string>& preferred_names);
  void request_copy(BlobRole role, const std::string& name, bool is_first_save);

  NodeContext& context_;
  std::string run_id_;
  pb::SavedSlice slice_;
  DeferredCall& change_call_;
  std::map<BlobRole, Progress> progress_;
  CallbackGuard guard_;
};

}  // namespace parareal
