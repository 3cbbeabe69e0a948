// The thread that commits metadata. Batches that arrive during one fsync share the next.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "protocol/core/environment.h"
#include "storage/metadata_database.h"
#include "storage/space_reserve.h"
#include "storage/sync_statistics.h"

namespace parareal {

class MetadataCommitter {
 public:
  // Called on the committer's thread.
  struct Handlers {
    // The batches are fsynced. They are listed in the order of submission.
    std::function<void(std::vector<uint64_t> batch_ids)> handle_written;
    // A commit failed and will be retried.
    std::function<void(const Error& error)> handle_failure;
  };

  // The destructor drops the batches that are not committed yet, as a crash would.
  MetadataCommitter(std::unique_ptr<MetadataDatabase> database, SpaceReserve reserve,
                    Handlers handlers);

  void submit_batch(uint64_t batch_id, std::vector<MetadataWrite> writes);
  // Calls `write_file` on the committer's thread, before it commits any later batch or ends.
  // Replaces an earlier `write_file` that has not started.
  void submit_file_write(std::function<void()> write_file);

  using ReadHandler = std::function<void(Result<MetadataValues>)>;
  // Calls `handler` on the committer's thread. The rows include all acknowledged batches.
  void submit_read(std::vector<std::string> key_prefixes, ReadHandler handler);
  // Whether the latest commit failed.
  bool is_failing() const { return is_failing_; }
  // Whether the latest commit or a read failed for another cause than a lack of space. Both are
  // repeated until they succeed.
  bool has_io_error() const { return has_commit_io_error_ || has_read_io_error_; }
  const SyncStatistics& get_statistics() const { return statistics_; }

 private:
  struct Group {
    std::vector<uint64_t> batch_ids;
    MetadataChanges changes;
  };

  void run(const std::stop_token& stop_token);
  Result<MetadataValues> read_rows(const std::vector<std::string>& key_prefixes);
  Result<void> commit_changes(const MetadataChanges& changes);

  const std::unique_ptr<MetadataDatabase> database_;
  SpaceReserve reserve_;
  const Handlers handlers_;
  SyncStatistics statistics_;
  std::atomic<bool> is_failing_ = false;
  std::atomic<bool> has_commit_io_error_ = false;
  std::atomic<bool> has_read_io_error_ = false;
  std::vector<std::string> unreadable_key_prefixes_;  // Only `thread_` uses it.

  std::mutex mutex_;
  std::condition_variable_any condition_;
  Group queued_group_;                               // Guarded by `mutex_`.
  std::function<void()> queued_file_write_;          // Guarded by `mutex_`.
  std::vector<std::function<void()>> queued_reads_;  // Guarded by `mutex_`.
  std::jthread thread_;
};

}  // namespace parareal
