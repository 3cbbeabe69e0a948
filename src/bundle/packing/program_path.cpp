#include "bundle/packing/program_path.h"

#include <unistd.h>

#include <algorithm>
#include <cstdlib>

namespace parareal {

namespace fs = std::filesystem;

bool is_executable_file(const fs::path& path) {
  std::error_code ignored_error;
  return path.is_absolute() && fs::is_regular_file(path, ignored_error) &&
         access(path.c_str(), X_OK) == 0;
}

ProgramPath::ProgramPath(const BundleConfig& config) {
  if (config.variables.contains("PATH")) {
    std::ranges::copy(config.get_search_path("PATH"), std::back_inserter(search_directories_));
    return;
  }
  const char* value = std::getenv("PATH");
  for (const fs::path directory :
       split_search_path(value == nullptr || *value == '\0' ? "/usr/bin:/bin" : value)) {
    std::error_code ignored_error;
    search_directories_.push_back(
        directory.is_absolute() ? directory : fs::canonical(directory, ignored_error));
  }
}

fs::path ProgramPath::find_program(const std::string& name) const {
  if (directories_by_name_.contains(name)) return directories_by_name_.at(name) / name;
  // A directory that the shell does not search, such as that of $PARAREAL_PYTHON, comes last.
  for (const auto* directories : {&search_directories_, &directories_}) {
    for (const fs::path& directory : *directories) {
      if (is_executable_file(directory / name)) return directory / name;
    }
  }
  return {};
}

void ProgramPath::add_directory(const fs::path& directory) {
  if (std::ranges::count(directories_, directory) == 0) directories_.push_back(directory);
}

void ProgramPath::select_program(const std::string& name, const fs::path& directory) {
  add_directory(directory);
  if (name.find('/') == std::string::npos && is_executable_file(directory / name))
    directories_by_name_.try_emplace(name, directory);
}

Result<std::string> ProgramPath::format_variable() const {
  ProgramPath remaining = *this;
  for (const char* directory : {"/usr/bin", "/bin"}) remaining.add_directory(directory);
  const auto find_hidden_program = [&](const fs::path& directory) -> fs::path {
    for (const auto& [name, own_directory] : remaining.directories_by_name_) {
      std::error_code ignored_error;
      // A virtual environment's interpreter is a link to another, so the files are not compared.
      if (is_executable_file(directory / name) &&
          !fs::equivalent(directory, own_directory, ignored_error)) {
        return own_directory / name;
      }
    }
    return {};
  };
  std::string text;
  for (std::vector<fs::path>& directories = remaining.directories_; !directories.empty();) {
    const auto next = std::ranges::find(directories, fs::path(), find_hidden_program);
    if (next == directories.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "no order of the model's PATH selects all its programs, since {} hides "
                        "{}; declare variables.PATH",
                        directories.front().string(),
                        find_hidden_program(directories.front()).string());
    }
    text += (text.empty() ? "" : ":") + next->string();
    std::erase_if(remaining.directories_by_name_,
                  [&](const auto& entry) { return entry.second == *next; });
    directories.erase(next);
  }
  return text;
}

}  // namespace parareal
