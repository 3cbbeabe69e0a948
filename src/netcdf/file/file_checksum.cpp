#include "netcdf/file/file_checksum.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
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

}  // namespace

Result<void> append_checksum(int descriptor, const std::filesystem::path& path) {
  const Result<std::string> trailer =
      compute_trailer(descriptor, lseek(descriptor, 0, SEEK_END), path);
  RETURN_IF_ERROR(trailer);
  if (write_exactly(descriptor, std::as_bytes(std::span(*trailer)))) return {};
  return make_errno_error("write", path);
}

bool has_valid_checksum(const std::filesystem::path& path) {
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  if (!file) return false;
  const off_t size_bytes = lseek(file->get(), -kTrailerSizeBytes, SEEK_END);
  std::string trailer(kTrailerSizeBytes, '\0');
  if (size_bytes < 0 || !read_exactly(file->get(), std::as_writable_bytes(std::span(trailer))) ||
      !trailer.starts_with(kTrailerLabel)) {
    return false;
  }
  const Result<std::string> expected_trailer = compute_trailer(file->get(), size_bytes, path);
  return expected_trailer && *expected_trailer == trailer;
}

}  // namespace parareal::netcdf
