// The incomplete output of a command, for the cases in which no destructor removes it: a fatal
// signal, or the death of the forked process that writes it.
#pragma once

#include <filesystem>

namespace parareal::cli {

// Creates the list, which processes that are forked later share. Call it before any thread starts.
void create_temporary_path_list();
// `path` is absolute, is from add_temporary_suffix, and is a file or a directory of files.
void register_temporary_path(const std::filesystem::path& path);
// Removes the registered paths that still exist. Async-signal-safe. Does nothing in a forked
// process.
void remove_temporary_paths();

}  // namespace parareal::cli
