#include "bundle/packing/symbol_conflicts.h"

#include <algorithm>

#include "bundle/packing/elf_file.h"

namespace parareal {

namespace fs = std::filesystem;

bool is_packaged_library(const ResolvedFile& library) {
  if (library.bundle_path != library.source_path) return false;
  std::error_code ignored_error;
  fs::path path = fs::weakly_canonical(library.source_path, ignored_error);
  for (const char* prefix : {"/lib/", "/lib64/", "/usr/lib/", "/usr/lib64/"}) {
    if (path.native().starts_with(prefix)) return true;
  }
  for (; path.has_relative_path(); path = path.parent_path()) {
    if (fs::exists(path / "conda-meta", ignored_error)) return true;
  }
  return false;
}

Result<void> refuse_symbol_conflicts(const ResolvedFile& library,
                                     std::span<const ResolvedFile> dependencies,
                                     std::span<const fs::path> host_libraries) {
  std::vector<fs::path> model_libraries = {library.source_path};
  for (const ResolvedFile& dependency : dependencies) {
    if (!is_packaged_library(dependency)) model_libraries.push_back(dependency.source_path);
  }
  std::map<std::string, std::string> exporter_names;
  std::set<std::string> referenced_names;
  std::set<std::string> unversioned_names;  // Also those of the packaged libraries.
  for (const fs::path& path : model_libraries) {
    Result<ElfSymbols> symbols = read_elf_symbols(path);
    RETURN_IF_ERROR(symbols);
    for (const std::string& name : symbols->exported_names)
      exporter_names.try_emplace(name, path.filename());
    referenced_names.merge(symbols->referenced_names);
    unversioned_names.merge(symbols->unversioned_names);
  }

  // A packaged library may define one of libc's names on purpose, as libtirpc and libbsd do. But
  // none means its variable to be one of libc's functions.
  std::map<std::string, std::string> variable_exporter_names;
  for (const ResolvedFile& dependency : dependencies) {
    if (!is_packaged_library(dependency) ||
        std::ranges::count(host_libraries, dependency.source_path) > 0)
      continue;
    const Result<ElfSymbols> symbols = read_elf_symbols(dependency.source_path);
    RETURN_IF_ERROR(symbols);
    for (const std::string& name : symbols->variable_names)
      variable_exporter_names.try_emplace(name, dependency.source_path.filename());
    unversioned_names.insert(symbols->unversioned_names.begin(), symbols->unversioned_names.end());
  }

  std::vector<std::string> conflicts;
  for (const fs::path& path : host_libraries) {
    const Result<ElfSymbols> symbols = read_elf_symbols(path);
    RETURN_IF_ERROR(symbols);
    for (const std::string& name : symbols->exported_names) {
      if (variable_exporter_names.contains(name) && unversioned_names.contains(name) &&
          !symbols->variable_names.contains(name)) {
        exporter_names.insert(variable_exporter_names.extract(name));
        referenced_names.insert(name);
      }
      if (!exporter_names.contains(name) || referenced_names.erase(name) == 0) continue;
      conflicts.push_back(fmt::format("the symbol '{}' of {} conflicts with that of {}", name,
                                      exporter_names.at(name), path.filename().string()));
    }
  }
  if (conflicts.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{}, which would replace it; rename it, make it static or hidden, or link the "
                    "code that defines and uses it into one library with -Wl,-Bsymbolic",
                    fmt::join(conflicts, ", and "));
}

}  // namespace parareal
