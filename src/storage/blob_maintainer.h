// The thread that prepares, fsyncs, unlinks and scrubs the files of a BlobStore.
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
  // Called on the maintainer's thread.
  using SyncHandler = std::function<void(SyncRequest request)>;
  // Called on the maintainer's thread, for an unreadable blob that has been verified again.
  using ReadableHandler = std::function<void(BlobHandle blob)>;

  BlobMaintainer(
      BlobStore& store, MaintenanceOptions options, SyncHandler handle_synced,
      ReadableHandler handle_readable = [](const BlobHandle&) {});

  // Fsyncs the file and its directory entry, verifies it and calls `handle_synced`. A failed fsync
  // discards the blob, unless it was saved and gets another. A read error goes to the store.
  void request_sync(SyncRequest request);

  const SyncStatistics& get_statistics() const { return statistics_; }
  // Increases with each interval and each file, unless the thread is blocked.
  int64_t get_step_count() const { return step_count_ + store_.get_visited_file_count(); }

 private:
  void run(const std::stop_token& stop_token);
  void sync_blobs(const std::vector<SyncRequest>& requests);
  bool sync_file(const SyncRequest& request);
  void handle_sync_failure(const SyncRequest& request, const Error& cause);
  void scrub_blobs();
  void retry_unreadable_blobs();

  BlobStore& store_;
  const MaintenanceOptions options_;
  const SyncHandler handle_synced_;
  const ReadableHandler handle_readable_;
  SyncStatistics statistics_;
  std::atomic<int64_t> step_count_ = 0;

  // Until the next interval: those that could not be read for lack of memory or descriptors, and
  // saved blobs whose fsync failed.
  std::vector<SyncRequest> deferred_requests_;
  Digest last_scrubbed_digest_;
  Digest last_retried_digest_;
  int64_t scrub_budget_bytes_ = 0;

  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<SyncRequest> queued_requests_;  // Guarded by `mutex_`.
  std::jthread thread_;
};

}  // namespace parareal
