// Copies compressed NetCDF-4 variables without decoding them, which NetCDF's interface cannot do.
#pragma once

#include <filesystem>
#include <span>
#include <string>

namespace parareal::restart {

enum class ChunkCopyStatus {
  kCopied,
  kIncompatible,  // A variable's type, chunk shape or filters differ. That depends on no I/O error.
  kFailed,
};

// Copies the stored chunks of `variable_names`, which the closed file at `target_path` defines
// without values. That file is usable only after kCopied. Requires the library's lock.
[[nodiscard]] ChunkCopyStatus copy_stored_chunks(const std::filesystem::path& source_path,
                                                 const std::filesystem::path& target_path,
                                                 std::span<const std::string> variable_names);

}  // namespace parareal::restart
