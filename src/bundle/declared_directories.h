// The installed directories that a bundle contains whole.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace parareal {

struct DeclaredDirectories {
  std::set<std::string> paths;  // Canonical and absolute.
  // What the bundle omits from them, for is_excluded_path.
  std::vector<std::string> excluded_patterns;

  // Whether the absolute `path` is one of `paths`, or lies under one.
  bool contains(std::string_view path) const;
  bool operator==(const DeclaredDirectories&) const = default;
};

// Applies the `exclude` key of NAME.bundle.toml. `path` is absolute in the environment layer, and
// relative in the model layer.
bool is_excluded_path(const std::filesystem::path& path, const std::vector<std::string>& patterns);

}  // namespace parareal
