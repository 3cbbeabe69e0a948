// The directory of blob files and its index in memory.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "common/compact_digest.h"
#include "storage/blob_file.h"
#include "storage/incoming_blobs.h"
#include "storage/spare_files.h"
#include "storage/write_probe.h"

namespace parareal {

struct StoredBlob {
  const Digest digest;
  const int64_t size_bytes;
  std::atomic<Checksum> checksum;
};

// Pins one file: it is neither unlinked nor replaced while a handle exists, unless it is corrupt
// or unreadable.
using BlobHandle = std::shared_ptr<StoredBlob>;

// Thread-safe. Functions marked "Blocks" do disk I/O; the others never wait for it.
//
// A background thread commits a file, and the event loop then publishes it. Only `publish` and
// `remove` change what the protocol sees, so both take effect in the event loop's order, however
// late the renames and unlinks run.
class BlobStore {
 public:
  // Called from any thread, possibly with the index locked, when a published blob is lost or
  // becomes unreadable.
  using LossHandler = std::function<void(const Digest& digest, const Error& cause)>;

  // Publishes the blobs found in `directory` and removes temporary files. New blobs are refused if
  // they would leave less than `min_free_bytes` on the file system. Blocks.
  static Result<std::unique_ptr<BlobStore>> open(const std::filesystem::path& directory,
                                                 int64_t min_free_bytes, LossHandler handle_loss);

  // Returns the published blob `digest`, or null.
  BlobHandle find(const Digest& digest) const;
  // As `find`, for a blob that the caller believes to be published: its absence is a loss.
  Result<BlobHandle> find_expected(const Digest& digest) const;
  // Returns the first published blob whose digest is greater than `digest`, or null.
  BlobHandle find_next(const Digest& digest) const;
  // An unreadable blob is not published, and its file is kept until `remove`.
  bool is_unreadable(const Digest& digest) const;
  // Returns the unreadable blob that follows `digest` in cyclic order, or null if there is none.
  BlobHandle find_next_unreadable(const Digest& digest) const;
  // Whether the blob has a writer or a committed file, published or not.
  bool has_file(const Digest& digest) const;
  std::vector<Digest> list_digests() const;
  BlobFile get_file(const BlobHandle& blob) const;

  // Fails with kResourceExhausted if `size_bytes` exceeds get_free_bytes().
  Result<void> check_free_space(int64_t size_bytes) const;
  // The next measurement of the free space checks whether a blob of `size_bytes` can be written.
  void record_write_failure(int64_t size_bytes);
  // Returns an unused path on the store's file system. `open` removes all paths that begin with it.
  std::filesystem::path make_temporary_path();
  SpareFiles& get_spare_files() { return spare_files_; }
  IncomingBlobs& get_incoming_blobs() { return incoming_blobs_; }
  // Starts a temporary file for `commit`. For 32 KiB to 32 MiB, it first unlinks removed ones
  // of its size, so that a cache's files stay within its limit between collections. Blocks.
  Result<std::unique_ptr<BlobWriter>> create_writer(const Digest& digest, int64_t size_bytes);
  // Consumes a verified temporary file. An intact copy in the store is kept instead, since it may
  // have been fsynced. An unreadable one is replaced. Blocks.
  Result<BlobHandle> commit(const BlobFile& temporary_file);
  // Finishes `writer` and commits its file. Blocks.
  Result<BlobHandle> commit(BlobWriter& writer);
  // Publishes none and returns false if one of `blobs` was discarded after it was committed.
  [[nodiscard]] bool publish(const std::vector<BlobHandle>& blobs);
  // Unpublishes the blob. `collect_garbage` unlinks its file.
  void remove(const Digest& digest);

