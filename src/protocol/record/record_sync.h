// Keeps the replicas of one record equal, and tells when a majority has this replica's content.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/blobs/blob_table.h"
#include "protocol/record/record_state.h"

namespace parareal {

enum class InputPresence { kUnknown, kStored, kMissing };

// What RecordSync does besides serving confirmations. Each value includes the previous one.
enum class BackgroundSync { kNone, kCatchUp, kUpdatePeers };

class RecordSync {
 public:
  // `saved_count` slices and the current register are on a majority, and no answer given before
  // the request was newer. Absent if no majority answered in time.
  using ConfirmationHandler = std::function<void(std::optional<int> saved_count)>;

  // `advance_call` is requested whenever `advance` should be called.
  RecordSync(NodeContext& context, BlobTable& blobs, RecordState& state, bool is_caught_up,
             DeferredCall& advance_call);

  // A replica that is new or has restarted may lack something that a majority including this node
  // once had. It counts in no quorum until it has merged a member of every such majority.
  bool is_caught_up() const { return is_caught_up_; }
  bool may_have_lost_record() const { return may_have_lost_record_; }
  // The largest saved count that was confirmed here.
  int get_confirmed_count() const { return confirmed_count_; }
  // For a replica that this process has unloaded and loaded again.
  void restore_confirmed_count(int count) { confirmed_count_ = count; }
  // Whether a majority of the holders has reported that the run ended at least `age_ms` ago.
  bool has_majority_age(int64_t age_ms) const;
  // The greatest age for which has_majority_age would hold, extrapolated from the live holders'
  // latest replies. It is 0 if too few have ever answered.
  int64_t estimate_majority_age_ms() const;

  // Counts the holders of `summary` that have caught up at this version, have every confirmed
  // slice, and have answered within kQuorumTimeout.
  int count_responsive_holders(const pb::RunSummary& summary) const;

  // The ascending indexes of the job's inputs that this node has not stored.
  std::vector<int> list_missing_inputs() const;
  // kUnknown unless the holder's current process has answered within kQuorumTimeout.
  InputPresence get_input_presence(const pb::NodeReference& holder, int input_index) const;
  // Whether the holder is this node, or has answered at any time.
  bool has_answered(const pb::NodeReference& holder) const;
  // Whether the holder lacked a readable copy in its latest answer, of any age.
  bool was_input_missing(const pb::NodeReference& holder, int input_index) const;

  // Does nothing unless `decided` is newer. A replica that may have missed certificates
  // while it was no holder, or lost them with an old disk, catches up again.
  void adopt_register(const pb::Register& decided);
  void restart_catch_up();
  // A linearizable read: merges a majority, and then writes the result back to a majority.
  // With `awaits_live_holders`, it first waits up to kCallTimeout for the replies of all of them.
  void confirm(ConfirmationHandler handler, bool awaits_live_holders = false);
  // `has_advancing_repair` is RecordRepair::has_advancing_copy.
  void handle_request(const pb::Envelope& message, bool has_advancing_repair);
  // Whether this holder is receiving an input, or another has just reported such progress.
  bool has_advancing_copy() const;
  // Sends `reply` once the replica's changes so far are fsynced.
  void reply_when_durable(Caller caller, pb::Envelope reply);
  const Digest& get_input_digest(int input_index) const;
  // Whether this node has a file of the input, or the disk space for one.
  bool can_store_input(int input_index) const;
  // Whether this node can neither confirm nor deny its copy of the input.
  bool is_input_unverified(int input_index) const;
  // Starts the verification of all such inputs, and returns their indexes.
  std::vector<int> verify_inputs();
  void check_catch_up();
  void advance(BackgroundSync background);
  bool is_calling() const;
  // Whether the last `advance` left nothing to do.
  bool is_idle() const { return is_idle_; }
  bool has_no_confirmations() const { return confirmations_.empty(); }

 private:
  // What a holder's last reply said.
  bool is_receiving_input() const;

  struct Peer {
    uint64_t boot_id = 0;
    uint64_t call_number = 0;
    // The replica's change count at which the peer lacked nothing.
    std::optional<uint64_t> synced_change_count;
    uint64_t version = 0;
    int saved_count = 0;
    std::vector<uint32_t> revisions;
    bool is_caught_up = false;
    bool knows_same_starts = false;
    bool has_advancing_copy = false;
    int64_t age_ms = 0;
    std::vector<int> missing_input_indexes;
    std::vector<int> unverified_input_indexes;
    Instant called_at = kDistantPast;
    bool is_calling = false;
    Instant failed_at = kDistantPast;
  };
  struct Confirmation {
    ConfirmationHandler handler;
    Instant requested_at;
    uint64_t first_call_number;
    bool awaits_live_holders;
    uint64_t version = 0;
    // Set once a majority is merged.
    std::optional<int> saved_count;
    uint64_t write_position = 0;
  };

  pb::RecordSync describe_state(uint64_t peer_version, std::span<const uint32_t> peer_revisions,
                                bool include_slices) const;
  void merge(const pb::RecordSync& sync);
  void call_peer(const pb::NodeReference& holder, Peer& peer);
  void handle_reply(Peer& peer, uint64_t call_number, const pb::Envelope& reply);
  // Whether the holder has answered, and cannot have lost data together with this node.
  bool counts_in_catch_up(const pb::NodeReference& holder, const Peer& peer) const;
  // Returns whether the confirmation has ended.
  bool advance_confirmation(Confirmation& confirmation);
  // Counts the holders of `summary` that have caught up at this version and satisfy `predicate`.
  int count_holders(const pb::RunSummary& summary, bool includes_self,
                    const std::function<bool(const Peer&)>& predicate) const;
  // Whether those of the current register are a quorum.
  bool has_quorum(bool includes_self, const std::function<bool(const Peer&)>& predicate) const;

  NodeContext& context_;
  BlobTable& blobs_;
  RecordState& state_;
  DeferredCall& advance_call_;
  bool is_caught_up_;
  // A replica at version 0 may replace a later one that an old disk lacks.
  bool may_have_lost_record_;
  // Replies to earlier calls do not count in the catch-up.
  uint64_t first_catch_up_call_number_ = 1;
  Instant peer_confirmation_time_ = kDistantPast;
  bool is_idle_ = false;
  int confirmed_count_ = 0;
  uint64_t call_count_ = 0;
  std::map<uint64_t, Peer> peers_by_disk_id_;
  std::list<Confirmation> confirmations_;
  CallbackGuard guard_;
};

}  // namespace parareal
