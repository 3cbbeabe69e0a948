#include "daemon/mount_record.h"

#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <random>
#include <sstream>

#include "common/atomic_file.h"
#include "common/file.h"
#include "storage/data_directory.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxMountFileSizeBytes = size_t{16} << 10;
constexpr const char* kStartIdFileName = "start_id";

// A bind mount within one file system, as systemd's sandbox makes them, does not count.
bool is_mount_point(const fs::path& path) {
  struct stat status{};
  struct stat parent_status{};
  return !path.has_relative_path() || (stat(path.c_str(), &status) == 0 &&
                                       stat(path.parent_path().c_str(), &parent_status) == 0 &&
                                       status.st_dev != parent_status.st_dev);
}

// A record applies only to the node that it was made for.
std::string format_record_prefix(const DaemonConfig& config) {
  return fmt::format("parareal-mount/1\n{}\n", config.node.name);
}

bool has_data_of_start(const fs::path& data_directory, std::string_view start_id) {
  std::error_code ignored_error;
  const auto stored_id = read_file(data_directory / kStartIdFileName, kMaxMountFileSizeBytes);
  return stored_id && *stored_id == start_id &&
         fs::exists(data_directory / kMetadataFileName, ignored_error);
}

// Removes what a process left that was killed in replace_file(path).
void remove_temporary_files(const fs::path& path) {
  const std::string pattern = ".????????????????.tmp";
  const std::string prefix = path.filename().string();
  std::error_code error;
  for (fs::directory_iterator entry(fs::absolute(path, error).parent_path(), error), end;
       entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename().string();
    if (name.starts_with(prefix) && fnmatch(pattern.c_str(), &name[prefix.size()], 0) == 0) {
      unlink(entry->path().c_str());
    }
  }
}

}  // namespace

Result<void> check_mount_point(const DaemonConfig& config) {
  const Result<std::string> record = read_file(config.mount_file, kMaxMountFileSizeBytes);
  const std::string prefix = format_record_prefix(config);
  if (!record || !record->starts_with(prefix)) return {};
  std::istringstream lines(record->substr(prefix.size()));
  std::string last_directory;
  std::string mount_point;
  std::string start_id;
  std::getline(lines, last_directory);
  std::getline(lines, mount_point);
  std::getline(lines, start_id, '\0');
  if (last_directory != config.data_directory.lexically_normal().string()) {
    std::error_code error;
    if (fs::exists(config.data_directory / kMetadataFileName, error) || error ||
        !has_data_of_start(last_directory, start_id)) {
      return {};
    }
    return make_error(ErrorCode::kUnavailable,
                      "data_directory={} has no data, and a start with it would retire {}, which "
                      "has the data of the node's last start; correct data_directory, move the "
                      "data or, to replace that disk, delete {}",
                      config.data_directory.string(), last_directory, config.mount_file.string());
  }
  if (is_mount_point(mount_point) || has_data_of_start(config.data_directory, start_id)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "data_directory={} lacks the data of the node's last start, and its file "
                    "system is not mounted at {}; "
                    "mount it or, if that disk is lost and is not replaced, delete {}",
                    config.data_directory.string(), mount_point, config.mount_file.string());
}

Result<void> record_mount_point(const DaemonConfig& config) {
  std::error_code ignored_error;
  fs::path path = fs::canonical(config.data_directory, ignored_error);
  while (!is_mount_point(path)) path = path.parent_path();
  remove_temporary_files(config.mount_file);
  remove_temporary_files(config.data_directory / kStartIdFileName);
  std::random_device random;
  const std::string start_id = fmt::format("{:08x}{:08x}\n", random(), random());
  // In this order, a crash or a full disk cannot make an earlier copy pass check_mount_point.
  RETURN_IF_ERROR(replace_file(
      config.mount_file,
      fmt::format("{}{}\n{}\n{}", format_record_prefix(config),
                  config.data_directory.lexically_normal().string(), path.string(), start_id)));
  return replace_file(config.data_directory / kStartIdFileName, start_id);
}

}  // namespace parareal
