// Reads what the dynamic loader uses of an ELF file.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal {

// All members are empty for a file that is not a dynamically linked ELF file.
struct ElfDependencies {
  std::string interpreter;                // PT_INTERP, which only programs have.
  std::vector<std::string> libraries;     // DT_NEEDED
  std::vector<std::string> search_paths;  // DT_RPATH and DT_RUNPATH, each after its tag.
  int machine = 0;

  auto operator<=>(const ElfDependencies&) const = default;
};

struct ElfSymbols {
  std::set<std::string> exported_names;
  std::set<std::string> variable_names;  // Those of exported_names that are data.
  // Those that the loader looks up in the process's global scope to apply a relocation.
  std::set<std::string> referenced_names;
  std::set<std::string> unversioned_names;  // Those of referenced_names that match any version.
};

Result<ElfDependencies> read_elf_dependencies(const std::filesystem::path& path);
Result<ElfSymbols> read_elf_symbols(const std::filesystem::path& path);

}  // namespace parareal
