#include "storage/blob_maintainer.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "common/large_blob.h"

namespace parareal {
namespace {

using Clock = std::chrono::steady_clock;

// Each file costs the scrub at least this much of its budget, for the seek.
constexpr int64_t kMinScrubCostBytes = int64_t{256} << 10;

constexpr int64_t kWriteBackSizeBytes = int64_t{32} << 20;

// Writes a large file back in parts, since one fsync of it could take so long that the disk would
// count as hung. A wait consumes a write-back error, which therefore must not be ignored.
bool write_back_file(const FileDescriptor& file, int64_t size_bytes,
                     std::atomic<int64_t>& step_count) {
  constexpr unsigned kFlags =
      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
  for (int64_t offset_bytes = 0; offset_bytes < size_bytes; offset_bytes += kWriteBackSizeBytes) {
    if (sync_file_range(file.get(), offset_bytes, kWriteBackSizeBytes, kFlags) != 0) {
      return errno == ENOSYS || errno == EOPNOTSUPP;
    }
    ++step_count;
  }
  return true;
}

}  // namespace

BlobMaintainer::BlobMaintainer(BlobStore& store, MaintenanceOptions options,
                               SyncHandler handle_synced, ReadableHandler handle_readable)
    : store_(store),
      options_(options),
      handle_synced_(std::move(handle_synced)),
      handle_readable_(std::move(handle_readable)),
      main_thread_([this](const std::stop_token& stop_token) { run(main_queue_, stop_token); }),
      large_blob_thread_(
          [this](const std::stop_token& stop_token) { run(large_blob_queue_, stop_token); }) {}

void BlobMaintainer::request_sync(SyncRequest request) {
  Queue& queue = is_large_blob(request.blob->size_bytes) ? large_blob_queue_ : main_queue_;
  const std::lock_guard lock(queue.mutex);
  queue.requests.push_back(std::move(request));
  queue.condition.notify_one();
}

void BlobMaintainer::run(Queue& queue, const std::stop_token& stop_token) {
  auto deadline = Clock::now() + options_.interval;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(queue.mutex);
    queue.condition.wait_until(lock, stop_token, deadline, [&] { return !queue.requests.empty(); });
    const std::vector<SyncRequest> requests = std::exchange(queue.requests, {});
    lock.unlock();
    ++queue.step_count;
    sync_blobs(queue, requests);
    if (Clock::now() >= deadline) {
      sync_blobs(queue, std::exchange(queue.deferred_requests, {}));
      if (!queue.has_large_blobs) {
        store_.collect_garbage();
        store_.get_spare_files().maintain();
      }
      scrub_blobs(queue);
      if (!queue.has_large_blobs) store_.check_files_after_loss();
      retry_unreadable_blobs(queue);
      deadline = Clock::now() + options_.interval;
    }
  }
}

bool BlobMaintainer::sync_file(Queue& queue, const SyncRequest& request) {
  ++queue.step_count;
  const std::filesystem::path path = store_.get_file(request.blob).path;
  const auto file = open_file(path, O_RDONLY);
  if (!file && file.error().code == ErrorCode::kResourceExhausted) {
    queue.deferred_requests.push_back(request);
    return false;
  }
  if (!file) {
    store_.handle_read_error(request.blob, file.error());
    return false;
  }
  const bool is_written =
      !queue.has_large_blobs || write_back_file(*file, request.blob->size_bytes, queue.step_count);
  if (is_written && fsync(file->get()) == 0) return true;
  const Error error = make_errno_error("fsync", path);
  // The next verification then reads what is on the disk.
  posix_fadvise(file->get(), 0, 0, POSIX_FADV_DONTNEED);
  handle_sync_failure(queue, request, error);
  return false;
}

void BlobMaintainer::handle_sync_failure(Queue& queue, const SyncRequest& request,
                                         const Error& cause) {
  store_.record_write_failure(request.blob->size_bytes);
  if (request.was_saved) {
    queue.deferred_requests.push_back(request);
  } else {
    // Linux marks the pages clean after a failed write-back, so a second fsync would succeed.
    store_.discard(request.blob, cause);
  }
}

void BlobMaintainer::sync_blobs(Queue& queue, const std::vector<SyncRequest>& requests) {
  if (requests.empty()) return;
  const auto start_time = Clock::now();
  std::vector<SyncRequest> synced_requests;
  std::ranges::copy_if(requests, std::back_inserter(synced_requests),
                       [&](const SyncRequest& request) { return sync_file(queue, request); });
  const auto directory_outcome = store_.sync_directory();
  statistics_.record_batch(start_time);

  // Verification comes last: the kernel forgets a write-back error when it evicts the inode, and
  // the read then returns what is on the disk.
  for (const SyncRequest& request : synced_requests) {
    ++queue.step_count;
    if (!directory_outcome) {
      handle_sync_failure(queue, request, directory_outcome.error());
    } else if (const auto outcome = verify_blob(queue, request.blob)) {
      handle_synced_(request);
    } else if (outcome.error().code == ErrorCode::kResourceExhausted) {
      queue.deferred_requests.push_back(request);
    }
  }
}

Result<void> BlobMaintainer::verify_blob(Queue& queue, const BlobHandle& blob) {
  return store_.verify(blob, [&](std::span<const std::byte>) { ++queue.step_count; });
}

void BlobMaintainer::retry_unreadable_blobs(Queue& queue) {
  // Syncs wait meanwhile.
  const auto deadline = Clock::now() + options_.interval / 4;
  std::set<Digest> retried_digests;
  do {
    BlobHandle blob = store_.find_next_unreadable(queue.last_retried_digest);
    if (!blob || !retried_digests.insert(blob->digest).second) return;
    queue.last_retried_digest = blob->digest;
    if (is_large_blob(blob->size_bytes) != queue.has_large_blobs) continue;
    if (verify_blob(queue, blob)) handle_readable_(std::move(blob));
  } while (Clock::now() < deadline);
}

void BlobMaintainer::scrub_blobs(Queue& queue) {
  queue.scrub_budget_bytes += options_.scrub_bytes_per_interval;
  while (queue.scrub_budget_bytes > 0) {
    const BlobHandle blob = store_.find_next(queue.last_scrubbed_digest);
    if (!blob) {
      queue.last_scrubbed_digest.clear();
      queue.scrub_budget_bytes =
          -options_.scrub_pause_interval_count * options_.scrub_bytes_per_interval;
      return;
    }
    queue.last_scrubbed_digest = blob->digest;
    if (is_large_blob(blob->size_bytes) != queue.has_large_blobs) continue;
    queue.scrub_budget_bytes -= std::max(blob->size_bytes, kMinScrubCostBytes);
    std::ignore = verify_blob(queue, blob);  // The store reports a loss itself.
  }
}

}  // namespace parareal
