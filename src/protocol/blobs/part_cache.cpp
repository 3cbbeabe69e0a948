#include "protocol/blobs/part_cache.h"

#include <algorithm>

namespace parareal {

bool PartCache::start_transfer(const pb::Blob& blob, bool is_required) {
  // The part may have been lost since its last transfer.
  if (positions_.contains(blob.digest())) evict_part(positions_.at(blob.digest()));
  // Half of the space that the cache could take is left for states.
  const int64_t capacity_bytes =
      std::min(context_.runtime.get_config().input_cache_size_bytes,
               size_bytes_ / 2 + context_.runtime.get_environment().get_free_disk_bytes() / 2);
  shrink_to_size(capacity_bytes - blob.size_bytes());
  if (!is_required && size_bytes_ + blob.size_bytes() > capacity_bytes) return false;
  positions_[blob.digest()] = entries_.insert(entries_.end(), {blob});
  size_bytes_ += blob.size_bytes();
  blobs_.add_to_cache(blob.digest());
  return true;
}

void PartCache::finish_transfer(const Digest& digest) {
  const Position position = positions_.at(digest);
  position->is_in_transfer = false;
  if (!blobs_.contains(digest)) evict_part(position);
}

void PartCache::record_use(const Digest& digest, const Digest& problem_digest) {
  const auto entry = positions_.find(digest);
  if (entry == positions_.end()) return;
  entry->second->problem_digest = problem_digest;
  entry->second->used_at = context_.runtime.get_time();
  entries_.splice(entries_.end(), entries_, entry->second);
}

void PartCache::evict_unused_parts(const std::function<bool(const Digest&)>& is_in_use) {
  const bool is_disk_full = context_.membership.get_self().process().is_disk_full();
  shrink_to_size(is_disk_full ? 0 : context_.runtime.get_config().input_cache_size_bytes);
  for (auto position = entries_.begin();
       position != entries_.end() &&
       context_.runtime.has_elapsed(position->used_at, kUnusedBlobLifetime);) {
    const bool is_needed = position->is_in_transfer || is_in_use(position->problem_digest);
    position = is_needed ? std::next(position) : evict_part(position);
  }
}

void PartCache::release_disk_space(int64_t required_bytes) {
  const int64_t missing_bytes =
      required_bytes - context_.runtime.get_environment().get_free_disk_bytes();
  if (missing_bytes <= size_bytes_) shrink_to_size(size_bytes_ - missing_bytes);
}

void PartCache::shrink_to_size(int64_t max_size_bytes) {
  for (auto position = entries_.begin();
       position != entries_.end() && size_bytes_ > max_size_bytes;)
    position = position->is_in_transfer ? std::next(position) : evict_part(position);
}

PartCache::Position PartCache::evict_part(Position position) {
  blobs_.remove_from_cache(position->blob.digest());
  size_bytes_ -= position->blob.size_bytes();
  positions_.erase(position->blob.digest());
  return entries_.erase(position);
}

}  // namespace parareal
