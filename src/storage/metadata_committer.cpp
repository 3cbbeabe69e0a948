#include "storage/metadata_committer.h"

namespace parareal {
namespace {

constexpr std::chrono::milliseconds kRetryInterval{250};

template <typename Value>
bool is_io_error(const Result<Value>& outcome) {
  return !outcome && outcome.error().code != ErrorCode::kResourceExhausted;
}

}  // namespace

MetadataCommitter::MetadataCommitter(std::unique_ptr<MetadataDatabase> database,
                                     SpaceReserve reserve, Handlers handlers)
    : database_(std::move(database)),
      reserve_(std::move(reserve)),
      handlers_(std::move(handlers)),
      thread_([this](const std::stop_token& stop_token) { run(stop_token); }) {}

void MetadataCommitter::submit_batch(uint64_t batch_id, std::vector<MetadataWrite> writes) {
  const std::lock_guard lock(mutex_);
  queued_group_.batch_ids.push_back(batch_id);
  for (MetadataWrite& write : writes) {
    queued_group_.changes.insert_or_assign(std::move(write.key), std::move(write.value));
  }
  condition_.notify_one();
}

void MetadataCommitter::submit_file_write(std::function<void()> write_file) {
  const std::lock_guard lock(mutex_);
  queued_file_write_ = std::move(write_file);
  condition_.notify_one();
}

void MetadataCommitter::submit_read(std::vector<std::string> key_prefixes, ReadHandler handler) {
  const std::lock_guard lock(mutex_);
  queued_reads_.emplace_back([this, key_prefixes = std::move(key_prefixes),
                              handler = std::move(handler)] { handler(read_rows(key_prefixes)); });
  condition_.notify_one();
}

void MetadataCommitter::run(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto has_work = [this] {
    return !queued_group_.batch_ids.empty() || queued_file_write_ || !queued_reads_.empty();
  };
  const auto wait_for_work = [&] {
    if (!has_read_io_error_) return condition_.wait(lock, stop_token, has_work);
    return condition_.wait_for(lock, stop_token, kRetryInterval, has_work) ||
           !stop_token.stop_requested();
  };
  while (wait_for_work()) {
    Group group = std::exchange(queued_group_, {});
    const std::function<void()> write_file = std::exchange(queued_file_write_, nullptr);
    const auto reads = std::exchange(queued_reads_, {});
    lock.unlock();
    if (has_read_io_error_)
      has_read_io_error_ = is_io_error(database_->read_rows(unreadable_key_prefixes_));
    for (const std::function<void()>& execute_read : reads) execute_read();
    if (write_file) write_file();
    if (group.batch_ids.empty() || stop_token.stop_requested()) {
      lock.lock();
    } else if (const auto outcome = commit_changes(group.changes); outcome) {
      handlers_.handle_written(std::move(group.batch_ids));
      lock.lock();
    } else {
      handlers_.handle_failure(outcome.error());
      lock.lock();
      // The retry writes every page again, so it does not depend on the failed fsync. For a key in
      // both groups, `merge` keeps the newer value.
      queued_group_.changes.merge(group.changes);
      queued_group_.batch_ids.insert(queued_group_.batch_ids.begin(), group.batch_ids.begin(),
                                     group.batch_ids.end());
      condition_.wait_for(lock, stop_token, kRetryInterval, [] { return false; });
    }
  }
}

Result<MetadataValues> MetadataCommitter::read_rows(const std::vector<std::string>& key_prefixes) {
  Result<MetadataValues> rows = database_->read_rows(key_prefixes);
  if (is_io_error(rows) && !has_read_io_error_.exchange(true))
    unreadable_key_prefixes_ = key_prefixes;
  return rows;
}

Result<void> MetadataCommitter::commit_changes(const MetadataChanges& changes) {
  const auto start_time = std::chrono::steady_clock::now();
  auto outcome = database_->commit(changes);
  while (!outcome && outcome.error().code == ErrorCode::kResourceExhausted &&
         reserve_.release_space()) {
    outcome = database_->commit(changes);
  }
  statistics_.record_batch(start_time);
  is_failing_ = !outcome;
  has_commit_io_error_ = is_io_error(outcome);
  if (outcome) reserve_.replenish_space();
  return outcome;
}

}  // namespace parareal
