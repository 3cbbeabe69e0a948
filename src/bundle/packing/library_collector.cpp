#include "bundle/packing/library_collector.h"

#include <elf.h>

#include <algorithm>

#include "bundle/bundle.h"
#include "bundle/packing/symbol_conflicts.h"
#include "common/parallel_loop.h"

namespace parareal {
namespace {

namespace fs = std::filesystem;

bool is_program_or_library(const std::string& path, const LayerFile& file) {
  return file.kind == ManifestEntry::Kind::kExecutable ||
         (!file.source_path.empty() &&
          (path.ends_with(".so") || path.find(".so.") != std::string::npos));
}

// `path` is canonical.
bool is_declared_path(const fs::path& path, const BundleConfig& config) {
  return std::ranges::any_of(config.paths, [&](const std::string& text) {
    std::error_code error;
    const fs::path prefix = fs::canonical(text, error);
    return text.starts_with('/') && !error &&
           std::ranges::mismatch(prefix, path).in1 == prefix.end();
  });
}

}  // namespace

Result<void> LibraryCollector::add_host_libraries() {
  const Result<LibraryClosure> closure = resolve_libraries(source_, {"/bin/sh", "/bin/sh"});
  RETURN_IF_ERROR(closure);
  for (const auto& [path, source_path] : closure->libraries) {
    if (path.filename() != "libc.so.6") continue;
    host_libraries_ = {path, path.parent_path() / "libm.so.6", kDynamicLoaderPath};
    for (const fs::path& library : host_libraries_)
      RETURN_IF_ERROR(add_library({library, library}));
    // pthread_exit and pthread_cancel open this library.
    const fs::path unwinder_path = path.parent_path() / "libgcc_s.so.1";
    std::error_code ignored_error;
    if (!fs::exists(unwinder_path, ignored_error)) return {};
    return add_library({unwinder_path, unwinder_path});
  }
  return make_error(ErrorCode::kInvalidArgument, "/bin/sh does not use libc.so.6; expected glibc");
}

Result<void> LibraryCollector::add_model_libraries() {
  std::vector<ResolvedFile> files;
  for (const auto& [path, file] : source_.tree.get_files()) {
    if (is_program_or_library(path, file))
      files.push_back({fs::path(kModelMountPath) / path, file.source_path});
  }
  const auto linked_files = add_closures(files);
  RETURN_IF_ERROR(linked_files);
  // No host loads a command, so its symbols are as they are outside a bundle.
  if (source_.is_command()) return refuse_missing_libraries(*linked_files);
  bool has_model = source_.is_python();
  for (const auto& [file, dependencies, closure] : *linked_files) {
    const bool is_model = file.get_model_layer_path() == source_.file_name;
    if (!is_model && !dependencies.interpreter.empty()) continue;
    RETURN_IF_ERROR(refuse_symbol_conflicts(file, closure.libraries, host_libraries_));
    if (!is_model) continue;
    has_model = true;
    if (closure.missing_names.empty()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} needs {}, which the dynamic loader does not find; link with -Wl,-rpath, "
                      "or set variables.LD_LIBRARY_PATH in {}",
                      source_.file_name, fmt::join(closure.missing_names, ", "),
                      source_.get_config_name());
  }
  if (has_model) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not a shared library for x86-64, or lacks its section headers",
                    source_.file_name);
}

// A script can point the loader to a library of the model layer.
Result<void> LibraryCollector::refuse_missing_libraries(
    const std::vector<LinkedFile>& files) const {
  std::set<std::string> own_names;
  for (const auto& [path, file] : source_.tree.get_files())
    own_names.insert(fs::path(path).filename());
  for (const auto& [file, dependencies, closure] : files) {
    if (dependencies.interpreter.empty()) continue;
    for (const std::string& name : closure.missing_names) {
      if (own_names.contains(name)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "{} needs {}, which the dynamic loader does not find; set "
                        "variables.LD_LIBRARY_PATH in {}, or exclude the program there",
                        file.source_path.string(), name, source_.get_config_name());
    }
  }
  return {};
}

