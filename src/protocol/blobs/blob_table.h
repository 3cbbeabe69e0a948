// Which blobs this node has, which are durable, and which it must keep.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <map>
#include <set>
#include <string>
#include <unordered_map>

#include "common/compact_digest.h"
#include "protocol/blobs/stored_pins.h"
#include "protocol/context/node_context.h"

namespace parareal {

inline constexpr Intervals kUnusedBlobLifetime{10};
inline constexpr Duration kUploadLifetime = std::chrono::minutes(10);

// A blob is kept while it is pinned, and otherwise for kUnusedBlobLifetime after its last `touch`.
class BlobTable {
 public:
  BlobTable(NodeContext& context, const StoredState& stored_state);

  bool contains(const Digest& digest) const { return blobs_.contains(digest); }
  // False for a pin that expires.
  bool is_pinned(const std::string& run_id, const Digest& digest) const;
  bool has_any_pin(const Digest& digest) const {
    return contains(digest) && !unpinned_digests_.contains(digest);
  }
  // 0 unless the blob has a pin that expires.
  int get_expiry_saved_count(const std::string& run_id, const Digest& digest) const;
  // Such a blob counts as absent and unpinned, but its file and its stored pins are kept.
  bool is_unreadable(const Digest& digest) const { return suspended_pins_.contains(digest); }
  // Whether a run that the catalog lacks pins a blob.
  bool has_unpublished_pins() const;

  // Keeps a blob, if present, for kUnusedBlobLifetime from now.
  void touch(const Digest& digest);
  // Keeps a blob, once it is present, until `remove_from_cache`, which removes it at once unless
  // something else keeps it.
  void add_to_cache(const Digest& digest) { cached_digests_.insert(digest); }
  void remove_from_cache(const Digest& digest);
  bool is_cached(const Digest& digest) const { return cached_digests_.contains(digest); }
  // Keeps a blob, if present or being fetched, as a client's upload: for kUploadLifetime from now,
  // or until it is released, or a run is deleted that pins or consumes it after this call. With
  // `is_guaranteed`, that time is shortened only if this is the sole retention when it is released
  // or consumed, since a request that uses the blob may otherwise be another client's.
  void retain_upload(const Digest& digest, bool is_guaranteed = false);
  // For a submission to this node.
  void consume_upload(const std::string& run_id, const Digest& digest);
  void release_upload(const Digest& digest);
  // Starts an fsync unless the blob is absent, durable or being synced. Returns whether it is
  // durable, which includes verified in this process.
  bool make_durable(const Digest& digest);
  bool is_durable(const Digest& digest) const;
  // Has the next `make_durable` read the file again.
  void expire_verification(const Digest& digest);
  // Whether the file was read since this function first saw the latest drain of any node.
  bool is_verified_since_drain(const Digest& digest, const pb::Member& draining_member);
  // Keeps a present blob until the run is deleted or the pin is released. Durable with the metadata
  // written so far.
  void pin(const std::string& run_id, const Digest& digest, uint64_t submission_id = 0);
  // As `pin`, for a blob of a checkpoint. Unless `pin` is called too, it lasts until the run has
  // ended or has `expiry_saved_count` saved slices, which is positive.
  void pin_until_expiry(const std::string& run_id, const Digest& digest, int expiry_saved_count);
  // A majority of the run's record holders has `saved_count` slices.
  void release_expired_pins(const std::string& run_id, int saved_count);
  // Revokes each `pin` with this nonzero ID. A blob is unpinned once all its calls are revoked,
  // unless the pin predates this process or the catalog has the run. It stays for kUploadLifetime.
  void release_submission_pins(const std::string& run_id, uint64_t submission_id);

  // For a blob that no version of the record can require any more.
  void release_pin(const std::string& run_id, const Digest& digest) { unpin(run_id, digest); }

  // A pin is unconfirmed if it predates the node's boot ID, and neither `pin` nor `confirm_pin` was
  // called for it since. No record then counts it as a copy.
  bool is_unconfirmed(const std::string& run_id, const Digest& digest) const;
  bool has_unconfirmed_pins(const std::string& run_id) const;
  std::vector<std::string> list_pinning_run_ids() const;
  // Includes the unreadable blobs.
  std::set<Digest> list_pinned_digests(const std::string& run_id) const;
  // `listener` is called after each new pin.
  void add_pin_listener(std::function<void(const std::string& run_id)> listener) {
    pin_listeners_.push_back(std::move(listener));
  }
  // Returns whether the blob has any pin and this node is not fenced. Call it in the event that
  // reports the copy to another node.
  bool confirm_pin(const std::string& run_id, const Digest& digest);
  // Renews the boot ID, which makes every pin unconfirmed.
  void revoke_confirmations();
  // Returns false, and does nothing, unless the blob is pinned and the pin is unconfirmed.
  bool release_unconfirmed_pin(const std::string& run_id, const Digest& digest);
  // The run's record has released the blob. Does nothing without a pin.
  void release_thinned_pin(const std::string& run_id, const Digest& digest);

