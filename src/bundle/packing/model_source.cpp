#include "bundle/packing/model_source.h"

#include <algorithm>
#include <set>

#include "bundle/bundle.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

// Returns the empty string if the file is not a model's.
std::string get_model_name(std::string_view file_name) {
  for (const std::string_view suffix : {".so", ".model.py"}) {
    if (file_name.ends_with(suffix))
      return std::string(file_name.substr(0, file_name.size() - suffix.size()));
  }
  return "";
}

Result<std::string> select_model_file(std::vector<std::string> file_names,
                                      const std::string& model_name) {
  std::erase_if(file_names, [&](const std::string& file_name) {
    const std::string name = get_model_name(file_name);
    return name.empty() || (!model_name.empty() && name != model_name);
  });
  if (file_names.size() == 1) return file_names.front();
  if (file_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a file {0}.so or {0}.model.py, or a directory that has one",
                      model_name.empty() ? "NAME" : model_name);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} could each be the model; select one with model.name or model.source",
                    fmt::join(file_names, ", "));
}

class ModelCollector {
 public:
  explicit ModelCollector(ModelSource& source) : source_(source) {}

  // `roots` are normalized paths under the source's directory, which is the empty path.
  Result<void> add_roots(const std::set<fs::path>& roots) {
    for (const fs::path& root : roots) RETURN_IF_ERROR(add_path(root));
    // A link is kept if its target is in the layer, and is otherwise replaced by a copy. Both give
    // the model the same bytes, wherever the link's target is on this machine.
    std::error_code error;
    const fs::path canonical_directory = fs::canonical(source_.directory, error);
    const auto& files = source_.tree.get_files();
    std::vector<fs::path> external_links;
    while (!links_.empty()) {
      const fs::path path = links_.extract(links_.begin()).value();
      fs::path target =
          fs::canonical(source_.directory / path, error).lexically_relative(canonical_directory);
      // A declared path beneath the link has made it a directory already.
      if (error || files.contains(path) || (target != "." && !files.contains(target))) {
        external_links.push_back(path);
        continue;
      }
      if (target == ".") target.clear();
      RETURN_IF_ERROR(
          source_.tree.add_link(path, ("/" / target).lexically_relative("/" / path.parent_path())));
      // The layer may have only some files of a directory.
      RETURN_IF_ERROR(add_path(target));
    }
    follows_links_ = true;
    for (const fs::path& path : external_links) RETURN_IF_ERROR(add_path(path));
    return {};
  }

 private:
  Result<void> add_path(const fs::path& path) {
    const fs::path source_path = source_.directory / path;
    std::error_code ignored_error;
    if (is_within_kept_link(path) || (!follows_links_ && !visited_paths_.insert(path).second))
      return {};
    if (!follows_links_ && path != source_.file_name &&
        fs::is_symlink(source_path, ignored_error)) {
      links_.insert(path);
      return {};
    }
    const Result<struct stat> status = get_file_status(source_path);
    RETURN_IF_ERROR(status);
    if (!S_ISDIR(status->st_mode)) return source_.tree.add_file(path, source_path, *status);

    const std::pair directory_id(status->st_dev, status->st_ino);
    if (!ancestor_ids_.insert(directory_id).second) {
      return make_error(ErrorCode::kInvalidArgument, "{} is in a cycle of symbolic links",
                        source_path.string());
    }
    RETURN_IF_ERROR(source_.tree.add_directory(path));
    const auto names = list_child_names(source_path);
    RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (!is_omitted(path / name)) RETURN_IF_ERROR(add_path(path / name));
    }
    ancestor_ids_.erase(directory_id);
    return {};
  }

  bool is_within_kept_link(fs::path path) const {
    for (const auto& files = source_.tree.get_files(); !path.empty(); path = path.parent_path()) {
      if (files.contains(path) && files.at(path).kind == ManifestEntry::Kind::kLink) return true;
    }
    return false;
  }

  // A virtual or conda environment works only at its absolute path, in the environment layer.
  bool is_omitted(const fs::path& path) const {
    std::error_code ignored_error;
    return source_.config.is_excluded(path) || path.filename() == ".git" ||
           fs::exists(source_.directory / path / "pyvenv.cfg", ignored_error) ||
           fs::exists(source_.directory / path / "conda-meta", ignored_error);
  }

  ModelSource& source_;
  bool follows_links_ = false;
  std::set<fs::path> links_;
  std::set<fs::path> visited_paths_;
  std::set<std::pair<dev_t, ino_t>> ancestor_ids_;
};

Result<std::set<fs::path>> list_roots(const ModelSource& source, bool is_whole_directory) {
  std::set<fs::path> roots = {source.file_name};
  if (is_whole_directory) roots.emplace();
  std::error_code ignored_error;
  if (exists(fs::symlink_status(source.directory / (source.name + ".d"), ignored_error)))
    roots.emplace(source.name + ".d");
  for (const std::string& text : source.config.paths) {
    if (text.starts_with('/')) continue;
    const fs::path path = (fs::path(text) / "").lexically_normal();
    if (*path.begin() == "..") {
      return make_error(ErrorCode::kInvalidArgument,
                        "the path '{}' in {} is outside the model's directory; use an absolute "
                        "path, or a symbolic link in {}.d",
                        text, source.get_config_name(), source.name);
    }
    roots.insert(path.parent_path());
  }
  return roots;
}

Result<ModelSource> collect_files(ModelSource source, bool is_whole_directory) {
  RETURN_IF_ERROR(validate_model_name(source.name));
  Result<BundleConfig> config = read_bundle_config(source.directory / source.get_config_name());
  RETURN_IF_ERROR(config);
  source.config = *std::move(config);
  const auto roots = list_roots(source, is_whole_directory);
  RETURN_IF_ERROR(roots);
  RETURN_IF_ERROR(ModelCollector(source).add_roots(*roots));
  return source;
}

}  // namespace

Result<ModelSource> read_model_source(const fs::path& source_path, const std::string& model_name) {
  const Result<struct stat> status = get_file_status(source_path);
  RETURN_IF_ERROR(status);
  const bool is_directory = S_ISDIR(status->st_mode);
  const auto file_names = is_directory ? list_child_names(source_path)
                                       : Result(std::vector{source_path.filename().string()});
  RETURN_IF_ERROR(file_names);
  const Result<std::string> file_name = select_model_file(*file_names, model_name);
  RETURN_IF_ERROR(file_name);

  const fs::path absolute_path = fs::absolute(source_path);
  return collect_files({get_model_name(*file_name),
                        is_directory ? absolute_path : absolute_path.parent_path(), *file_name},
                       is_directory);
}

Result<ModelSource> read_command_source(const fs::path& directory, const std::string& model_name,
                                        const std::string& command_program) {
  if (std::error_code ignored_error; !fs::is_directory(directory, ignored_error))
    return make_error(ErrorCode::kInvalidArgument, "expected a directory as model.directory");
  return collect_files({.name = model_name,
                        .directory = fs::absolute(directory),
                        .file_name = "",
                        .command_program = command_program},
                       /*is_whole_directory=*/true);
}

Result<void> add_model_files(ModelSource& source, const std::vector<std::string>& names) {
  std::set<fs::path> roots(names.begin(), names.end());
  std::erase_if(roots, [&](const fs::path& path) { return source.config.is_excluded(path); });
  return ModelCollector(source).add_roots(roots);
}

}  // namespace parareal
