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

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(fs::path root) : root_(std::move(root)) {}

  std::string get_url(const std::string& key) const override { return root_ / key; }

  Result<std::string> write_object(const std::string& key, std::string_view content) override {
    return write_file(key, std::ssize(content), make_content_reader(content));
  }

  // A killed writer's temporary file would otherwise become part of a delivered restart directory.
  Result<std::string> write_stream(const std::string& key, int64_t size_bytes,
                                   const StreamReader& read_bytes) override {
    return write_file(key, size_bytes, read_bytes, remove_other_uploads);
  }

  // A writer creates its temporary file, removes those of the others, compares and renames. Of two
  // concurrent writers, one therefore either sees the other's content or has lost its file.
  Result<std::string> replace_object(const std::string& key, std::string_view content,
                                     const std::string& expected_version) override {
    return write_file(key, std::ssize(content), make_content_reader(content),
                      [&](const fs::path& temporary_path) -> Result<void> {
                        RETURN_IF_ERROR(remove_other_uploads(temporary_path));
                        const Result<std::string> version = read_version(key);
                        RETURN_IF_ERROR(version);
                        return *version == expected_version ? Result<void>() : make_conflict(key);
                      });
  }

  Result<std::string> read_version(const std::string& key) override {
    const Result<bool> exists = has_object(key);
    RETURN_IF_ERROR(exists);
    if (!*exists) return std::string();
    const fs::path path = root_ / key;
    const Result<FileDescriptor> file = open_file(path, O_RDONLY);
    RETURN_IF_ERROR(file);
    struct stat status{};
    if (fstat(file->get(), &status) != 0) return make_errno_error("read", path);
    return compute_stream_version(status.st_size, [&](std::span<std::byte> bytes) -> Result<void> {
      if (read_exactly(file->get(), bytes)) return {};
      return make_errno_error("read", path);
    });
  }

  Result<std::optional<StoredObject>> read_object(const std::string& key) override {
    const Result<bool> exists = has_object(key);
    RETURN_IF_ERROR(exists);
    if (!*exists) return {std::nullopt};
    const Result<std::string> content = read_file(root_ / key, kMaxReadObjectSizeBytes);
    RETURN_IF_ERROR(content);
    return {StoredObject{
        *content, *compute_stream_version(std::ssize(*content), make_content_reader(*content))}};
  }

 private:
  Error make_conflict(const std::string& key) const {
    return make_error(ErrorCode::kConflict, "another writer has changed {}", get_url(key));
  }

  Result<bool> has_object(const std::string& key) const {
    const fs::path path = root_ / key;
    struct stat status{};
    if (stat(path.c_str(), &status) != 0) {
      if (errno != ENOENT) return make_errno_error("read", path);
      if (stat(root_.c_str(), &status) != 0) return make_errno_error("open", root_);
      return false;
    }
    // Its writer has fsynced the file, but may have been killed right after the rename.
    RETURN_IF_ERROR(sync_path(path.parent_path()));
    return true;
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

  // Returns the version of the new file.
  static Result<std::string> create_file(const fs::path& path, int64_t size_bytes,
                                         const StreamReader& read_bytes) {
    Result<FileDescriptor> file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, 0666);
    RETURN_IF_ERROR(file);
    Result<std::string> version =
        compute_stream_version(size_bytes, [&](std::span<std::byte> bytes) -> Result<void> {
          RETURN_IF_ERROR(read_bytes(bytes));
          if (write_exactly(file->get(), bytes)) return {};
          return make_errno_error("write", path);
        });
    // A network file system may report a failed write only here, and only to this descriptor.
    if (version && (fsync(file->get()) != 0 || close(file->release()) != 0))
      return make_errno_error("write", path);
    return version;
  }

  // `check_condition` gets the path of the temporary file.
  Result<std::string> write_file(
      const std::string& key, int64_t size_bytes, const StreamReader& read_bytes,
      const std::function<Result<void>(const fs::path&)>& check_condition = nullptr) const {
    RETURN_IF_ERROR(create_parent_directories(key));
    const fs::path path = root_ / key;
    const fs::path temporary_path = add_temporary_suffix(path.parent_path() / kUploadPrefix);
    Result<std::string> version = create_file(temporary_path, size_bytes, read_bytes);
    Result<void> outcome = version ? Result<void>() : version.error();
    if (outcome && check_condition) outcome = check_condition(temporary_path);
    if (outcome && std::rename(temporary_path.c_str(), path.c_str()) != 0)
      outcome = make_errno_error("rename to", path);
    if (!outcome) {
      unlink(temporary_path.c_str());
      return outcome.error().code == ErrorCode::kNotFound ? make_conflict(key) : outcome.error();
    }
    RETURN_IF_ERROR(sync_path(path.parent_path()));
    return version;
  }

  const fs::path root_;
};

}  // namespace

std::shared_ptr<ObjectStore> open_directory_store(fs::path directory) {
  return std::make_shared<DirectoryStore>(std::move(directory));
}

}  // namespace parareal