Result<void> LibraryCollector::add_environment_libraries(const LayerTree& environment_layer) {
  std::vector<ResolvedFile> files;
  for (const auto& [path, file] : environment_layer.get_files()) {
    if (is_program_or_library(path, file) && covered_paths_.insert(file.source_path).second)
      files.push_back({file.source_path, file.source_path});
  }
  const auto linked_files = add_closures(files);
  RETURN_IF_ERROR(linked_files);
  for (const auto& [file, dependencies, closure] : *linked_files) {
    if (dependencies.interpreter.empty() && is_declared_path(file.source_path, source_.config) &&
        !is_packaged_library(file)) {
      RETURN_IF_ERROR(refuse_symbol_conflicts(file, closure.libraries, host_libraries_));
    }
  }
  return {};
}

Result<std::vector<LibraryCollector::LinkedFile>> LibraryCollector::add_closures(
    const std::vector<ResolvedFile>& files) {
  // The files of one directory that have equal dependencies need only one run of the loader.
  std::map<std::pair<fs::path, ElfDependencies>, size_t> group_indexes;
  std::vector<std::vector<LinkedFile>> groups;
  for (const ResolvedFile& file : files) {
    const Result<ElfDependencies> dependencies = read_elf_dependencies(file.source_path);
    RETURN_IF_ERROR(dependencies);
    if (dependencies->machine != EM_X86_64) continue;
    const auto [group, is_new] =
        group_indexes.try_emplace({file.bundle_path.parent_path(), *dependencies}, groups.size());
    if (is_new) groups.emplace_back();
    groups[group->second].push_back({file, *dependencies});
  }
  const auto resolve_group = [&](int index) -> Result<void> {
    // The loader would execute a static program instead of listing its libraries.
    if (groups[index].front().dependencies.libraries.empty()) return {};
    const Result<LibraryClosure> closure = resolve_libraries(source_, groups[index].front().file);
    RETURN_IF_ERROR(closure);
    for (LinkedFile& member : groups[index]) member.closure = *closure;
    return {};
  };
  RETURN_IF_ERROR(run_parallel_loop(std::ssize(groups), get_packing_thread_count(), resolve_group));

  std::vector<LinkedFile> linked_files;
  for (std::vector<LinkedFile>& group : groups) {
    RETURN_IF_ERROR(add_closure(group.front()));
    std::ranges::move(group, std::back_inserter(linked_files));
  }
  return linked_files;
}

Result<void> LibraryCollector::add_closure(const LinkedFile& linked_file) {
  const auto& [file, dependencies, closure] = linked_file;
  std::error_code ignored_error;
  if (dependencies.interpreter.starts_with('/') &&
      fs::exists(dependencies.interpreter, ignored_error))
    RETURN_IF_ERROR(add_library({dependencies.interpreter, dependencies.interpreter}));
  bool may_need_cache = false;
  for (const ResolvedFile& library : closure.libraries) {
    may_need_cache |= !added_library_paths_.contains(library.bundle_path) &&
                      library.bundle_path.parent_path() != host_libraries_.front().parent_path();
    RETURN_IF_ERROR(add_library(library));
  }
  if (!may_need_cache) return {};
  // The loader's cache changes with every installed package, so a bundle has it only if it needs
  // it.
  const auto uncached_closure = resolve_libraries(source_, file, LoaderCache::kIgnored);
  RETURN_IF_ERROR(uncached_closure);
  if (*uncached_closure == closure) return {};
  return environment_.add_path("/etc/ld.so.cache");
}

Result<void> LibraryCollector::add_library(const ResolvedFile& library) {
  if (!added_library_paths_.insert(library.bundle_path).second) return {};
  if (const fs::path path = library.get_model_layer_path(); !path.empty()) {
    // The path may already resolve through a link to a directory of the layer.
    for (fs::path parent = path.parent_path(); !parent.empty(); parent = parent.parent_path()) {
      const auto& files = source_.tree.get_files();
      if (files.contains(parent) && files.at(parent).kind == ManifestEntry::Kind::kLink) return {};
    }
    const Result<struct stat> status = get_file_status(library.source_path);
    RETURN_IF_ERROR(status);
    return source_.tree.add_file(path, library.source_path, *status);
  }
  std::error_code ignored_error;
  covered_paths_.insert(fs::canonical(library.source_path, ignored_error));
  if (library.bundle_path == library.source_path) return environment_.add_path(library.source_path);
  return environment_.add_relocated_file(library.bundle_path, library.source_path);
}

}  // namespace parareal
