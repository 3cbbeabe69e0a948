#include "netcdf/path_pattern.h"

#include <glob.h>

#include <string_view>

namespace parareal::netcdf {
namespace {

std::filesystem::path escape_characters(const std::string& text, std::string_view characters) {
  std::string escaped;
  for (const char character : text) {
    if (characters.find(character) != std::string_view::npos) escaped += '\\';
    escaped += character;
  }
  return escaped;
}

}  // namespace

std::vector<std::filesystem::path> expand_path_pattern(const std::filesystem::path& directory,
                                                       const std::string& pattern) {
  std::vector paths = {directory / pattern};
  if (std::error_code error; std::filesystem::exists(paths[0], error)) return paths;
  const std::filesystem::path escaped_pattern =
      escape_characters(directory, "\\[*?") / escape_characters(pattern, "\\[");
  glob_t matches{};
  if (glob(escaped_pattern.c_str(), 0, nullptr, &matches) == 0) {
    paths.assign(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
  }
  globfree(&matches);
  return paths;
}

}  // namespace parareal::netcdf
