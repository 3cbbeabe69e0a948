// The blobs that peers and clients are sending. A large one outlives an interrupted transfer.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "storage/blob_file.h"

namespace parareal {

struct StoredBlob;

// The leading bytes of one blob, to which any number of senders add. Thread-safe.
class IncomingBlob {
 public:
  using Clock = std::chrono::steady_clock;
  using Committer = std::function<Result<std::shared_ptr<StoredBlob>>(BlobWriter& writer)>;

  IncomingBlob(std::unique_ptr<BlobWriter> writer, int64_t size_bytes, Committer commit);

  int64_t get_received_size_bytes() const { return received_size_bytes_; }
  // Writes the part of `bytes` that has not been received. `offset_bytes` is at most
  // get_received_size_bytes(). A failure ends the blob for all its senders. Blocks.
  Result<void> write_chunk(int64_t offset_bytes, std::span<const std::byte> bytes);
  // Commits the file, or returns the outcome of an earlier call. Fails with kDataLoss if the
  // content has another digest. Blocks.
  Result<std::shared_ptr<StoredBlob>> commit();

 private:
  friend class IncomingBlobs;

  void end_transfer(Result<std::shared_ptr<StoredBlob>> outcome);

  const int64_t size_bytes_;
  const Committer commit_;
  std::atomic<int64_t> received_size_bytes_ = 0;
  std::atomic<Clock::time_point> progress_time_ = Clock::now();
  std::atomic<bool> has_ended_ = false;

  std::mutex mutex_;  // Guards the members below. Held during I/O.
  std::unique_ptr<BlobWriter> writer_;
  std::optional<Result<std::shared_ptr<StoredBlob>>> outcome_;
};

// Thread-safe. Only `open_blob` and `remove_expired_blobs` block.
class IncomingBlobs {
 public:
  using WriterFactory =
      std::function<Result<std::unique_ptr<BlobWriter>>(const Digest&, int64_t size_bytes)>;

  // Long enough for a sender to restart.
  static constexpr std::chrono::seconds kRetentionTime{120};
  // A transfer makes progress while it adds this many bytes within each timeout.
  static constexpr int64_t kProgressSizeBytes = int64_t{4} << 20;
  static constexpr std::chrono::seconds kProgressTimeout{4};

  IncomingBlobs(WriterFactory create_writer, IncomingBlob::Committer commit)
      : create_writer_(std::move(create_writer)), commit_(std::move(commit)) {}

  // Returns the partial large blob with this digest and size, or a new one.
  Result<std::shared_ptr<IncomingBlob>> open_blob(const Digest& digest, int64_t size_bytes);
  // Both consider large blobs only.
  int64_t get_received_size_bytes(const Digest& digest) const;
  bool is_progressing(const Digest& digest) const;
  // Removes the partial files that have no sender, and no progress since `cutoff_time`.
  void remove_expired_blobs(IncomingBlob::Clock::time_point cutoff_time);

 private:
  const WriterFactory create_writer_;
  const IncomingBlob::Committer commit_;
  mutable std::mutex mutex_;  // Guards `blobs_`. Never held during I/O.
  std::map<Digest, std::shared_ptr<IncomingBlob>> blobs_;
};

}  // namespace parareal
