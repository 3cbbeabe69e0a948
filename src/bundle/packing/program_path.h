// Finds programs as the user's shell does, and orders a model's PATH so that it finds the same.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "bundle/packing/bundle_config.h"

namespace parareal {

bool is_executable_file(const std::filesystem::path& path);

class ProgramPath {
 public:
  // Searches the PATH that `config` declares, or else that of this process.
  explicit ProgramPath(const BundleConfig& config);

  // Returns the empty path if there is no such program. An earlier select_program takes precedence.
  std::filesystem::path find_program(const std::string& name) const;
  void add_directory(const std::filesystem::path& directory);
  // Adds `directory`, from which the model must get `name`, unless that has one already.
  void select_program(const std::string& name, const std::filesystem::path& directory);
  // The added directories, then /usr/bin and /bin. One moves back only if it would hide a selected
  // program. Fails if no order selects them all.
  Result<std::string> format_variable() const;

 private:
  std::vector<std::filesystem::path> search_directories_;
  std::vector<std::filesystem::path> directories_;
  std::map<std::string, std::filesystem::path> directories_by_name_;
};

}  // namespace parareal
