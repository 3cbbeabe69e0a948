// The private directories in which models write.
#pragma once

#include <filesystem>
#include <vector>

#include "common/result.h"

namespace parareal {

// The absolute path of TMPDIR, or else /tmp.
std::filesystem::path get_temporary_root();

// Makes the path of each later scratch directory of this process begin with `prefix`, so that
// its parent process can remove them if it is killed. The default is under get_temporary_root().
void set_scratch_prefix(std::filesystem::path prefix);
// Also creates its get_shared_memory_path, if possible.
Result<std::filesystem::path> create_scratch_directory();
// For MPI's segments.
std::filesystem::path get_shared_memory_path(const std::filesystem::path& scratch_directory);
// Skips another user's directory: other users can create any name in a shared parent.
void remove_own_directory(const std::filesystem::path& path);
// Both remove the shared memory too, and skip another user's directories.
void remove_scratch_directory(const std::filesystem::path& directory);
void remove_scratch_directories(const std::filesystem::path& prefix);
// For several prefixes with one parent, which is read only once.
void remove_scratch_directories(const std::vector<std::filesystem::path>& prefixes);

}  // namespace parareal
