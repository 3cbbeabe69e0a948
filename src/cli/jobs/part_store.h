// Where the parts of series go while their files are converted.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <span>

#include "common/digest.h"
#include "common/file.h"

namespace parareal::cli {

// This base class discards the parts.
class PartStore {
 public:
  virtual ~PartStore() = default;

  virtual Result<void> write_part(const Digest& digest, std::span<const std::byte> bytes);
  // Thread-safe.
  virtual Result<std::string> read_part(const Digest& digest);
};

// Keeps the parts in one file of $TMPDIR, which has no name and ends with the process.
class PartSpool : public PartStore {
 public:
  Result<void> write_part(const Digest& digest, std::span<const std::byte> bytes) override;
  Result<std::string> read_part(const Digest& digest) override;

 private:
  struct Extent {
    off_t offset_bytes;
    size_t size_bytes;
  };

  std::mutex mutex_;
  std::filesystem::path path_;
  FileDescriptor file_;
  std::map<Digest, Extent> extents_;
};

}  // namespace parareal::cli
