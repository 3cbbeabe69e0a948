#include "bundle/packing/environment_tree.h"

#include "bundle/bundle.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

bool is_reserved_path(const fs::path& path) {
  return path.has_relative_path() && is_reserved_directory_name(std::next(path.begin())->native());
}

// Whether a link dangles, is in a cycle, or leads to a path such as /dev/null.
bool is_unusable_link(const fs::path& path) {
  std::error_code error;
  if (!fs::is_symlink(path, error)) return false;
  const fs::path target = fs::canonical(path, error);
  return error || is_reserved_path(target);
}

}  // namespace

Result<void> EnvironmentTree::add_path(const fs::path& path) {
  // This also refuses a cycle of links, on which resolve_path would not terminate.
  const Result<struct stat> status = get_file_status(path);
  RETURN_IF_ERROR(status);
  const Result<fs::path> canonical_path = resolve_path(path);
  RETURN_IF_ERROR(canonical_path);
  if (!S_ISDIR(status->st_mode))
    return tree_.add_file(canonical_path->relative_path(), *canonical_path, *status);

  if (!listed_directories_.insert(*canonical_path).second) return {};
  RETURN_IF_ERROR(tree_.add_directory(canonical_path->relative_path()));
  const auto names = list_child_names(*canonical_path);
  RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    const fs::path child = *canonical_path / name;
    if (excluded_paths_.contains(child) || config_.is_excluded(child) || is_unusable_link(child))
      continue;
    RETURN_IF_ERROR(add_path(child));
  }
  return {};
}

Result<void> EnvironmentTree::add_declared_path(const fs::path& path) {
  listed_directories_.clear();
  RETURN_IF_ERROR(add_path(path));
  // A directory sorts before its descendants. Links can lead to directories outside `path`.
  for (const std::string& directory : listed_directories_) {
    if (!declared_directories_.contains(directory)) declared_directories_.paths.insert(directory);
  }
  return {};
}

DeclaredDirectories EnvironmentTree::get_declared_directories() const {
  if (declared_directories_.paths.empty()) return {};
  DeclaredDirectories directories{declared_directories_.paths, config_.excluded_patterns};
  for (const std::string& path : excluded_paths_) {
    if (directories.contains(path)) directories.excluded_patterns.push_back(path);
  }
  return directories;
}

Result<void> EnvironmentTree::add_relocated_file(const fs::path& path,
                                                 const fs::path& source_path) {
  const Result<struct stat> status = get_file_status(source_path);
  RETURN_IF_ERROR(status);
  std::error_code ignored_error;
  if (fs::exists(path, ignored_error)) {
    if (fs::equivalent(path, source_path, ignored_error)) return add_path(path);
    return make_error(ErrorCode::kInvalidArgument,
                      "the model would find {} as {}, which is another file on this machine",
                      source_path.string(), path.string());
  }
  fs::path ancestor = path.parent_path();
  while (!fs::exists(ancestor, ignored_error)) ancestor = ancestor.parent_path();
  const Result<fs::path> canonical_ancestor = resolve_path(ancestor);
  RETURN_IF_ERROR(canonical_ancestor);
  return tree_.add_file(canonical_ancestor->relative_path() / path.lexically_relative(ancestor),
                        source_path, *status);
}

Result<fs::path> EnvironmentTree::resolve_path(const fs::path& path) {
  if (!path.has_relative_path()) return fs::path("/");
  if (const auto known = canonical_paths_.find(path); known != canonical_paths_.end())
    return known->second;
  Result<fs::path> resolved = resolve_path(path.parent_path());
  RETURN_IF_ERROR(resolved);
  RETURN_IF_ERROR(tree_.add_directory(resolved->relative_path()));
  const fs::path name = path.filename();
  if (name == "..") return resolved->parent_path();
  if (name.empty() || name == ".") return resolved;

  *resolved /= name;
  if (is_reserved_path(*resolved)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is reserved for the model's host; move the files under it elsewhere",
                      resolved->string());
  }
  std::error_code ignored_error;
  if (fs::is_symlink(*resolved, ignored_error)) resolved = resolve_link(*resolved);
  if (resolved) canonical_paths_[path] = *resolved;
  return resolved;
}

Result<fs::path> EnvironmentTree::resolve_link(const fs::path& link_path) {
  std::error_code error;
  const fs::path target = link_path.parent_path() / fs::read_symlink(link_path, error);
  if (error)
    return make_error(ErrorCode::kIo, "cannot read {}: {}", link_path.string(), error.message());
  Result<fs::path> canonical_target = resolve_path(target);
  RETURN_IF_ERROR(canonical_target);
  // A manifest has only relative targets, with ".." only at their start.
  RETURN_IF_ERROR(tree_.add_link(link_path.relative_path(),
                                 canonical_target->lexically_relative(link_path.parent_path())));
  return canonical_target;
}

}  // namespace parareal
