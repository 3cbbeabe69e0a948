// Pulls blobs from other nodes, and serves and relays their pulls.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/blobs/blob_table.h"

namespace parareal {

enum class FetchState {
  kPresent,
  kInProgress,
  kExhausted,  // Every source is dead, is not awaited or has answered that it lacks the blob.
};

// The fetch functions are level-triggered: call one again, on `call` and at least once per
// kRetryPeriod, for as long as the blob is needed.
class BlobExchange {
 public:
  using RegenerationHandler = std::function<void(const pb::Envelope& request)>;

  BlobExchange(NodeContext& context, BlobTable& blobs);

  // Prefers the earlier of `source_names`. A source with bad links is asked only if there is no
  // other, and is awaited only without `can_recompute`.
  FetchState fetch(const Digest& digest, const std::vector<std::string>& source_names,
                   DeferredCall& call, bool can_recompute = true);
  // As `fetch`, from a source that has the blob now and has not pushed it, so that the time until
  // its arrival is a sample for NodeContext::transfer_rate.
  FetchState fetch_and_time(const pb::Blob& blob, const std::string& source_name,
                            DeferredCall& call);
  // Asks the owner of a slice, which regenerates the blob if necessary. Returns whether it is here.
  bool fetch_from_slice(const Digest& digest, const std::string& run_id, int slice_index,
                        const std::string& owner_name, bool is_replay, bool is_repair,
                        DeferredCall& call);
  // Also asks all live nodes, at growing intervals: one may have a file that no record lists.
  void search_all_nodes(const Digest& digest, DeferredCall& call);
  // The next fetch also asks the sources that have recently lacked the blob.
  void forget_refusals(const Digest& digest);
  // The number of PartSources, or 0 for none. Peers with higher numbers, and all while it is not
  // known yet, get the blob when it arrives instead of a refusal.
  void set_part_sequence_number(const Digest& digest, std::optional<uint64_t> sequence_number);

  void send_blob(const std::string& address, const Digest& digest);
  Instant get_last_send_time() const { return last_send_time_; }

  // `handler` gets each request that this node's slice must regenerate a blob for.
  void set_regeneration_handler(RegenerationHandler handler) {
    regeneration_handler_ = std::move(handler);
  }

  void remove_abandoned_fetches();

 private:
  struct Fetch {
    int64_t timed_size_bytes = 0;  // 0 unless the transfer is timed from `started_at`.
    Instant started_at{};
    Instant needed_at = kDistantPast;
    // By node name, run ID, slice index and is_repair.
    std::map<std::tuple<std::string, std::string, int, bool>, Instant> request_times;
    std::map<std::string, Instant> first_request_times;  // By node name, since its last refusal.
    size_t attempt_count = 0;
    std::map<std::string, Instant> refusal_times;
    Instant searched_at = kDistantPast;
    int search_count = 0;
    std::optional<uint64_t> part_sequence_number = 0;
  };

  struct RelayKey {
    Digest digest;
    std::string source_name;
    std::string requester_address;
    auto operator<=>(const RelayKey&) const = default;
  };

  // Returns nullptr if the blob is present.
  Fetch* renew_fetch(const Digest& digest, DeferredCall& call);
  void request_blob(Fetch& fetch, const std::string& source_name, pb::Envelope request);
  void handle_request(const pb::Envelope& message);
  bool may_wait_for_part(const pb::BlobRequest& request) const;
  void handle_relay_request(const pb::Envelope& message);
  // Ends the fetches, and forwards the relayed blobs, that have arrived.
  void handle_arrivals();
  void send_missing(const std::string& address, const Digest& digest,
                    const std::string& source_name);
  void handle_missing(const pb::Envelope& message);

  NodeContext& context_;
  BlobTable& blobs_;
  std::map<Digest, Fetch> fetches_;
  std::map<RelayKey, Instant> relay_request_times_;
  Instant last_send_time_ = kDistantPast;
  DeferredCall arrival_call_;
  RegenerationHandler regeneration_handler_;
};

}  // namespace parareal
