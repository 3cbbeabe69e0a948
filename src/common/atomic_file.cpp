#include "common/atomic_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <tuple>

#include "common/file.h"

namespace parareal {

Result<void> replace_file(const std::filesystem::path& path, std::string_view content,
                          Durability durability) {
  const bool should_sync = durability == Durability::kSynced;
  const std::filesystem::path temporary_path =
      add_temporary_suffix(std::filesystem::absolute(path));
  struct stat status{};
  const bool is_replacement = stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode);
  const mode_t mode = is_replacement ? status.st_mode & 0777 : 0644;
  Result<void> result = write_new_file(temporary_path, std::as_bytes(std::span(content)), mode);
  if (result && is_replacement) {
    // Only root can change the owner, and some file systems have neither owners nor modes.
    std::ignore = chown(temporary_path.c_str(), status.st_uid, status.st_gid);
    std::ignore = chmod(temporary_path.c_str(), mode);
  }
  if (result && should_sync) result = sync_path(temporary_path);
  if (result && std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    result = make_errno_error("rename to", path);
  }
  if (!result) unlink(temporary_path.c_str());
  return result && should_sync ? sync_path(temporary_path.parent_path()) : result;
}

}  // namespace parareal
