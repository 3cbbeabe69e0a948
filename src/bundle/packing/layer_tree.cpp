#include "bundle/packing/layer_tree.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "bundle/bundle.h"
#include "common/file.h"
#include "common/parallel_loop.h"

namespace parareal {

namespace fs = std::filesystem;
using Kind = ManifestEntry::Kind;

Result<std::string> LayerFile::read_range(int64_t offset, int64_t range_size_bytes) const {
  if (source_path.empty()) return content.substr(offset, range_size_bytes);
  const auto file = open_file(source_path, O_RDONLY);
  RETURN_IF_ERROR(file);
  std::string bytes(range_size_bytes, '\0');
  const bool is_complete = lseek(file->get(), offset, SEEK_SET) >= 0 &&
                           read_exactly(file->get(), std::as_writable_bytes(std::span(bytes)));
  struct stat status{};
  if (fstat(file->get(), &status) != 0) return make_errno_error("stat", source_path);
  if (status.st_size != size_bytes || status.st_mtim.tv_sec != modification_time.tv_sec ||
      status.st_mtim.tv_nsec != modification_time.tv_nsec) {
    return make_modification_error();
  }
  if (!is_complete) return make_errno_error("read", source_path);
  return bytes;
}

Error LayerFile::make_modification_error() const {
  return make_error(ErrorCode::kConflict, "{} was modified while it was bundled; try again",
                    source_path.string());
}

Result<void> LayerTree::add_directory(const fs::path& path) { return add_entry(path, {}); }

Result<void> LayerTree::add_link(const fs::path& path, std::string target) {
  return add_entry(path, {.kind = Kind::kLink, .content = std::move(target)});
}

Result<void> LayerTree::add_file(const fs::path& path, const fs::path& source_path,
                                 const struct stat& status) {
  if (!S_ISREG(status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a regular file, directory or symbolic link", source_path.string());
  }
  const Kind kind = (status.st_mode & S_IXUSR) != 0 ? Kind::kExecutable : Kind::kFile;
  return add_entry(path, {kind, status.st_size, source_path, status.st_mtim});
}

Result<void> LayerTree::add_generated_file(const fs::path& path, std::string content) {
  const int64_t size_bytes = std::ssize(content);
  return add_entry(path,
                   {.kind = Kind::kFile, .size_bytes = size_bytes, .content = std::move(content)});
}

Result<void> LayerTree::add_entry(const fs::path& path, LayerFile file) {
  if (path.empty() || files_.contains(path.native())) return {};
  RETURN_IF_ERROR(add_directory(path.parent_path()));
  if (std::ssize(files_) >= kBundleLimits.max_entry_count ||
      file.size_bytes > kBundleLimits.max_content_size_bytes - size_bytes_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the bundle is too large: with {}, it exceeds the limit of {} entries or {} "
                      "bytes; exclude files, or pass data as inputs",
                      (file.source_path.empty() ? path : file.source_path).string(),
                      kBundleLimits.max_entry_count, kBundleLimits.max_content_size_bytes);
  }
  size_bytes_ += file.size_bytes;
  files_.emplace(path.native(), std::move(file));
  return {};
}

Result<struct stat> get_file_status(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return make_errno_error("read", path);
  return status;
}

Result<std::vector<std::string>> list_child_names(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator child(directory, error), end; child != end; child.increment(error))
    names.push_back(child->path().filename());
  errno = error.value();
  if (error) return make_errno_error("list", directory);
  std::ranges::sort(names);
  return names;
}

int get_packing_thread_count() { return std::min(get_core_count(), 8); }

}  // namespace parareal
