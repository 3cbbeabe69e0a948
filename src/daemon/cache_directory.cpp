#include "daemon/cache_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "daemon/daemon_config.h"
#include "host/scratch_directory.h"
#include "worker/process/worker_directories.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectoryPrefix = "parareal-compute.";
constexpr const char* kDataDirectoryName = "data";
// Holds the node's name. It gets this file name only once it is locked, so an unlocked one proves
// that its node has ended.
constexpr const char* kLockFileName = "node.lock";
constexpr size_t kMaxLockFileSizeBytes = 256;

void remove_cache(const fs::path& directory) {
  // The lock file outlasts the data, so that the next node completes an interrupted removal.
  remove_own_directory(directory / kDataDirectoryName);
  remove_own_directory(directory);
}

void remove_if_abandoned(const fs::path& directory) {
  struct stat status{};
  if (lstat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
      status.st_uid != geteuid()) {
    return;
  }
  const Result<FileDescriptor> lock = open_file(directory / kLockFileName, O_RDWR);
  if (!lock || flock(lock->get(), LOCK_EX | LOCK_NB) != 0) return;
  if (const auto name = read_file(directory / kLockFileName, kMaxLockFileSizeBytes)) {
    remove_scratch_directories(WorkerDirectories::get_node_prefix(
        get_temporary_root(), get_node_key(*name, directory / kDataDirectoryName)));
  }
  remove_cache(directory);
}

}  // namespace

CacheDirectory::~CacheDirectory() {
  if (!path_.empty()) remove_cache(path_);
}

Result<void> CacheDirectory::create(const fs::path& parent, const std::string& node_name) {
  RETURN_IF_ERROR(create_directories_durably(parent));
  std::error_code error;
  for (fs::directory_iterator entry(parent, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with(kDirectoryPrefix))
      remove_if_abandoned(entry->path());
  }
  std::string path = (parent / kDirectoryPrefix).string() + "XXXXXX";
  if (mkdtemp(path.data()) == nullptr) return make_errno_error("create", path);
  path_ = path;
  const fs::path lock_path = path_ / kLockFileName;
  const fs::path temporary_path = add_temporary_suffix(lock_path);
  RETURN_IF_ERROR(write_new_file(temporary_path, std::as_bytes(std::span(node_name))));
  Result<FileDescriptor> lock = open_file(temporary_path, O_RDWR);
  RETURN_IF_ERROR(lock);
  lock_ = *std::move(lock);
  if (flock(lock_.get(), LOCK_EX) != 0 || rename(temporary_path.c_str(), lock_path.c_str()) != 0)
    return make_errno_error("lock", lock_path);
  return {};
}

fs::path CacheDirectory::get_data_directory() const { return path_ / kDataDirectoryName; }

}  // namespace parareal