  // Reads the blob in chunks of kBlobChunkSizeBytes, and passes an error to `handle_read_error`.
  // Blocks.
  Result<void> verify(
      const BlobHandle& blob,
      const std::function<void(std::span<const std::byte>)>& observe_chunk = nullptr);
  // Increases with each chunk of a large blob that `verify` reads.
  int64_t get_verified_chunk_count() const { return verified_chunk_count_; }
  // Discards the blob if `error` proves it missing or corrupt. An I/O or permission error only
  // makes it unreadable. Blocks.
  void handle_read_error(const BlobHandle& blob, const Error& error);
  // If a blob or the directory was lost since the last call, opens every published
  // file, and passes each error to `handle_read_error`. Blocks.
  void check_files_after_loss();
  // Unlinks the file even if it is pinned, and reports the loss. Blocks.
  void discard(const BlobHandle& blob, const Error& cause);
  // Unlinks the files that are neither published nor pinned, and measures the free space. Blocks.
  void collect_garbage();
  // Increases with each file of collect_garbage and check_files_after_loss.
  int64_t get_visited_file_count() const { return visited_file_count_; }
  // Makes earlier commits' directory entries durable. Blocks.
  Result<void> sync_directory();

  // What new blobs may still occupy.
  int64_t get_free_bytes() const { return std::max<int64_t>(0, free_bytes_); }
  int64_t get_stored_bytes() const { return stored_bytes_; }

 private:
  struct Entry {
    BlobHandle blob;
    bool is_published = false;
  };
  // A published blob without a handle. It takes a third of the memory of an Entry.
  struct IdleBlob {
    int64_t size_bytes;
    Checksum checksum;
  };

  BlobStore(std::filesystem::path directory, FileDescriptor directory_file, int64_t min_free_bytes,
            LossHandler handle_loss);

  std::filesystem::path get_path(const Digest& digest) const;
  Result<void> scan_directory();
  // Returns whether the directory exists, and is the one that sync_directory fsyncs.
  bool restore_deleted_directory();
  void measure_free_space();
  // Renames the file to its digest, or unlinks it on failure.
  Result<void> install_file(const BlobFile& temporary_file, bool must_sync);
  // Also returns a blob that is not published.
  BlobHandle find_committed(const Digest& digest) const;
  // These two need the index locked. The first moves an idle blob to `entries_`, and returns null
  // for an unknown one. The second does the opposite, whenever `entries_` has doubled.
  Entry* load_entry(const Digest& digest) const;
  void compact_entries() const;
  BlobHandle insert_unpublished_entry(const BlobFile& file);
  // Unlinks the file of `digest` if `should_erase`, called with the index locked, returns true.
  // Returns the file's size, or else 0.
  int64_t erase_entry_if(const Digest& digest,
                         const std::function<bool(const Entry&)>& should_erase);
  // As erase_entry_if, for a file that is neither published nor pinned.
  int64_t erase_if_garbage(const Digest& digest);
  void collect_garbage_for_blob(const Digest& digest, int64_t size_bytes);

  const std::filesystem::path directory_;
  const FileDescriptor directory_file_;
  const int64_t min_free_bytes_;
  const LossHandler handle_loss_;
  std::atomic<int64_t> free_bytes_ = 0;
  std::atomic<int64_t> stored_bytes_ = 0;
  std::atomic<uint64_t> temporary_file_count_ = 0;
  std::atomic<bool> may_have_missing_files_ = false;
  std::atomic<int64_t> visited_file_count_ = 0;
  std::atomic<int64_t> verified_chunk_count_ = 0;
  WriteProbe write_probe_;
  SpareFiles spare_files_{[this] { return make_temporary_path(); }};

  // Makes a rename or unlink atomic with its index update. Locked before `index_mutex_`.
  std::mutex file_mutex_;
  mutable std::mutex index_mutex_;  // Guards the members below. Never held during I/O.
  // Each file is in one of these two.
  mutable std::map<Digest, Entry> entries_;
  mutable std::map<CompactDigest, IdleBlob, CompactDigest::Less> idle_blobs_;
  mutable size_t compacted_entry_count_ = 0;  // After the last compaction.
  // A blob that is not published is in one of these.
  std::set<Digest> unpublished_digests_;
  std::set<Digest> unreadable_digests_;
  // Each pointer expires with its BlobWriter.
  std::vector<std::weak_ptr<const Digest>> writer_digests_;
  // Has its own mutex. Its writers use the members above.
  IncomingBlobs incoming_blobs_{std::bind_front(&BlobStore::create_writer, this),
                                [this](BlobWriter& writer) { return commit(writer); }};
};

}  // namespace parareal
