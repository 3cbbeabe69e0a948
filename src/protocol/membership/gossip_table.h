// A table that every node replicates whole.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>

#include "protocol/core/hashing.h"
#include "protocol/core/metadata_writer.h"

namespace parareal {

// Entries are added to one message until they have this size.
inline constexpr size_t kTablePageSizeBytes = size_t{256} << 10;

// Keeps a hash of each bucket of keys, so that two nodes can find their differences cheaply.
template <typename Entry>
class GossipTable {
 public:
  using Entries = google::protobuf::RepeatedPtrField<Entry>;
  using BucketHashes = google::protobuf::RepeatedField<uint64_t>;

  static constexpr int kBucketCount = 128;

  GossipTable(std::string key_prefix, MetadataWriter& metadata)
      : key_prefix_(std::move(key_prefix)), metadata_(&metadata) {}
  // A table in memory only. The hashes omit the entries for which `is_expiring` is true, so that
  // each node can erase those in its own time.
  explicit GossipTable(bool (*is_expiring)(const Entry&) = nullptr) : is_expiring_(is_expiring) {}

  const std::string& get_key_prefix() const { return key_prefix_; }
  const std::map<std::string, Entry>& get_entries() const { return entries_; }
  const Entry* find(const std::string& key) const {
    const auto entry = entries_by_key_.find(key);
    return entry == entries_by_key_.end() ? nullptr : entry->second;
  }

  // Sets an entry that is stored already. Returns whether it changed.
  bool restore(const std::string& key, const Entry& entry) {
    const Entry* previous = find(key);
    const uint64_t hash = hash_entry(entry);
    if (previous) {
      const uint64_t previous_hash = hash_entry(*previous);
      if (hash == previous_hash) return false;
      toggle_hash(key, *previous, previous_hash);
    }
    toggle_hash(key, entry, hash);
    const auto stored = entries_.insert_or_assign(key, entry).first;
    entries_by_key_[key] = &stored->second;
    bucket_keys_[get_bucket_index(key)].insert(stored->first);
    return true;
  }

  // Sets and stores an entry. Returns whether it changed.
  bool put(const std::string& key, const Entry& entry, bool is_rumor) {
    if (!restore(key, entry)) return false;
    if (metadata_) metadata_->put(key_prefix_ + key, entry);
    if (is_rumor) rumor_keys_.insert(key);
    return true;
  }

  // `key` must not refer to the table's own memory.
  void erase(const std::string& key) {
    const Entry* entry = find(key);
    if (!entry) return;
    toggle_hash(key, *entry, hash_entry(*entry));
    if (metadata_) metadata_->erase(key_prefix_ + key);
    rumor_keys_.erase(key);
    bucket_keys_[get_bucket_index(key)].erase(key);
    entries_by_key_.erase(key);
    entries_.erase(key);
  }

  // Moves one page of the entries that were put as rumors to `output`.
  void take_rumors(Entries& output) {
    for (size_t size_bytes = 0; size_bytes < kTablePageSizeBytes && !rumor_keys_.empty();) {
      const Entry& entry = entries_.at(rumor_keys_.extract(rumor_keys_.begin()).value());
      *output.Add() = entry;
      size_bytes += entry.ByteSizeLong();
    }
  }

  uint64_t get_hash() const { return hash_; }
  BucketHashes get_bucket_hashes() const { return {bucket_hashes_.begin(), bucket_hashes_.end()}; }

  // Appends the entries of every bucket whose hash differs from the peer's, in order of bucket and
  // key, beginning after the key `cursor`. Returns the cursor of the next page; empty after the
  // last page.
  std::string collect_differences(const BucketHashes& peer_hashes, Entries& output,
                                  const std::string& cursor = {},
                                  size_t page_size_bytes = kTablePageSizeBytes) const {
    if (peer_hashes.size() != kBucketCount) return {};
    const int first_index = cursor.empty() ? 0 : get_bucket_index(cursor);
    std::string last_key;
    size_t size_bytes = 0;
    for (int index = first_index; index < kBucketCount; ++index) {
      if (bucket_hashes_[index] == peer_hashes[index]) continue;
      const std::set<std::string_view>& keys = bucket_keys_[index];
      for (auto key = index == first_index ? keys.upper_bound(cursor) : keys.begin();
           key != keys.end(); ++key) {
        if (size_bytes >= page_size_bytes) return last_key;
        last_key = *key;
        size_bytes += (*output.Add() = *find(last_key)).ByteSizeLong();
      }
    }
    return {};
  }

 private:
  static uint64_t hash_entry(const Entry& entry) { return compute_hash(entry.SerializeAsString()); }
  static int get_bucket_index(const std::string& key) { return compute_hash(key) % kBucketCount; }
  void toggle_hash(const std::string& key, const Entry& entry, uint64_t hash) {
    if (is_expiring_ && is_expiring_(entry)) return;
    bucket_hashes_[get_bucket_index(key)] ^= hash;
    hash_ ^= hash;
  }

  std::string key_prefix_;
  MetadataWriter* metadata_ = nullptr;
  bool (*is_expiring_)(const Entry&) = nullptr;
  std::map<std::string, Entry> entries_;
  // Nearly every message causes a lookup, and a tree of 1,000 strings takes ten cache misses.
  std::unordered_map<std::string, const Entry*> entries_by_key_;
  std::array<uint64_t, kBucketCount> bucket_hashes_{};
  std::array<std::set<std::string_view>, kBucketCount> bucket_keys_;  // Views into `entries_`.
  uint64_t hash_ = 0;
  std::set<std::string> rumor_keys_;
};

}  // namespace parareal
