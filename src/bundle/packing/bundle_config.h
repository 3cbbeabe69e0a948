// NAME.bundle.toml, which docs/bundles.md describes.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal {

struct BundleConfig {
  std::vector<std::string> paths;
  std::vector<std::string> programs;
  std::vector<std::string> python_packages;
  std::vector<std::string> excluded_patterns;
  std::map<std::string, std::string> variables;
  bool is_cpu_independent = false;

  // `path` is absolute in the environment layer, and relative in the model layer.
  bool is_excluded(const std::filesystem::path& path) const;
  // Returns the non-empty elements of a declared variable such as PATH.
  std::vector<std::string> get_search_path(const std::string& variable_name) const;
};

// A missing file gives the defaults.
Result<BundleConfig> read_bundle_config(const std::filesystem::path& path);
std::vector<std::string> split_search_path(std::string_view text);

}  // namespace parareal
