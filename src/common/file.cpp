#include "common/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <random>
#include <system_error>

namespace parareal {
namespace {

ErrorCode classify_errno(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EDQUOT:
    case EMFILE:
    case ENFILE:
    case ENOMEM:
    case ENOSPC:
      return ErrorCode::kResourceExhausted;
    default:
      return ErrorCode::kIo;
  }
}

// Repeats `transfer`, which is read(2) or write(2), until it has covered `bytes`.
template <typename Byte, typename Transfer>
bool transfer_exactly(int descriptor, std::span<Byte> bytes, Transfer transfer) {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(transfer(descriptor, bytes.data(), bytes.size()));
    if (byte_count == 0) errno = ENODATA;
    if (byte_count <= 0) return false;
    bytes = bytes.subspan(byte_count);
  }
  return true;
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

Error make_errno_error(std::string_view operation, const std::filesystem::path& path) {
  const int error_number = errno;
  return make_error(classify_errno(error_number), "cannot {} {}: {}", operation, path.string(),
                    std::generic_category().message(error_number));
}

Result<FileDescriptor> open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  const int descriptor = TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (descriptor < 0) return make_errno_error("open", path);
  return FileDescriptor(descriptor);
}

bool read_exactly(int descriptor, std::span<std::byte> bytes) {
  return transfer_exactly(descriptor, bytes, read);
}

bool write_exactly(int descriptor, std::span<const std::byte> bytes) {
  return transfer_exactly(descriptor, bytes, write);
}

Result<std::string> read_file(const std::filesystem::path& path, size_t max_size_bytes) {
  const auto file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  std::string content;
  std::array<char, 16384> buffer;
  while (content.size() <= max_size_bytes) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(read(file->get(), buffer.data(), buffer.size()));
    if (byte_count < 0) return make_errno_error("read", path);
    if (byte_count == 0) return content;
    content.append(buffer.data(), byte_count);
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is too large; expected at most {} bytes",
                    path.string(), max_size_bytes);
}

Result<void> write_new_file(const std::filesystem::path& path, std::span<const std::byte> content,
                            mode_t mode) {
  auto file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, mode);
  RETURN_IF_ERROR(file);
  // A network file system may report a failed write only in close(2).
  if (!write_exactly(file->get(), content) || close(file->release()) != 0) {
    return make_errno_error("write", path);
  }
  return {};
}

std::filesystem::path add_temporary_suffix(const std::filesystem::path& path) {
  std::random_device device;
  return fmt::format("{}.{:08x}{:08x}.tmp", path.string(), device(), device());
}

Result<void> sync_path(const std::filesystem::path& path) {
  const auto file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  if (fsync(file->get()) == 0) return {};
  // Some file systems have no fsync for directories.
  struct stat status{};
  if (errno == EINVAL && fstat(file->get(), &status) == 0 && S_ISDIR(status.st_mode)) return {};
  return make_errno_error("fsync", path);
}

Result<void> create_directories_durably(const std::filesystem::path& path) {
  std::error_code ignored_error;
  if (std::filesystem::is_directory(path, ignored_error)) return {};
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  if (parent != path) RETURN_IF_ERROR(create_directories_durably(parent));
  if (mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) return make_errno_error("create", path);
  return sync_path(parent);
}

}  // namespace parareal
