#include "bundle/cached_layer.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <vector>

#include "common/atomic_file.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr const char* kUsageLockName = "usage.lock";
// Each edit of a model adds a small layer. This bounds the time to list them.
constexpr size_t kMaxLayerCount = 512;

Result<FileDescriptor> lock_file(const fs::path& path, int operation) {
  auto file = open_file(path, O_RDWR | O_CREAT);
  if (file && TEMP_FAILURE_RETRY(flock(file->get(), operation)) != 0)
    return make_errno_error("lock", path);
  return file;
}

bool is_same_file(const FileDescriptor& file, const fs::path& path) {
  struct stat open_status{};
  struct stat path_status{};
  return fstat(file.get(), &open_status) == 0 && stat(path.c_str(), &path_status) == 0 &&
         open_status.st_ino == path_status.st_ino;
}

Result<fs::path> rename_for_deletion(const fs::path& directory) {
  const fs::path new_path = add_temporary_suffix(directory.parent_path() / "discarded");
  if (rename(directory.c_str(), new_path.c_str()) != 0)
    return make_errno_error("rename", directory);
  return new_path;
}

bool delete_if_unused(const fs::path& directory) {
  const auto lock = lock_file(directory / kUsageLockName, LOCK_EX | LOCK_NB);
  if (!lock) return lock.error().code == ErrorCode::kNotFound;
  if (!is_same_file(*lock, directory / kUsageLockName)) return true;
  const Result<fs::path> new_path = rename_for_deletion(directory);
  std::error_code ignored_error;
  if (new_path) fs::remove_all(*new_path, ignored_error);
  return static_cast<bool>(new_path);
}

struct LayerUsage {
  bool is_complete;
  fs::file_time_type last_use_time;
  fs::path directory;
  int64_t size_bytes = 0;

  auto operator<=>(const LayerUsage&) const = default;
};

LayerUsage read_usage(const fs::path& directory) {
  std::error_code error;
  LayerUsage usage{!directory.has_extension() && fs::exists(directory / "manifest", error),
                   fs::last_write_time(directory / kUsageLockName, error), directory};
  if (const Result<std::string> text = read_file(directory / "size", /*max_size_bytes=*/15))
    std::from_chars(text->data(), text->data() + text->size(), usage.size_bytes);
  return usage;
}

}  // namespace

Result<CachedLayer> CachedLayer::open(const fs::path& directory) {
  // Another process can evict the directory at any point before the lock is held.
  while (true) {
    if (mkdir(directory.c_str(), 0700) != 0 && errno != EEXIST)
      return make_errno_error("create", directory);
    auto lock = lock_file(directory / kUsageLockName, LOCK_SH);
    std::error_code ignored_error;
    if (!lock && lock.error().code == ErrorCode::kNotFound &&
        !fs::is_symlink(directory, ignored_error))
      continue;
    RETURN_IF_ERROR(lock);
    futimens(lock->get(), nullptr);
    CachedLayer layer(directory, *std::move(lock));
    if (layer.is_current()) return layer;
  }
}

Result<FileDescriptor> CachedLayer::lock_creation() const {
  return lock_file(directory_ / "creation.lock", LOCK_EX);
}

bool CachedLayer::is_current() const {
  return is_same_file(usage_lock_, directory_ / kUsageLockName);
}

Result<void> CachedLayer::record_size(int64_t size_bytes) const {
  return replace_file(directory_ / "size", std::to_string(size_bytes), Durability::kUntilReboot);
}

Result<void> CachedLayer::discard_directory() const {
  RETURN_IF_ERROR(rename_for_deletion(directory_));
  return {};
}

Result<void> evict_layers(const fs::path& parent_directory, int64_t max_size_bytes) {
  std::vector<LayerUsage> layers;
  int64_t size_bytes = 0;
  std::error_code error;
  for (fs::directory_iterator child(parent_directory, error), end; child != end;
       child.increment(error)) {
    size_bytes += layers.emplace_back(read_usage(child->path())).size_bytes;
  }
  std::ranges::sort(layers);
  size_t layer_count = layers.size();
  for (const LayerUsage& layer : layers) {
    if (layer.is_complete && size_bytes <= max_size_bytes && layer_count <= kMaxLayerCount) break;
    if (!delete_if_unused(layer.directory)) continue;
    size_bytes -= layer.size_bytes;
    --layer_count;
  }
  if (size_bytes <= max_size_bytes) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the bundles in use need {} bytes in {}; expected at most {}", size_bytes,
                    parent_directory.string(), max_size_bytes);
}

}  // namespace parareal
