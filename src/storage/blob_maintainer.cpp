#include "storage/blob_maintainer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace parareal {
namespace {

using Clock = std::chrono::steady_clock;

// Each file costs the scrub at least this much of its budget, for the seek.
constexpr int64_t kMinScrubCostBytes = int64_t{256} << 10;

}  // namespace

BlobMaintainer::BlobMaintainer(BlobStore& store, MaintenanceOptions options,
                               SyncHandler handle_synced)
    : store_(store),
      options_(options),
      handle_synced_(std::move(handle_synced)),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void BlobMaintainer::request_sync(BlobHandle blob) {
  const std::lock_guard lock(mutex_);
  queued_blobs_.push_back(std::move(blob));
  condition_.notify_one();
}

void BlobMaintainer::run(const std::stop_token& stop_token) {
  auto deadline = Clock::now() + options_.interval;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    condition_.wait_until(lock, stop_token, deadline, [this] { return !queued_blobs_.empty(); });
    const std::vector<BlobHandle> blobs = std::exchange(queued_blobs_, {});
    lock.unlock();
    sync_blobs(blobs);
    if (Clock::now() >= deadline) {
      sync_blobs(std::exchange(deferred_blobs_, {}));
      store_.collect_garbage();
      store_.get_spare_files().maintain();
      scrub_blobs();
      deadline = Clock::now() + options_.interval;
    }
  }
}

bool BlobMaintainer::sync_file(const BlobHandle& blob) {
  const std::filesystem::path path = store_.get_file(blob).path;
  const auto file = open_file(path, O_RDONLY);
  if (!file && file.error().code == ErrorCode::kResourceExhausted) {
    deferred_blobs_.push_back(blob);
    return false;
  }
  if (file && fsync(file->get()) == 0) return true;
  // Linux marks the pages clean after a failed write-back, so a second fsync would succeed.
  store_.discard(blob, file ? make_errno_error("fsync", path) : file.error());
  return false;
}

void BlobMaintainer::sync_blobs(const std::vector<BlobHandle>& blobs) {
  if (blobs.empty()) return;
  const auto start_time = Clock::now();
  std::vector<BlobHandle> synced_blobs;
  std::ranges::copy_if(blobs, std::back_inserter(synced_blobs),
                       [this](const BlobHandle& blob) { return sync_file(blob); });
  const auto directory_outcome = store_.sync_directory();
  statistics_.record_batch(start_time);

  // Verification comes last: the kernel forgets a write-back error when it evicts the inode, and
  // the read then returns what is on the disk.
  for (const BlobHandle& blob : synced_blobs) {
    if (!directory_outcome) {
      store_.discard(blob, directory_outcome.error());
    } else if (const auto outcome = store_.verify(blob)) {
      handle_synced_(blob);
    } else if (outcome.error().code == ErrorCode::kResourceExhausted) {
      deferred_blobs_.push_back(blob);
    }
  }
}

void BlobMaintainer::scrub_blobs() {
  scrub_budget_bytes_ += options_.scrub_bytes_per_interval;
  while (scrub_budget_bytes_ > 0) {
    const BlobHandle blob = store_.find_next(last_scrubbed_digest_);
    if (!blob) {
      last_scrubbed_digest_.clear();
      scrub_budget_bytes_ =
          -options_.scrub_pause_interval_count * options_.scrub_bytes_per_interval;
      return;
    }
    last_scrubbed_digest_ = blob->digest;
    scrub_budget_bytes_ -= std::max(blob->size_bytes, kMinScrubCostBytes);
    std::ignore = store_.verify(blob);  // The store reports a loss itself.
  }
}

}  // namespace parareal
