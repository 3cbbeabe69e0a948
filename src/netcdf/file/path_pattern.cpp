#include "netcdf/file/path_pattern.h"

#include <fnmatch.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <utility>

namespace parareal::netcdf {
namespace {

namespace fs = std::filesystem;

// glob() is not used: even with GLOB_ERR, it skips an unreadable directory in "20??/sst.nc".
Result<void> append_matches(const fs::path& directory, const std::string& name_pattern,
                            std::vector<fs::path>& matches) {
  std::error_code error;
  const fs::path listed_path = directory.empty() ? "." : directory;
  const bool is_directory = fs::is_directory(listed_path, error);
  if (is_directory && name_pattern.find_first_of("*?") == std::string::npos) {
    const fs::file_status status = fs::symlink_status(directory / name_pattern, error);
    if (status.type() == fs::file_type::not_found) return {};
    matches.push_back(directory / name_pattern);
  } else if (is_directory) {
    const std::string escaped_pattern = boost::replace_all_copy(name_pattern, "[", "[[]");
    for (fs::directory_iterator entry(listed_path, error), end; entry != end;
         entry.increment(error)) {
      const fs::path name = entry->path().filename();
      if (fnmatch(escaped_pattern.c_str(), name.c_str(), FNM_NOESCAPE | FNM_PERIOD) == 0) {
        matches.push_back(directory / name);
      }
    }
  }
  if (!error) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot read the directory {}: {}; make it readable, or exclude it from the "
                    "key `path`",
                    listed_path.string(), error.message());
}

}  // namespace

Result<std::vector<fs::path>> expand_path_pattern(const fs::path& directory,
                                                  const std::string& pattern) {
  const std::vector literal_paths = {directory / pattern};
  if (std::error_code error; fs::exists(literal_paths[0], error)) return literal_paths;
  const fs::path pattern_path(pattern);
  std::vector paths = {pattern_path.is_absolute() ? pattern_path.root_path() : directory};
  for (const fs::path& name_pattern : pattern_path.relative_path()) {
    for (const fs::path& parent : std::exchange(paths, {})) {
      RETURN_IF_ERROR(append_matches(parent, name_pattern, paths));
    }
  }
  std::ranges::sort(paths);
  return paths.empty() ? literal_paths : paths;
}

}  // namespace parareal::netcdf
