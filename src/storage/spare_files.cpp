#include "storage/spare_files.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "common/limits.h"
#include "storage/blob_file.h"

namespace parareal {

SpareFiles::SpareFiles(std::function<std::filesystem::path()> make_path)
    : make_path_(std::move(make_path)) {}

void SpareFiles::expect_size(int64_t size_bytes) {
  if (size_bytes < kMinSizeBytes || size_bytes > kMaxBlobSizeBytes) return;
  const std::lock_guard lock(mutex_);
  size_bytes_ = std::max(size_bytes_, size_bytes);
  idle_count_ = 0;
}

std::filesystem::path SpareFiles::take_path(int64_t size_bytes) {
  if (size_bytes < kMinSizeBytes || size_bytes > kMaxBlobSizeBytes) return make_path_();
  const std::lock_guard lock(mutex_);
  was_busy_ = true;
  idle_count_ = 0;
  if (paths_.empty()) return make_path_();
  std::filesystem::path path = std::move(paths_.back());
  paths_.pop_back();
  return path;
}

void SpareFiles::maintain() {
  for (const std::filesystem::path& path : take_expired_paths()) unlink(path.c_str());
  refill_files();
  const std::lock_guard lock(mutex_);
  was_busy_ = pause_token_.use_count() > 1;
}

std::vector<std::filesystem::path> SpareFiles::take_expired_paths() {
  const std::lock_guard lock(mutex_);
  if (++idle_count_ <= kMaxIdleCount) return {};
  idle_count_ = 0;
  size_bytes_ = 0;
  return std::exchange(paths_, {});
}

int64_t SpareFiles::get_refill_size() {
  const std::lock_guard lock(mutex_);
  const bool is_busy = was_busy_ || pause_token_.use_count() > 1;
  return is_busy || paths_.size() >= kFileCount ? 0 : size_bytes_;
}

void SpareFiles::refill_files() {
  while (const int64_t size_bytes = get_refill_size()) {
    std::filesystem::path path = make_path_();
    if (!create_cached_file(path, size_bytes)) {
      // The write of the next blob repeats the failure and reports it.
      unlink(path.c_str());
      return;
    }
    const std::lock_guard lock(mutex_);
    paths_.push_back(std::move(path));
  }
}

}  // namespace parareal
