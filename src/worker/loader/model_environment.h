// The environment variables under which a loaded model, and each program that it starts, runs.
#pragma once

#include <filesystem>
#include <string_view>

#include "common/result.h"

namespace parareal {

// The variables that choose the threads of OpenMP and BLAS, on which a reduction's bits depend.
// A run without a pb::ModelFingerprint was stored by a release that inherited them. Its
// continuations have Problem.inherits_thread_variables.
enum class ThreadVariables { kFixed, kInherited };

// Confines MPI launchers to this host, and leaves the choice of cores to the kernel. Call it before
// a model is loaded.
void set_model_environment(ThreadVariables thread_variables);

// The absolute path of TMPDIR, or else /tmp.
std::filesystem::path get_temporary_root();
// The built-in model writes no files.
bool needs_temporary_directories(std::string_view model_name);
// A model must not run without it: it would share its scratch files with other solves.
Result<void> create_temporary_directory(const std::filesystem::path& directory);
// Makes that `directory` TMPDIR, and creates get_shared_memory_path(directory) for MPI.
void use_temporary_directories(const std::filesystem::path& directory);
// Removes both, unless they belong to another user.
void remove_temporary_directories(const std::filesystem::path& directory);

inline constexpr const char* kSharedMemoryRoot = "/dev/shm";
inline std::filesystem::path get_shared_memory_path(const std::filesystem::path& directory) {
  return kSharedMemoryRoot / directory.filename();
}

}  // namespace parareal
