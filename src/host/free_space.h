// Detects that a model's writes may have failed for lack of space. Many programs, such as those of
// gfortran, ignore a failed write and report success.
#pragma once

#include <filesystem>

#include "common/result.h"

namespace parareal::host {

// Fails with kResourceExhausted if the file system of `directory`, or the quota of this process's
// user or group on it, is almost full. Writes nothing.
Result<void> check_free_space(const std::filesystem::path& directory);
// Writes a small file, for the quotas that only a server knows, as on NFS.
Result<void> probe_free_space(const std::filesystem::path& directory);

}  // namespace parareal::host
