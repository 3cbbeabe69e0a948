// Gives each blob of an accepted slice copies on storage nodes in two failure domains.
// It serves both the first save and every later repair.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/context/node_context.h"
#include "protocol/runs/run_directory.h"
#include "protocol/slices/saved_blobs.h"

namespace parareal {

inline constexpr size_t kRequiredCopyCount = 2;

// What the repair of one blob needs at least: a transfer or a change of its list of copies, one
// fine solve, or a replay of the run.
enum class RepairKind : uint8_t { kNone, kCopy, kSolve, kReplay };

RepairKind classify_repair(const Membership& membership, const pb::SavedSlice& slice,
                           BlobRole role);
// Whether the copy's node is alive, and has verified it since its last restart or loss of a blob.
bool is_confirmed_copy(const Membership& membership, const pb::NodeReference& copy);
// Whether such copies are in two failure domains.
bool has_confirmed_copies(const Membership& membership, const Copies& copies);
// Whether a blob of the slice lacks has_confirmed_copies.
bool is_degraded(const Membership& membership, const pb::SavedSlice& slice);
// The key by which the nodes are ranked for a blob.
std::string get_copy_key(const std::string& run_id, int slice_index, BlobRole role);
// The eligible storage nodes, in the order in which they are asked for a new copy.
std::vector<std::string> rank_copy_nodes(const Membership& membership, const std::string& run_id,
                                         int slice_index, BlobRole role);
// The nodes that should keep the blobs that `slice_index` sends to its successor, best first. These
// are the two owners, which have them anyway, and other nodes in place of an owner that is a
// compute node. Both slices get the same answer, so an output that is also a start state is stored
// once.
std::vector<std::string> list_link_copy_nodes(const Membership& membership, Run& run,
                                              int slice_index);

// The request that brings one of the slice's blobs from its listed copies.
pb::CopyRequest make_copy_request(const pb::SavedSlice& slice, BlobRole role);
// The same, for a run that may be thinned. `slices` begins with slice 0.
pb::CopyRequest make_copy_request(std::span<const pb::SavedSlice> slices, int slice_index,
                                  BlobRole role);
// The request that has a node hash its copy, and neither fetch nor recompute it.
pb::CopyRequest make_verification_request(const pb::SavedSlice& slice, BlobRole role);

class SliceReplicator {
 public:
  // The storage nodes that are tried first.
  struct Preferences {
    std::vector<std::string> output_names;  // Also for the diagnostics and the checkpoint.
    std::vector<std::string> start_state_names;
  };

  // `change_call` is requested whenever `advance` should be called.
  SliceReplicator(NodeContext& context, std::string run_id, pb::SavedSlice slice,
                  DeferredCall& change_call);

  // Returns whether the copies are complete. Call at least once per kRetryPeriod until then.
  // This is the first save, whose source is this node.
  bool advance(const Preferences& preferences);
  // The requests carry the run's saved count, by which their recipients release older checkpoints.
  void set_saved_count(int saved_count) { saved_count_ = saved_count; }
  // Further sources of the first save, if this node has not computed the slice.
  void set_source_names(std::set<std::string> names) { source_names_ = std::move(names); }
  // As `advance`, for a later repair of one blob.
  bool advance_repair(BlobRole role) { return replicate(role, /*is_first_save=*/false, {}); }
  void set_start_state_copies(const Copies& copies) {
    *slice_.mutable_start_state_copies() = copies;
  }
  // As for apply_regeneration_fields, for the blob of a repair.
  void set_regeneration_fields(pb::CopyRequest fields) { regeneration_fields_ = std::move(fields); }
  // The number of failed requests, which selects the nodes that are asked next.
  size_t get_failure_count(BlobRole role) { return progress_[role].failure_count; }
  void set_failure_count(BlobRole role, size_t count) { progress_[role].failure_count = count; }
  // Whether a node has answered that it cannot get the blob.
  bool has_refusal(BlobRole role) { return progress_[role].has_refusal; }
  // Whether a node has recently answered that its copy of a large blob, or its repair, is in
  // progress.
  bool has_advancing_copy() const {
    return !context_.runtime.has_elapsed(advanced_at_, kCallTimeout);
  }
  // Whether a request is outstanding, and none has ended since the last `advance`.
  bool awaits_reply() const { return awaits_reply_; }
  const pb::SavedSlice& get_slice() const { return slice_; }

 private:
  struct Progress {
    std::set<std::string> called_names;
    // The nodes that answered with lacks_space, oldest first. While no other candidate is left,
    // one of them is asked again per kRetryPeriod.
    std::vector<std::string> full_names;
    size_t failure_count = 0;
    bool has_refusal = false;
    // The number of candidates that had been passed over at the last verify_untrusted_copies.
    size_t verified_skipped_count = 0;
    Instant refused_at = kDistantPast;
  };

  bool replicate(BlobRole role, bool is_first_save,
                 const std::vector<std::string>& preferred_names);
  std::vector<std::string> list_candidates(BlobRole role,
                                           const std::vector<std::string>& preferred_names);
  void request_copy(BlobRole role, const std::string& name, const pb::CopyRequest& request);
  void verify_untrusted_copies(BlobRole role);

  NodeContext& context_;
  std::string run_id_;
  pb::SavedSlice slice_;
  DeferredCall& change_call_;
  std::map<BlobRole, Progress> progress_;
  pb::CopyRequest regeneration_fields_;
  int saved_count_ = 0;
  bool awaits_reply_ = false;
  Instant advanced_at_ = kDistantPast;
  std::set<std::string> source_names_;
  CallbackGuard guard_;
};

}  // namespace parareal
