// A set of files as one blob: a ustar archive with a single encoding, so that equal files give
// equal digests. docs/internals/formats.md has the format.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "storage/blob_file.h"

namespace parareal {

inline constexpr int64_t kEmptyArchiveSizeBytes = 1024;
inline constexpr int64_t kMaxArchiveFileCount = 100'000;

struct ArchiveSource {
  std::string name;  // In the archive.
  std::filesystem::path path;
};

struct ArchiveEntry {
  std::string name;
  int64_t size_bytes = 0;
};

// Whether `name` is relative, and has no empty, "." or ".." component.
bool is_normal_relative_path(std::string_view name);

// Creates or overwrites `path`. The names of `files` are distinct. Fails with kInvalidArgument if a
// name or size exceeds the format's limits.
Result<BlobFile> write_archive(std::vector<ArchiveSource> files, const std::filesystem::path& path);

// Decodes untrusted bytes. Fails with kInvalidArgument unless write_archive could have written
// them.
class ArchiveReader {
 public:
  // Fills its argument with the next bytes.
  using ByteReader = std::function<Result<void>(std::span<std::byte>)>;

  ArchiveReader(int64_t size_bytes, ByteReader read_bytes)
      : unread_size_bytes_(size_bytes), read_bytes_(std::move(read_bytes)) {}

  // Skips the rest of the current file. Returns nothing once the archive's last byte is read.
  Result<std::optional<ArchiveEntry>> read_entry();
  // `bytes` must not extend past the current file.
  Result<void> read_content(std::span<std::byte> bytes);

 private:
  Result<void> read_archive_bytes(std::span<std::byte> bytes);
  Result<void> skip_content();

  int64_t unread_size_bytes_;
  const ByteReader read_bytes_;
  ArchiveEntry entry_;
  int64_t entry_count_ = 0;
  int64_t unread_content_bytes_ = 0;
};

// Returns the path of an entry, relative to the target directory.
using ArchiveNameMapper = std::function<Result<std::string>(const std::string& name)>;

// Creates the files and their parents under `directory`, which holds no symbolic link, and returns
// their paths. They have the verified content only if this succeeds. Does not fsync.
Result<std::vector<std::filesystem::path>> unpack_archive(
    const BlobFile& archive, const std::filesystem::path& directory,
    const ArchiveNameMapper& map_name = nullptr);

}  // namespace parareal
