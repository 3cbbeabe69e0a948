#include "netcdf/file/file_checksum.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "common/digest.h"
#include "common/file.h"

namespace parareal::netcdf {
namespace {

// The trailer consists of this label and the SHA-256 digest of all bytes before the label.
constexpr std::string_view kTrailerLabel = "parareal_sha256:";
constexpr off_t kTrailerSizeBytes = kTrailerLabel.size() + kDigestSizeBytes;
constexpr off_t kBufferSizeBytes = 8 << 20;

// Reads the first `size_bytes` of the file, and leaves the file offset there.
Result<std::string> compute_trailer(int descriptor, off_t size_bytes,
                                    const std::filesystem::path& path) {
  if (size_bytes < 0 || lseek(descriptor, 0, SEEK_SET) != 0) return make_errno_error("seek", path);
  DigestBuilder builder;
  std::vector<std::byte> buffer(std::min(size_bytes, kBufferSizeBytes));
  for (off_t offset_bytes = 0; offset_bytes < size_bytes; offset_bytes += kBufferSizeBytes) {
    const auto bytes =
        std::span(buffer).first(std::min(size_bytes - offset_bytes, kBufferSizeBytes));
    if (!read_exactly(descriptor, bytes)) return make_errno_error("read", path);
    builder.append(bytes);
    // A large result must not fill the page cache.
    posix_fadvise(descriptor, offset_bytes, std::ssize(bytes), POSIX_FADV_DONTNEED);
  }
  return std::string(kTrailerLabel) + builder.finish();
}

struct Trailer {
  FileDescriptor file;
  off_t offset_bytes;
  std::string content;
};

std::optional<Trailer> read_trailer(const std::filesystem::path& path) {
  // Opening a FIFO would block.
  if (std::error_code error; !std::filesystem::is_regular_file(path, error)) return std::nullopt;
  Result<FileDescriptor> file = open_file(path, O_RDONLY);
  if (!file) return std::nullopt;
  const off_t offset_bytes = lseek(file->get(), -kTrailerSizeBytes, SEEK_END);
  std::string content(kTrailerSizeBytes, '\0');
  if (offset_bytes < 0 || !read_exactly(file->get(), std::as_writable_bytes(std::span(content))) ||
      !content.starts_with(kTrailerLabel)) {
    return std::nullopt;
  }
  return Trailer{*std::move(file), offset_bytes, std::move(content)};
}

}  // namespace

Result<void> append_checksum(int descriptor, const std::filesystem::path& path) {
  const Result<std::string> trailer =
      compute_trailer(descriptor, lseek(descriptor, 0, SEEK_END), path);
  RETURN_IF_ERROR(trailer);
  if (write_exactly(descriptor, std::as_bytes(std::span(*trailer)))) return {};
  return make_errno_error("write", path);
}

bool has_checksum(const std::filesystem::path& path) {
  // Of the file consistency flags in a superblock of version 2 or 3.
  constexpr off_t kFlagsOffsetBytes = 11;
  const std::optional<Trailer> trailer = read_trailer(path);
  char flags = 0;
  return trailer && pread(trailer->file.get(), &flags, 1, kFlagsOffsetBytes) == 1 && flags == 0;
}

bool has_valid_checksum(const std::filesystem::path& path) {
  const std::optional<Trailer> trailer = read_trailer(path);
  if (!trailer) return false;
  const Result<std::string> expected_content =
      compute_trailer(trailer->file.get(), trailer->offset_bytes, path);
  return expected_content && *expected_content == trailer->content;
}

}  // namespace parareal::netcdf
