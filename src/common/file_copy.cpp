#include "common/file_copy.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <vector>

#include "common/file.h"

namespace parareal {
namespace {

constexpr off_t kMaxBufferSizeBytes = 1 << 20;

}  // namespace

Result<void> copy_whole_file(const std::filesystem::path& source,
                             const std::filesystem::path& target) {
  const Result<FileDescriptor> input = open_file(source, O_RDONLY);
  RETURN_IF_ERROR(input);
  struct stat status{};
  if (fstat(input->get(), &status) != 0) return make_errno_error("stat", source);
  Result<FileDescriptor> output = open_file(target, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  RETURN_IF_ERROR(output);
  std::vector<std::byte> buffer;
  for (off_t offset_bytes = 0; offset_bytes < status.st_size; offset_bytes += std::ssize(buffer)) {
    buffer.resize(std::min(status.st_size - offset_bytes, kMaxBufferSizeBytes));
    if (!read_exactly(input->get(), buffer)) return make_errno_error("read", source);
    if (!write_exactly(output->get(), buffer)) return make_errno_error("write", target);
  }
  if (fchmod(output->get(), status.st_mode & ALLPERMS) != 0 || close(output->release()) != 0)
    return make_errno_error("write", target);
  return {};
}

}  // namespace parareal
