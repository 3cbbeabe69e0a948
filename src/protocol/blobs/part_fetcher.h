// Fetches the parts of inputs that this node's workers need, from peers before storage nodes.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/blobs/blob_exchange.h"
#include "protocol/blobs/part_cache.h"
#include "protocol/blobs/part_tracker.h"

namespace parareal {

class PartFetcher {
 public:
  // Returns the live nodes that should have a durable copy, in the order to ask them.
  using CopyLocator =
      std::function<std::vector<std::string>(const Digest& problem_digest, const Digest& digest)>;
  using UseTest = std::function<bool(const Digest& problem_digest)>;

  struct AwaitedPart {
    pb::InputDemand::Part part;
    Instant awaited_at;
    bool is_unavailable = false;  // Every source is dead or has refused it.
  };

  PartFetcher(NodeContext& context, BlobTable& blobs, BlobExchange& exchange,
              CopyLocator locate_copies);

  void handle_demand(const Digest& problem_digest, const pb::InputDemand& demand);
  // The missing parts for which a worker of the problem waits, or has waited in vain. They are
  // fetched for as long as the problem is in use.
  std::vector<AwaitedPart> list_awaited_parts(const Digest& problem_digest) const;

  void handle_tick() { advance_fetches(); }
  void maintain(const UseTest& is_in_use);
  void release_disk_space(int64_t required_bytes) { cache_.release_disk_space(required_bytes); }
  void write_statistics(NodeStatistics& statistics) const;

 private:
  struct Fetch {
    int64_t size_bytes = 0;
    Digest problem_digest;  // Of the latest demand.
    Instant demanded_at = kDistantPast;
    std::optional<pb::PartSources> sources;       // Absent until the query has ended.
    std::map<Digest, AwaitedPart> awaited_parts;  // By problem digest.
  };

  // Returns null if the part is here, or is optional and does not fit in the cache.
  Fetch* demand_part(const Digest& problem_digest, const pb::Blob& blob, bool is_required);
  void query_peers(const Digest& digest);
  void advance_fetches();
  void request_part(const Digest& digest, Fetch& fetch);

  NodeContext& context_;
  BlobTable& blobs_;
  BlobExchange& exchange_;
  CopyLocator locate_copies_;
  PartCache cache_;
  PartTracker tracker_;
  std::map<Digest, Fetch> fetches_;
  int64_t fetched_bytes_total_ = 0;
  int64_t wait_total_ = 0;
  DeferredCall advance_call_;
  CallbackGuard guard_;
};

}  // namespace parareal
