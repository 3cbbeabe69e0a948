#include "bundle/declared_directories.h"

#include <fnmatch.h>

#include <algorithm>

namespace parareal {

bool DeclaredDirectories::contains(std::string_view path) const {
  for (; path.starts_with('/'); path = path.substr(0, path.rfind('/'))) {
    if (paths.contains(std::string(path))) return true;
  }
  return false;
}

bool is_excluded_path(const std::filesystem::path& path, const std::vector<std::string>& patterns) {
  // Python rewrites these directories whenever it imports a module.
  if (path.filename() == "__pycache__") return true;
  return std::ranges::any_of(patterns, [&](const std::string& pattern) {
    const bool is_name_pattern = path.is_relative() && pattern.find('/') == std::string::npos;
    const std::filesystem::path subject = is_name_pattern ? path.filename() : path;
    return fnmatch(pattern.c_str(), subject.c_str(), FNM_PATHNAME) == 0;
  });
}

}  // namespace parareal
