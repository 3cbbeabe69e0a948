// The environment variables under which a loaded model, and each program that it starts, runs.
#pragma once

#include <filesystem>

namespace parareal {

// Confines MPI launchers to this host, and leaves the choice of cores to the kernel. Call it before
// a model is loaded.
void set_model_environment();

// Creates the private `directory` for TMPDIR, and get_shared_memory_path(directory) for MPI.
void use_temporary_directories(const std::filesystem::path& directory);

inline constexpr const char* kSharedMemoryRoot = "/dev/shm";
inline std::filesystem::path get_shared_memory_path(const std::filesystem::path& directory) {
  return kSharedMemoryRoot / directory.filename();
}

}  // namespace parareal
