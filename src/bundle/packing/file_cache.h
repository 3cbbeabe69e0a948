// Keeps the results of pure functions, such as compression, between processes.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>

#include "common/digest.h"

namespace parareal {

// Each file ends with its digest. One that is missing, damaged or cannot be written only costs
// time, so the cache needs neither locks nor fsync. Thread-safe.
class FileCache {
 public:
  explicit FileCache(std::filesystem::path directory, int64_t max_size_bytes = int64_t{4} << 30);

  // `key` is a digest of everything that the result of `compute_value` depends on.
  Result<std::string> get_or_compute(const Digest& key,
                                     const std::function<Result<std::string>()>& compute_value);
  // Deletes the least recently used files past the size limit, if this object has added any.
  void evict_files();

 private:
  const std::filesystem::path directory_;
  const int64_t max_size_bytes_;
  std::atomic<bool> has_grown_ = false;
};

}  // namespace parareal
