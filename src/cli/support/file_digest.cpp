#include "cli/support/file_digest.h"

#include <fcntl.h>
#include <unistd.h>

#include <vector>

#include "common/file.h"

namespace parareal::cli {

Result<Digest> compute_file_digest(const std::filesystem::path& path) {
  constexpr size_t kBufferSizeBytes = 256 << 10;
  const Result<FileDescriptor> file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  DigestBuilder builder;
  std::vector<std::byte> buffer(kBufferSizeBytes);
  while (true) {
    const ssize_t size_bytes = read(file->get(), buffer.data(), buffer.size());
    if (size_bytes < 0) return make_errno_error("read", path);
    if (size_bytes == 0) return builder.finish();
    builder.append(std::span(buffer).first(size_bytes));
  }
}

}  // namespace parareal::cli
