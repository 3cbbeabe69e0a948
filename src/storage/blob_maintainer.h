// The threads that prepare, fsync, unlink and scrub the files of a BlobStore. Large blobs are
// fsynced and scrubbed on their own thread, so that no smaller one waits for them.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "storage/blob_store.h"
#include "storage/sync_statistics.h"

namespace parareal {

struct MaintenanceOptions {
  // Garbage is collected, spare files are prepared, and the scrub advances, once per interval.
  std::chrono::milliseconds interval{1000};
  int64_t scrub_bytes_per_interval = int64_t{2} << 20;
  // The pause between two passes of the scrub.
  int scrub_pause_interval_count = 60;
};

struct SyncRequest {
  BlobHandle blob;
  uint64_t id = 0;  // For the caller.
  // The file was fsynced earlier, and may be the last copy of a job's input.
  bool was_saved = false;
};

class BlobMaintainer {
 public:
  // Called on one of the maintainer's threads.
  using SyncHandler = std::function<void(SyncRequest request)>;
  // Called on one of the maintainer's threads, for an unreadable blob that has been verified again.
  using ReadableHandler = std::function<void(BlobHandle blob)>;

  BlobMaintainer(
      BlobStore& store, MaintenanceOptions options, SyncHandler handle_synced,
      ReadableHandler handle_readable = [](const BlobHandle&) {});

  // Fsyncs the file and its directory entry, verifies it and calls `handle_synced`. A failed fsync
  // discards the blob, unless it was saved and gets another. A read error goes to the store.
  void request_sync(SyncRequest request);

  const SyncStatistics& get_statistics() const { return statistics_; }
  // Both increase with each interval, file and part of a large file, unless their thread is
  // blocked.
  int64_t get_step_count() const {
    return main_queue_.step_count + store_.get_visited_file_count();
  }
  int64_t get_large_blob_step_count() const { return large_blob_queue_.step_count; }

 private:
  // The work of one thread.
  struct Queue {
    const bool has_large_blobs;
    std::atomic<int64_t> step_count = 0;
    // Until the next interval: those that could not be read for lack of memory or descriptors, and
    // saved blobs whose fsync failed.
    std::vector<SyncRequest> deferred_requests{};
    Digest last_scrubbed_digest{};
    Digest last_retried_digest{};
    int64_t scrub_budget_bytes = 0;

    std::mutex mutex{};
    std::condition_variable_any condition{};
    std::vector<SyncRequest> requests{};  // Guarded by `mutex`.
  };

  void run(Queue& queue, const std::stop_token& stop_token);
  void sync_blobs(Queue& queue, const std::vector<SyncRequest>& requests);
  bool sync_file(Queue& queue, const SyncRequest& request);
  void handle_sync_failure(Queue& queue, const SyncRequest& request, const Error& cause);
  Result<void> verify_blob(Queue& queue, const BlobHandle& blob);
  void scrub_blobs(Queue& queue);
  void retry_unreadable_blobs(Queue& queue);

  BlobStore& store_;
  const MaintenanceOptions options_;
  const SyncHandler handle_synced_;
  const ReadableHandler handle_readable_;
  SyncStatistics statistics_;
  Queue main_queue_{.has_large_blobs = false};
  Queue large_blob_queue_{.has_large_blobs = true};
  std::jthread main_thread_;
  std::jthread large_blob_thread_;
};

}  // namespace parareal
