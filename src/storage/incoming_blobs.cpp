#include "storage/incoming_blobs.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/large_blob.h"

namespace parareal {

IncomingBlob::IncomingBlob(std::unique_ptr<BlobWriter> writer, int64_t size_bytes, Committer commit)
    : size_bytes_(size_bytes), commit_(std::move(commit)), writer_(std::move(writer)) {}

Result<void> IncomingBlob::write_chunk(int64_t offset_bytes, std::span<const std::byte> bytes) {
  const std::lock_guard lock(mutex_);
  if (outcome_) {
    RETURN_IF_ERROR(*outcome_);
    return {};
  }
  const int64_t old_size_bytes = received_size_bytes_;
  CHECK(offset_bytes <= old_size_bytes, "offset_bytes={} exceeds received_size_bytes={}",
        offset_bytes, old_size_bytes);
  bytes = bytes.subspan(std::min(old_size_bytes - offset_bytes, std::ssize(bytes)));
  if (const Result<void> appended = writer_->append(bytes); !appended) {
    end_transfer(appended.error());
    return appended.error();
  }
  received_size_bytes_ += std::ssize(bytes);
  constexpr int64_t kStepBytes = IncomingBlobs::kProgressSizeBytes;
  if (received_size_bytes_ / kStepBytes != old_size_bytes / kStepBytes)
    progress_time_ = Clock::now();
  return {};
}

Result<std::shared_ptr<StoredBlob>> IncomingBlob::commit() {
  const std::lock_guard lock(mutex_);
  if (!outcome_) end_transfer(commit_(*writer_));
  return *outcome_;
}

void IncomingBlob::end_transfer(Result<std::shared_ptr<StoredBlob>> outcome) {
  outcome_ = std::move(outcome);
  has_ended_ = true;
  writer_ = nullptr;
}

Result<std::shared_ptr<IncomingBlob>> IncomingBlobs::open_blob(const Digest& digest,
                                                               int64_t size_bytes) {
  std::unique_lock lock(mutex_);
  if (const auto entry = blobs_.find(digest); entry != blobs_.end() && !entry->second->has_ended_ &&
                                              entry->second->size_bytes_ == size_bytes) {
    return entry->second;
  }
  lock.unlock();
  Result<std::unique_ptr<BlobWriter>> writer = create_writer_(digest, size_bytes);
  RETURN_IF_ERROR(writer);
  const auto blob = std::make_shared<IncomingBlob>(*std::move(writer), size_bytes, commit_);
  if (!is_large_blob(size_bytes)) return blob;
  lock.lock();
  const std::shared_ptr<IncomingBlob> replaced_blob = std::exchange(blobs_[digest], blob);
  lock.unlock();
  return blob;
}

int64_t IncomingBlobs::get_received_size_bytes(const Digest& digest) const {
  const std::lock_guard lock(mutex_);
  const auto entry = blobs_.find(digest);
  return entry == blobs_.end() || entry->second->has_ended_
             ? 0
             : entry->second->get_received_size_bytes();
}

bool IncomingBlobs::is_progressing(const Digest& digest) const {
  const std::lock_guard lock(mutex_);
  const auto entry = blobs_.find(digest);
  return entry != blobs_.end() && entry->second.use_count() > 1 && !entry->second->has_ended_ &&
         IncomingBlob::Clock::now() - entry->second->progress_time_.load() < kProgressTimeout;
}

void IncomingBlobs::remove_expired_blobs(IncomingBlob::Clock::time_point cutoff_time) {
  std::vector<std::shared_ptr<IncomingBlob>> expired_blobs;  // Unlinked after the unlock.
  const std::lock_guard lock(mutex_);
  std::erase_if(blobs_, [&](const auto& entry) {
    const std::shared_ptr<IncomingBlob>& blob = entry.second;
    const bool is_expired =
        blob->has_ended_ || (blob.use_count() == 1 && blob->progress_time_.load() <= cutoff_time);
    if (is_expired) expired_blobs.push_back(blob);
    return is_expired;
  });
}

}  // namespace parareal