  // Calls `call` once, after the blob is next added, synced or lost, or `notify` is called for it.
  void watch(const Digest& digest, DeferredCall& call);
  void notify(const Digest& digest);
  // Returns whether a pinned blob was lost since the last call.
  bool take_pin_loss() { return std::exchange(has_lost_pin_, false); }

  void handle_added(const Digest& digest);
  void handle_synced(const Digest& digest, uint64_t sync_id);
  void handle_lost(const Digest& digest);
  void handle_unreadable(const Digest& digest);
  void remove_expired_blobs();

 private:
  enum class Durability { kVolatile, kSyncing, kDurable };
  // A node has one for each stored blob, and one Pin for each of their pins, so both are compact.
  struct Entry {
    Durability durability = Durability::kVolatile;
    // Of the sync in progress. An earlier one may have covered a file that has been replaced.
    uint64_t sync_id = 0;
    Instant verified_at = kDistantPast;
    Instant expiry_time = kDistantPast;  // Each new pin resets it.
    // The keys of `pins_by_run_id_`. Their order differs between processes.
    boost::container::small_flat_set<const std::string*, 1> pinning_run_ids;
  };
  struct Pin {
    int expiry_saved_count = 0;  // 0 unless the pin expires.
    // The pin is unconfirmed unless this is `revocation_count_`.
    uint32_t confirmed_revocation_count = 0;
  };
  using Pins = boost::container::flat_map<CompactDigest, Pin, CompactDigest::Less>;
  struct Upload {
    Instant expiry_time;
    Instant guaranteed_until = kDistantPast;
    bool is_sole_retention = true;
    std::string consuming_run_id;  // Of the latest submission since the upload, or empty.
  };
  struct Watchers {
    Instant renewed_at;
    // In order of arrival. The pointer only identifies the watcher.
    std::vector<std::pair<const DeferredCall*, Callback>> callbacks;
  };

  const Entry* find_entry(const Digest& digest) const;
  Entry* find_entry(const Digest& digest);
  // Both include the suspended pins.
  const Pins& get_pins(const std::string& run_id) const;
  const Pin* find_pin(const std::string& run_id, const Digest& digest) const;
  // Requires a present blob. A new pin is unconfirmed.
  Pin& add_pin(const std::string& run_id, const Digest& digest);
  bool has_pin(const std::string& run_id, const Digest& digest) const;
  void set_pin(const std::string& run_id, const Digest& digest, int expiry_saved_count);
  void record_pin_requester(const std::string& run_id, const Digest& digest,
                            uint64_t submission_id);
  void retain_recovered_blobs();
  void touch_uploads();
  // Requires an unpinned blob. Returns whether it was removed.
  bool remove_if_expired(const Digest& digest);
  void resume_pins(const Digest& digest);
  void unpin(const std::string& run_id, const Digest& digest);
  void unpin_run(const std::string& run_id);

  NodeContext& context_;
  std::unordered_map<CompactDigest, Entry, CompactDigest::Hash, CompactDigest::Equal> blobs_;
  // An index, so that a sweep does not visit the stored results.
  std::set<Digest> unpinned_digests_;
  std::map<Digest, Upload> uploads_;
  std::set<Digest> cached_digests_;
  std::unordered_map<std::string, Pins> pins_by_run_id_;
  std::set<std::string> unpublished_run_ids_;  // Those of `pins_by_run_id_` that the catalog lacks.
  uint32_t revocation_count_ = 1;              // The start is the first revocation.
  // By run ID and digest, for each pin that only submissions have requested: all their IDs.
  std::map<std::string, std::map<Digest, std::set<uint64_t>>> submission_pins_;
  // The pinning run IDs of each unreadable blob, until it is durable again.
  std::map<Digest, std::set<std::string>> suspended_pins_;
  // The blobs that had no permanent pin at the start, which damaged or old metadata may have lost.
  // They are kept until the node has caught up and the record holders have stopped pinning them
  // again.
  std::set<Digest> recovered_digests_;
  Instant recovery_progress_time_ = context_.runtime.get_time();
  std::unordered_map<Digest, Watchers> watchers_;
  // The name and mode version of each drain that has been seen.
  std::set<std::pair<std::string, uint64_t>> drains_;
  Instant drain_seen_at_ = kDistantPast;
  std::vector<std::function<void(const std::string& run_id)>> pin_listeners_;
  uint64_t last_sync_id_ = 0;
  bool has_lost_pin_ = false;
};

}  // namespace parareal
