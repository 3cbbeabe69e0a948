#include "command/carried_file_list.h"

#include <sys/stat.h>

#include <algorithm>
#include <iomanip>
#include <set>
#include <sstream>

#include "common/file.h"

namespace parareal {

Result<void> write_carried_file_list(const std::filesystem::path& path,
                                     std::span<const ArchiveSource> files, time_t max_time_s) {
  std::map<time_t, std::set<std::string>> names_by_time;
  for (const ArchiveSource& file : files) {
    struct stat status{};
    if (lstat(file.path.c_str(), &status) != 0) return make_errno_error("stat", file.path);
    names_by_time[std::min(status.st_mtime, max_time_s)].insert(file.name);
  }
  std::ostringstream stream;
  for (int rank = 0; const auto& [time_s, names] : names_by_time) {
    ++rank;
    for (const std::string& name : names) stream << rank << ' ' << std::quoted(name) << '\n';
  }
  const std::string text = stream.str();
  return write_new_file(path, std::as_bytes(std::span(text)));
}

Result<CarriedFileRanks> read_carried_file_list(const std::filesystem::path& path) {
  constexpr size_t kMaxSizeBytes = size_t{64} << 20;
  const Result<std::string> text = read_file(path, kMaxSizeBytes);
  RETURN_IF_ERROR(text);
  CarriedFileRanks ranks;
  std::istringstream stream(*text);
  int rank = 0;
  for (std::string name; stream >> rank >> std::quoted(name);)
    ranks[name] = std::clamp<int>(rank, 1, kMaxArchiveFileCount);
  return ranks;
}

}  // namespace parareal
