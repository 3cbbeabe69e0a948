// Adds the shared libraries that a bundle's ELF files need.
#pragma once

#include "bundle/packing/elf_file.h"
#include "bundle/packing/environment_tree.h"
#include "bundle/packing/library_resolver.h"

namespace parareal {

class LibraryCollector {
 public:
  // Both arguments outlive this object.
  LibraryCollector(ModelSource& source, EnvironmentTree& environment)
      : source_(source), environment_(environment) {}

  // Adds what the model's host process and glibc itself load. Precedes the other methods.
  Result<void> add_host_libraries();
  // Refuses a model that lacks a library or has a symbol conflict.
  Result<void> add_model_libraries();
  // Covers the files that were added since the last call. A missing library is not an error here:
  // packages have optional modules, and modules that use a library which their loader has opened.
  // Refuses a symbol conflict in a library that `paths` declares.
  Result<void> add_environment_libraries(const LayerTree& environment_layer);

 private:
  struct LinkedFile {
    ResolvedFile file;
    ElfDependencies dependencies;
    LibraryClosure closure{};
  };

  // Returns those of `files` that are dynamically linked, and adds their libraries.
  Result<std::vector<LinkedFile>> add_closures(const std::vector<ResolvedFile>& files);
  Result<void> refuse_missing_libraries(const std::vector<LinkedFile>& files) const;
  Result<void> add_closure(const LinkedFile& linked_file);
  Result<void> add_library(const ResolvedFile& library);

  ModelSource& source_;
  EnvironmentTree& environment_;
  std::vector<std::filesystem::path> host_libraries_;
  std::set<std::string> added_library_paths_;
  // The canonical paths of the files whose libraries have been added.
  std::set<std::string> covered_paths_;
};

}  // namespace parareal
