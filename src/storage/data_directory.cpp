#include "storage/data_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <thread>

namespace parareal {
namespace {

constexpr const char* kLockFileName = "lock";

// Whoever created the directory, such as mkdir(1) or a node that was killed, may not have fsynced
// its entry, and a power loss would then take every file below it.
Result<void> sync_ancestors(const std::filesystem::path& directory) {
  std::error_code error;
  for (auto path = std::filesystem::canonical(directory, error); path.has_relative_path();) {
    path = path.parent_path();
    // An unreadable directory cannot be opened, and a read-only one has nothing to fsync.
    if (faccessat(AT_FDCWD, path.c_str(), R_OK | W_OK, AT_EACCESS) != 0) continue;
    const auto ancestor = open_file(path, O_RDONLY | O_DIRECTORY);
    RETURN_IF_ERROR(ancestor);
    // EINVAL: the ancestor is on a file system without fsync, such as autofs.
    if (fsync(ancestor->get()) != 0 && errno != EINVAL) return make_errno_error("fsync", path);
  }
  return {};
}

}  // namespace

Result<FileDescriptor> lock_data_directory(const std::filesystem::path& directory,
                                           std::chrono::milliseconds timeout) {
  constexpr std::chrono::milliseconds kPollInterval{20};
  RETURN_IF_ERROR(create_directories_durably(directory));
  RETURN_IF_ERROR(sync_ancestors(directory));
  const std::filesystem::path path = directory / kLockFileName;
  auto file = open_file(path, O_RDWR | O_CREAT);
  RETURN_IF_ERROR(file);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (flock(file->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_errno_error("lock", path);
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kConflict, "data_directory={} is in use by another process",
                        directory.string());
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return file;
}

bool is_data_directory_locked(const std::filesystem::path& directory) {
  const Result<FileDescriptor> file = open_file(directory / kLockFileName, O_RDONLY);
  return file && flock(file->get(), LOCK_SH | LOCK_NB) != 0;
}

}  // namespace parareal
