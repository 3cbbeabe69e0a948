// The contents of one node's disk, and what each fault does to them. Blobs have no bytes: an intact
// blob is fully described by its digest.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <unordered_map>

#include "protocol/core/node_config.h"
#include "simulator/random.h"

namespace parareal::simulator {

struct StoredBlob {
  int64_t size_bytes = 0;
  bool is_synced = false;
  bool is_corrupt = false;
  // Distinguishes a file from an earlier one with the same digest.
  uint64_t file_id = 0;
};

struct DiskImage {
  std::map<std::string, std::string> metadata;  // Fsynced.
  std::map<Digest, StoredBlob> blobs;
};

class SimulatedDisk {
 public:
  const DiskImage& get_image() const { return image_; }
  StoredState get_stored_state() const;
  // Returns nullptr if the blob is absent. It may be corrupt.
  const StoredBlob* find_blob(const Digest& digest) const;
  bool has_durable_blob(const Digest& digest) const;
  // Whether the fsynced metadata has a pin of any run.
  bool is_pinned(const Digest& digest) const;
  // Whether the metadata has the key once the queued batches are committed.
  bool has_metadata_key(const std::string& key) const;
  // How many fsynced copies of the blob faults have destroyed on this disk.
  int get_destroyed_copy_count(const Digest& digest) const;

  // Adds an unsynced blob, unless an intact one exists. Returns false if the disk is full.
  bool write_blob(const pb::Blob& blob);
  void mark_blob_synced(const Digest& digest);
  void remove_blob(const Digest& digest);

  void queue_metadata(std::vector<MetadataWrite> writes);
  // Makes the oldest queued batch durable.
  void commit_metadata();

  bool is_full() const { return is_full_; }
  void set_full(bool is_full) { is_full_ = is_full; }
  // Limits the size of each new blob. Metadata has reserved space.
  int64_t get_free_bytes() const;
  void set_free_bytes(int64_t free_bytes) { free_bytes_ = free_bytes; }
  // Limits the total size of the blobs.
  void set_capacity_bytes(int64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  void corrupt_blob(const Digest& digest);
  // Leaves what MetadataDatabase salvages: the rows whose keys are not `is_damaged`. The node is
  // not running.
  void corrupt_metadata(const std::function<bool(const std::string& key)>& is_damaged);
  // Erases the slice logs and the unpinned blobs, as if another machine had owned the node's slices
  // and vanished. The node is not running.
  void erase_unsaved_work();
  // The process dies: a prefix of the queued metadata is durable. The page cache survives.
  void interrupt_writes(Random& random);
  // Each unsynced blob is lost, torn or intact, and removals that were not fsynced may be undone.
  void lose_page_cache(Random& random);
  // Replaces the contents: an empty image is a new disk, and an earlier one a rollback.
  void restore_image(DiskImage image);

 private:
  DiskImage image_;
  std::deque<std::vector<MetadataWrite>> queued_batches_;
  std::map<Digest, StoredBlob> unsynced_removals_;
  std::unordered_map<Digest, int> destroyed_copy_counts_;
  uint64_t next_file_id_ = 1;
  bool is_full_ = false;
  int64_t free_bytes_ = int64_t{1} << 40;
  int64_t capacity_bytes_ = 0;  // 0 for no limit.
};

}  // namespace parareal::simulator
