#include "common/atomic_file.h"

#include <unistd.h>

#include <cstdio>

#include "common/file.h"

namespace parareal {

Result<void> replace_file(const std::filesystem::path& path, std::string_view content,
                          Durability durability) {
  const bool should_sync = durability == Durability::kSynced;
  const std::filesystem::path temporary_path =
      add_temporary_suffix(std::filesystem::absolute(path));
  Result<void> result = write_new_file(temporary_path, std::as_bytes(std::span(content)));
  if (result && should_sync) result = sync_path(temporary_path);
  if (result && std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    result = make_errno_error("rename to", path);
  }
  if (!result) unlink(temporary_path.c_str());
  return result && should_sync ? sync_path(temporary_path.parent_path()) : result;
}

}  // namespace parareal
