#include "bundle/model_directory.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cctype>
#include <cstdlib>
#include <map>
#include <ranges>
#include <set>

namespace parareal {
namespace {

namespace fs = std::filesystem;

std::map<std::string, std::set<std::string>> list_model_sources(const fs::path& directory) {
  std::map<std::string, std::set<std::string>> sources;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const std::string file_name = entry->path().filename();
    const std::string name = file_name.substr(0, file_name.find('.'));
    // Nodes publish the names, as UTF-8 text.
    const auto is_allowed = [](unsigned char character) {
      return std::isalnum(character) != 0 || character == '-' || character == '_';
    };
    if (name.empty() || !std::ranges::all_of(name, is_allowed)) continue;
    for (const char* suffix : {".so", ".model.py"}) {
      std::error_code ignored_error;
      if (file_name == name + suffix ||
          (file_name == name && fs::exists(entry->path() / (name + suffix), ignored_error))) {
        sources[name].insert(entry->path());
      }
    }
  }
  return sources;
}

}  // namespace

fs::path get_default_model_directory() {
  if (const char* directory = std::getenv("PARAREAL_MODEL_DIRECTORY")) return directory;
  std::error_code ignored_error;
  const fs::path executable = fs::read_symlink("/proc/self/exe", ignored_error);
  return executable.parent_path().parent_path() / "lib/parareal/models";
}

std::vector<std::string> list_model_names(const fs::path& directory) {
  const auto sources = list_model_sources(directory);
  const auto names = std::views::keys(sources);
  return {names.begin(), names.end()};
}

Result<fs::path> find_model_source(const fs::path& directory, const std::string& name) {
  const auto sources = list_model_sources(directory);
  const auto entry = sources.find(name);
  if (entry == sources.end()) {
    return make_error(ErrorCode::kNotFound,
                      "model.name={:?} is not installed in {}; expected model.source, ocean-heat "
                      "or one of: {}",
                      name, directory.string(), fmt::join(std::views::keys(sources), ", "));
  }
  if (entry->second.size() == 1) return fs::path(*entry->second.begin());
  return make_error(ErrorCode::kInvalidArgument,
                    "model.name={:?} is ambiguous; expected only one of {}", name,
                    fmt::join(entry->second, " and "));
}

}  // namespace parareal
