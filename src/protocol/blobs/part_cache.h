// The parts of inputs that this node has fetched, evicted in least-recently-used order.
#pragma once

#include <functional>
#include <list>
#include <unordered_map>

#include "protocol/blobs/blob_table.h"

namespace parareal {

// Its size, which includes the parts in transfer, exceeds NodeConfig::input_cache_size_bytes only
// by parts for which workers wait.
class PartCache {
 public:
  PartCache(NodeContext& context, BlobTable& blobs) : context_(context), blobs_(blobs) {}

  // Makes room for a part, and protects it until `finish_transfer`. Unless it `is_required`,
  // returns false if there is none.
  bool start_transfer(const pb::Blob& blob, bool is_required);
  void finish_transfer(const Digest& digest);
  // Does nothing unless the part is in the cache.
  void record_use(const Digest& digest, const Digest& problem_digest);
  // Evicts the parts whose last user is gone, and all parts while the disk is full.
  void evict_unused_parts(const std::function<bool(const Digest& problem_digest)>& is_in_use);
  // Evicts parts until the disk has `required_bytes` free, unless even all would not suffice.
  void release_disk_space(int64_t required_bytes);

  int64_t get_size_bytes() const { return size_bytes_; }

 private:
  struct Entry {
    pb::Blob blob;
    Digest problem_digest{};
    Instant used_at = kDistantPast;
    bool is_in_transfer = true;
  };
  using Position = std::list<Entry>::iterator;

  void shrink_to_size(int64_t max_size_bytes);
  Position evict_part(Position position);

  NodeContext& context_;
  BlobTable& blobs_;
  std::list<Entry> entries_;  // From the least recently used.
  std::unordered_map<Digest, Position> positions_;
  int64_t size_bytes_ = 0;
};

}  // namespace parareal
