#include "daemon/mount_record.h"

#include <sys/stat.h>

#include "common/atomic_file.h"
#include "common/file.h"
#include "storage/data_directory.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxMountFileSizeBytes = size_t{16} << 10;

// A bind mount within one file system, as systemd's sandbox makes them, does not count.
bool is_mount_point(const fs::path& path) {
  struct stat status{};
  struct stat parent_status{};
  return !path.has_relative_path() || (stat(path.c_str(), &status) == 0 &&
                                       stat(path.parent_path().c_str(), &parent_status) == 0 &&
                                       status.st_dev != parent_status.st_dev);
}

// A record applies only to the node and the directory that it was made for.
std::string format_record_prefix(const DaemonConfig& config) {
  return fmt::format("parareal-mount/1\n{}\n{}\n", config.node.name,
                     config.data_directory.lexically_normal().string());
}

}  // namespace

Result<void> check_mount_point(const DaemonConfig& config) {
  std::error_code ignored_error;
  if (fs::exists(config.data_directory / kMetadataFileName, ignored_error)) return {};
  const Result<std::string> record = read_file(config.mount_file, kMaxMountFileSizeBytes);
  const std::string prefix = format_record_prefix(config);
  if (!record || !record->starts_with(prefix)) return {};
  const std::string mount_point = record->substr(prefix.size(), record->size() - prefix.size() - 1);
  if (is_mount_point(mount_point)) return {};
  return make_error(ErrorCode::kUnavailable,
                    "data_directory={} has no metadata, and its file system is not mounted at {}; "
                    "mount it or, if that disk is lost and is not replaced, delete {}",
                    config.data_directory.string(), mount_point, config.mount_file.string());
}

Result<void> record_mount_point(const DaemonConfig& config) {
  std::error_code ignored_error;
  fs::path path = fs::canonical(config.data_directory, ignored_error);
  while (!is_mount_point(path)) path = path.parent_path();
  const std::string record = format_record_prefix(config) + path.string() + "\n";
  const Result<std::string> stored_record = read_file(config.mount_file, kMaxMountFileSizeBytes);
  // The root file system is always mounted.
  if (stored_record ? *stored_record == record : !path.has_relative_path()) return {};
  return replace_file(config.mount_file, record);
}

}  // namespace parareal
