#include "bundle/packing/python_search_path.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace parareal {
namespace {

namespace fs = std::filesystem;
using Strings = std::vector<std::string>;

// The directory of the first bundled module of each name on `directories`.
std::map<std::string, fs::path> locate_modules(const Strings& directories, const LayerTree& layer) {
  std::map<std::string, fs::path> locations;
  for (const std::string& text : directories) {
    std::error_code error;
    const fs::path directory = fs::canonical(text, error);
    const Result<Strings> file_names = list_child_names(directory);
    if (error || !file_names) continue;
    for (const std::string& file_name : *file_names) {
      const fs::path path = directory / file_name;
      const bool is_module = file_name.ends_with(".py") || file_name.ends_with(".so") ||
                             fs::exists(path / "__init__.py", error);
      if (is_module && layer.get_files().contains(path.relative_path()))
        locations.try_emplace(file_name.substr(0, file_name.find('.')), directory);
    }
  }
  return locations;
}

Result<void> check_precedence(const PythonEnvironment& python, const Strings& directories,
                              const LayerTree& layer) {
  const auto own_locations = locate_modules(python.system_paths, layer);
  for (const auto& [name, directory] : locate_modules(directories, layer)) {
    if (!own_locations.contains(name) || own_locations.at(name) == directory) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} imports {} from {}, but another interpreter of the bundle needs that of "
                      "{}; use one interpreter in the #! lines of all scripts, or exclude the "
                      "others",
                      python.interpreter.string(), name, own_locations.at(name).string(),
                      directory.string());
  }
  return {};
}

}  // namespace

Result<void> set_python_variables(std::span<const PythonEnvironment> pythons,
                                  const BundleConfig& config, const LayerTree& layer,
                                  std::map<std::string, std::string>& variables) {
  const bool is_shared = std::ranges::any_of(pythons, [&](const PythonEnvironment& python) {
    return python.system_paths != pythons.front().system_paths;
  });
  Strings directories = config.get_search_path("PYTHONPATH");
  for (const PythonEnvironment& python : pythons) {
    // Its own .pth files are bundled.
    if (is_shared && python.is_self_contained) continue;
    for (const std::string& directory : python.search_paths) {
      // Each interpreter decides for itself whether it reads a user site, and which.
      if (is_shared && directory == python.user_site) {
        variables.try_emplace("PYTHONUSERBASE", python.user_base);
      } else if (std::ranges::count(directories, directory) == 0) {
        directories.push_back(directory);
      }
    }
  }
  if (!directories.empty()) variables["PYTHONPATH"] = fmt::to_string(fmt::join(directories, ":"));
  if (!is_shared) return {};
  for (const PythonEnvironment& python : pythons)
    RETURN_IF_ERROR(check_precedence(python, directories, layer));
  return {};
}

}  // namespace parareal
