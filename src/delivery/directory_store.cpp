// An ObjectStore on a POSIX file system. It takes no lock, which a paused writer would keep.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>

#include "common/file.h"
#include "delivery/object_store.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kUploadPrefix = ".upload";
constexpr size_t kMaxObjectSizeBytes = size_t{4} << 30;

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(fs::path root) : root_(std::move(root)) {}

  std::string get_url(const std::string& key) const override { return root_ / key; }

  Result<void> write_object(const std::string& key, std::string_view content) override {
    return write_file(key, std::bind_front(write_content, content));
  }

  // A killed writer's temporary file would otherwise become part of a delivered restart directory.
  Result<void> write_stream(const std::string& key, int64_t size_bytes,
                            const StreamReader& read_bytes) override {
    return write_file(
        key,
        [&](const fs::path& path) -> Result<void> {
          const Result<FileDescriptor> file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, 0666);
          RETURN_IF_ERROR(file);
          return read_parts(size_bytes, read_bytes, [&](std::string_view part) -> Result<void> {
            if (write_exactly(file->get(), std::as_bytes(std::span(part)))) return {};
            return make_errno_error("write", path);
          });
        },
        remove_other_uploads);
  }

  // A writer creates its temporary file, removes those of the others, compares and renames. Of two
  // concurrent writers, one therefore either sees the other's content or has lost its file.
  Result<std::string> replace_object(const std::string& key, std::string_view content,
                                     const std::string& expected_version) override {
    RETURN_IF_ERROR(write_file(key, std::bind_front(write_content, content),
                               [&](const fs::path& temporary_path) -> Result<void> {
                                 RETURN_IF_ERROR(remove_other_uploads(temporary_path));
                                 const Result<std::string> version = read_version(key);
                                 RETURN_IF_ERROR(version);
                                 return *version == expected_version ? Result<void>()
                                                                     : make_conflict(key);
                               }));
    return compute_content_version(content);
  }

  Result<std::string> read_version(const std::string& key) override {
    const auto content = read_object(key, kMaxObjectSizeBytes);
    RETURN_IF_ERROR(content);
    const std::optional<std::string>& bytes = *content;
    return bytes ? compute_content_version(*bytes) : "";
  }

  Result<std::optional<int64_t>> read_size_bytes(const std::string& key) override {
    const fs::path path = root_ / key;
    struct stat status{};
    if (stat(path.c_str(), &status) != 0) {
      if (errno != ENOENT) return make_errno_error("read", path);
      if (stat(root_.c_str(), &status) != 0) return make_errno_error("open", root_);
      return {std::nullopt};
    }
    // Its writer has fsynced the file, but may have been killed right after the rename.
    RETURN_IF_ERROR(sync_path(path.parent_path()));
    return {status.st_size};
  }

  Result<std::optional<std::string>> read_small_object(const std::string& key) override {
    return read_object(key, kMaxSmallObjectSizeBytes);
  }

 private:
  Error make_conflict(const std::string& key) const {
    return make_error(ErrorCode::kConflict, "another writer has changed {}", get_url(key));
  }

  Result<std::optional<std::string>> read_object(const std::string& key, size_t max_size_bytes) {
    const auto size_bytes = read_size_bytes(key);
    RETURN_IF_ERROR(size_bytes);
    if (!*size_bytes) return {std::nullopt};
    Result<std::string> content = read_file(root_ / key, max_size_bytes);
    RETURN_IF_ERROR(content);
    return {*std::move(content)};
  }

  // Also fsyncs the entries that exist, whose creator may have been killed.
  Result<void> create_parent_directories(const std::string& key) const {
    fs::path directory = root_;
    for (const fs::path& name : fs::path(key).parent_path()) {
      directory /= name;
      if (mkdir(directory.c_str(), 0777) != 0 && errno != EEXIST)
        return make_errno_error("create", directory);
      RETURN_IF_ERROR(sync_path(directory.parent_path()));
    }
    return {};
  }

  static Result<void> remove_other_uploads(const fs::path& own_path) {
    std::error_code error;
    for (fs::directory_iterator entry(own_path.parent_path(), error);
         !error && entry != fs::directory_iterator(); entry.increment(error)) {
      const fs::path& path = entry->path();
      if (path == own_path || path.extension() != own_path.extension() ||
          !path.filename().string().starts_with(kUploadPrefix))
        continue;
      if (unlink(path.c_str()) != 0 && errno != ENOENT) return make_errno_error("remove", path);
    }
    if (!error) return {};
    return make_error(ErrorCode::kIo, "cannot list {}: {}", own_path.parent_path().string(),
                      error.message());
  }

  static Result<void> write_content(std::string_view content, const fs::path& path) {
    return write_new_file(path, std::as_bytes(std::span(content)), 0666);
  }

  // Both functions get the path of the temporary file.
  Result<void> write_file(
      const std::string& key, const std::function<Result<void>(const fs::path&)>& create_file,
      const std::function<Result<void>(const fs::path&)>& check_condition = nullptr) const {
    RETURN_IF_ERROR(create_parent_directories(key));
    const fs::path path = root_ / key;
    const fs::path temporary_path = add_temporary_suffix(path.parent_path() / kUploadPrefix);
    Result<void> outcome = create_file(temporary_path);
    if (outcome) outcome = sync_path(temporary_path);
    if (outcome && check_condition) outcome = check_condition(temporary_path);
    if (outcome && std::rename(temporary_path.c_str(), path.c_str()) != 0)
      outcome = make_errno_error("rename to", path);
    if (outcome) return sync_path(path.parent_path());
    unlink(temporary_path.c_str());
    return outcome.error().code == ErrorCode::kNotFound ? make_conflict(key) : outcome;
  }

  const fs::path root_;
};

}  // namespace

std::shared_ptr<ObjectStore> open_directory_store(fs::path directory) {
  return std::make_shared<DirectoryStore>(std::move(directory));
}

}  // namespace parareal
