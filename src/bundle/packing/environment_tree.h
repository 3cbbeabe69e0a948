// Copies files of this machine into an environment layer, at their absolute paths.
#pragma once

#include <set>

#include "bundle/declared_directories.h"
#include "bundle/packing/bundle_config.h"
#include "bundle/packing/layer_tree.h"

namespace parareal {

class EnvironmentTree {
 public:
  // Both arguments outlive this object.
  EnvironmentTree(LayerTree& tree, const BundleConfig& config) : tree_(tree), config_(config) {}

  // Adds a file or a whole directory, and each link on the way to it or in it, with its target.
  Result<void> add_path(const std::filesystem::path& path);
  // Also records the directories that it adds whole.
  Result<void> add_declared_path(const std::filesystem::path& path);
  DeclaredDirectories get_declared_directories() const;
  // Adds the file `source_path` under another absolute path.
  Result<void> add_relocated_file(const std::filesystem::path& path,
                                  const std::filesystem::path& source_path);
  // Omits this canonical path from the directories that are added afterwards.
  void exclude_path(const std::filesystem::path& path) { excluded_paths_.insert(path); }

 private:
  // Adds the directories and links that resolving `path` visits, and returns its canonical form.
  Result<std::filesystem::path> resolve_path(const std::filesystem::path& path);
  Result<std::filesystem::path> resolve_link(const std::filesystem::path& link_path);

  LayerTree& tree_;
  const BundleConfig& config_;
  std::set<std::string> excluded_paths_;
  std::set<std::string> listed_directories_;
  DeclaredDirectories declared_directories_;
  std::map<std::string, std::filesystem::path> canonical_paths_;
};

}  // namespace parareal
