// Empty temporary files whose page cache is allocated before anyone waits for it.
//
// In a virtual machine that returns free memory to its host, writing 16 MB takes 60 ms to a new
// file and 5 ms to a spare one; see journal/workers.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

namespace parareal {

// The files are sparse and their pages are clean, so they take no disk space and the kernel can
// reclaim the memory. Thread-safe.
class SpareFiles {
 public:
  // A smaller blob, or one above kMaxBlobSizeBytes, is written to a new file.
  static constexpr int64_t kMinSizeBytes = int64_t{1} << 20;
  // One hop writes its input, a coarse output and a correction. Another transfer may overlap it.
  static constexpr size_t kFileCount = 4;
  // The files are removed after this many calls of `maintain` without any use.
  static constexpr int kMaxIdleCount = 120;

  explicit SpareFiles(std::function<std::filesystem::path()> make_path);

  // Announces that blobs of `size_bytes` will be written.
  void expect_size(int64_t size_bytes);
  // Returns the path for a blob of `size_bytes`: a spare file, which the caller then owns, or an
  // unused path.
  std::filesystem::path take_path(int64_t size_bytes);
  // While the result exists, no file is prepared, since that would compete for the core.
  std::shared_ptr<const void> pause_refill() const { return pause_token_; }

  // Call it periodically, from one thread. Replaces the files that were taken, unless one was
  // taken since the previous call, or a pause is in effect or was at that call. Blocks.
  void maintain();

 private:
  // Returns the size of the next file to prepare, or 0.
  int64_t get_refill_size();
  void refill_files();
  std::vector<std::filesystem::path> take_expired_paths();

  const std::function<std::filesystem::path()> make_path_;
  const std::shared_ptr<const void> pause_token_ = std::make_shared<char>();

  std::mutex mutex_;  // Guards the members below. Never held during I/O.
  std::vector<std::filesystem::path> paths_;
  int64_t size_bytes_ = 0;  // The largest announced size, or 0.
  int idle_count_ = 0;
  bool was_busy_ = false;
};

}  // namespace parareal
