#include "storage/blob_maintainer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

namespace parareal {
namespace {

using Clock = std::chrono::steady_clock;

// Each file costs the scrub at least this much of its budget, for the seek.
constexpr int64_t kMinScrubCostBytes = int64_t{256} << 10;

}  // namespace

BlobMaintainer::BlobMaintainer(BlobStore& store, MaintenanceOptions options,
                               SyncHandler handle_synced, ReadableHandler handle_readable)
    : store_(store),
      options_(options),
      handle_synced_(std::move(handle_synced)),
      handle_readable_(std::move(handle_readable)),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void BlobMaintainer::request_sync(SyncRequest request) {
  const std::lock_guard lock(mutex_);
  queued_requests_.push_back(std::move(request));
  condition_.notify_one();
}

void BlobMaintainer::run(const std::stop_token& stop_token) {
  auto deadline = Clock::now() + options_.interval;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    condition_.wait_until(lock, stop_token, deadline, [this] { return !queued_requests_.empty(); });
    const std::vector<SyncRequest> requests = std::exchange(queued_requests_, {});
    lock.unlock();
    ++step_count_;
    sync_blobs(requests);
    if (Clock::now() >= deadline) {
      sync_blobs(std::exchange(deferred_requests_, {}));
      store_.collect_garbage();
      store_.get_spare_files().maintain();
      scrub_blobs();
      store_.check_files_after_loss();
      retry_unreadable_blobs();
      deadline = Clock::now() + options_.interval;
    }
  }
}

bool BlobMaintainer::sync_file(const SyncRequest& request) {
  ++step_count_;
  const std::filesystem::path path = store_.get_file(request.blob).path;
  const auto file = open_file(path, O_RDONLY);
  if (!file && file.error().code == ErrorCode::kResourceExhausted) {
    deferred_requests_.push_back(request);
    return false;
  }
  if (!file) {
    store_.handle_read_error(request.blob, file.error());
    return false;
  }
  if (fsync(file->get()) == 0) return true;
  const Error error = make_errno_error("fsync", path);
  // The next verification then reads what is on the disk.
  posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  handle_sync_failure(request, error);
  return false;
}

void BlobMaintainer::handle_sync_failure(const SyncRequest& request, const Error& cause) {
  store_.record_write_failure(request.blob->size_bytes);
  if (request.was_saved) {
    deferred_requests_.push_back(request);
  } else {
    // Linux marks the pages clean after a failed write-back, so a second fsync would succeed.
    store_.discard(request.blob, cause);
  }
}

void BlobMaintainer::sync_blobs(const std::vector<SyncRequest>& requests) {
  if (requests.empty()) return;
  const auto start_time = Clock::now();
  std::vector<SyncRequest> synced_requests;
  std::ranges::copy_if(requests, std::back_inserter(synced_requests),
                       [this](const SyncRequest& request) { return sync_file(request); });
  const auto directory_outcome = store_.sync_directory();
  statistics_.record_batch(start_time);

  // Verification comes last: the kernel forgets a write-back error when it evicts the inode, and
  // the read then returns what is on the disk.
  for (const SyncRequest& request : synced_requests) {
    ++step_count_;
    if (!directory_outcome) {
      handle_sync_failure(request, directory_outcome.error());
    } else if (const auto outcome = store_.verify(request.blob)) {
      handle_synced_(request);
    } else if (outcome.error().code == ErrorCode::kResourceExhausted) {
      deferred_requests_.push_back(request);
    }
  }
}

void BlobMaintainer::retry_unreadable_blobs() {
  // Syncs wait meanwhile.
  const auto deadline = Clock::now() + options_.interval / 4;
  std::set<Digest> retried_digests;
  do {
    BlobHandle blob = store_.find_next_unreadable(last_retried_digest_);
    if (!blob || !retried_digests.insert(blob->digest).second) return;
    last_retried_digest_ = blob->digest;
    if (store_.verify(blob)) handle_readable_(std::move(blob));
  } while (Clock::now() < deadline);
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
