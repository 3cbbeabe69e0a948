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
  // Returns an upper bound of the free space. Creates and unlinks the file `path`. Blocks.
  // Writes at most `free_bytes`, which must be positive: a larger write's failure proves nothing.
  int64_t measure_writable_bytes(const std::filesystem::path& path, int64_t free_bytes);

 private:
  using Clock = std::chrono::steady_clock;

  std::atomic<int64_t> failed_size_bytes_ = 0;
  Clock::time_point size_limit_expiry_time_;
};

}  // namespace parareal
