// Finds the programs that a model's file names.
#pragma once

#include <filesystem>
#include <set>
#include <string_view>

namespace parareal {

bool is_elf_file(const std::filesystem::path& path);

// The programs and dangling links under `directory` of which each path component is a word of
// `content`. Model IDs depend on this rule.
std::set<std::filesystem::path> find_named_programs(std::string_view content,
                                                    const std::filesystem::path& directory);

// The programs beside the file `path` that its `content` names or, in Python, imports.
std::set<std::filesystem::path> find_adjacent_programs(std::string_view content,
                                                       const std::filesystem::path& path);

// If the library with `content` starts processes, the executables under `directory` whose names a
// compiler may have stored in it, as immediate operands or without a terminator.
std::set<std::filesystem::path> find_inlined_programs(std::string_view content,
                                                      const std::filesystem::path& directory);

}  // namespace parareal
