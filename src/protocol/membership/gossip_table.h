// A table that every node replicates whole.
#pragma once

#include <algorithm>
#include <bit>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "protocol/core/hashing.h"
#include "protocol/core/metadata_writer.h"

namespace parareal {

// Entries are added to one message until they have this size.
inline constexpr size_t kTablePageSizeBytes = size_t{256} << 10;

// Keeps a hash of each bucket of keys, so that two nodes can find their differences cheaply. A
// key's bucket is given by the leading bits of its hash. The buckets are halved as the table grows,
// so one difference transfers few entries.
template <typename Entry>
class GossipTable {
 public:
  using Entries = google::protobuf::RepeatedPtrField<Entry>;
  using BucketHashes = google::protobuf::RepeatedField<uint64_t>;

  static constexpr size_t kMinBucketCount = 128;
  static constexpr size_t kMaxEntryCountPerBucket = 32;  // On average.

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
    if (previous) return true;
    entries_by_key_[stored->first] = &stored->second;
    positions_.insert(get_position(stored->first));
    if (entries_.size() > kMaxEntryCountPerBucket * bucket_hashes_.size()) split_buckets();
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
    positions_.erase(get_position(key));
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

  // Appends the entries of every bucket whose hash differs from the peer's, in order of their
  // keys' hashes, beginning after the key `cursor`. Returns the cursor of the next page; empty
  // after the last page.
  std::string collect_differences(const BucketHashes& peer_hashes, Entries& output,
                                  const std::string& cursor = {},
                                  size_t page_size_bytes = kTablePageSizeBytes) const {
    const size_t peer_count = peer_hashes.size();
    if (peer_count < kMinBucketCount || !std::has_single_bit(peer_count)) return {};
    // The tables are compared in the buckets of the smaller one.
    std::vector<uint64_t> differences(std::min(peer_count, bucket_hashes_.size()));
    fold_hashes(peer_hashes, differences);
    fold_hashes(bucket_hashes_, differences);
    const int shift = get_bucket_shift(differences.size());
    const Position start = get_position(cursor);
    const size_t first_index = cursor.empty() ? 0 : start.first >> shift;
    std::string_view last_key;
    size_t size_bytes = 0;
    for (size_t index = first_index; index < differences.size(); ++index) {
      if (differences[index] == 0) continue;
      for (auto position = index == first_index && !cursor.empty()
                               ? positions_.upper_bound(start)
                               : positions_.lower_bound({index << shift, {}});
           position != positions_.end() && position->first >> shift == index; ++position) {
        if (size_bytes >= page_size_bytes) return std::string(last_key);
        last_key = position->second;
        size_bytes += (*output.Add() = *entries_by_key_.at(last_key)).ByteSizeLong();
      }
    }
    return {};
  }

 private:
  using Position = std::pair<uint64_t, std::string_view>;  // A key's hash, and the key.

  static uint64_t hash_entry(const Entry& entry) { return compute_hash(entry.SerializeAsString()); }
  static Position get_position(std::string_view key) {
    return {std::rotr(compute_hash(key), std::countr_zero(kMinBucketCount)), key};
  }
  static int get_bucket_shift(size_t bucket_count) { return 64 - std::countr_zero(bucket_count); }
  static void fold_hashes(const auto& hashes, std::vector<uint64_t>& folded_hashes) {
    const size_t stride = hashes.size() / folded_hashes.size();
    for (size_t index = 0; const uint64_t hash : hashes) folded_hashes[index++ / stride] ^= hash;
  }
  void toggle_hash(const std::string& key, const Entry& entry, uint64_t hash) {
    if (is_expiring_ && is_expiring_(entry)) return;
    bucket_hashes_[get_position(key).first >> get_bucket_shift(bucket_hashes_.size())] ^= hash;
    hash_ ^= hash;
  }
  void split_buckets() {
    bucket_hashes_.assign(2 * bucket_hashes_.size(), 0);
    hash_ = 0;
    for (const auto& [key, entry] : entries_) toggle_hash(key, entry, hash_entry(entry));
  }

  std::string key_prefix_;
  MetadataWriter* metadata_ = nullptr;
  bool (*is_expiring_)(const Entry&) = nullptr;
  std::map<std::string, Entry> entries_;
  // Nearly every message causes a lookup, and a tree of 1,000 strings takes ten cache misses.
  // The keys of this and `positions_` are views into `entries_`.
  std::unordered_map<std::string_view, const Entry*> entries_by_key_;
  std::set<Position> positions_;
  std::vector<uint64_t> bucket_hashes_ = std::vector<uint64_t>(kMinBucketCount);
  uint64_t hash_ = 0;
  std::set<std::string> rumor_keys_;
};

}  // namespace parareal
