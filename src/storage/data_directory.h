// Exclusive use of a node's data directory.
#pragma once

#include <chrono>
#include <filesystem>

#include "common/file.h"

namespace parareal {

inline constexpr const char* kMetadataFileName = "metadata.sqlite";
inline constexpr const char* kBlobDirectoryName = "blobs";

// Creates the directory if needed, makes its path durable, and locks it until the returned
// descriptor is closed. Fails with kConflict if another process holds the lock for longer than
// `timeout`. The timeout lets a killed predecessor finish exiting.
Result<FileDescriptor> lock_data_directory(const std::filesystem::path& directory,
                                           std::chrono::milliseconds timeout);
// Whether any process holds that lock. Writes nothing.
bool is_data_directory_locked(const std::filesystem::path& directory);

}  // namespace parareal
