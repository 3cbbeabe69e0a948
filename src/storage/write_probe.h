// Finds the limits that statvfs does not show: inodes, permissions, quotas and I/O errors.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <filesystem>

namespace parareal {

class WriteProbe {
 public:
  // Makes measure_writable_bytes repeat a write of `size_bytes` until it succeeds. Thread-safe.
  void record_failure(int64_t size_bytes);
  // Returns a limit on the free space: INT64_MAX without a failure. Creates and unlinks the file
  // `path`. Blocks. Writes at most `free_bytes`, which must be positive: a larger write's failure
  // proves nothing.
  int64_t measure_writable_bytes(const std::filesystem::path& path, int64_t free_bytes);

 private:
  using Clock = std::chrono::steady_clock;

  void raise_failed_size(int64_t size_bytes);

  std::atomic<int64_t> failed_size_bytes_ = 0;
  std::atomic<bool> has_new_failure_ = false;
  // What could be written instead of the failed size. It holds until the expiry or a new failure.
  int64_t quota_bytes_ = 0;
  Clock::time_point quota_expiry_time_;
  Clock::time_point size_limit_expiry_time_;
};

}  // namespace parareal
