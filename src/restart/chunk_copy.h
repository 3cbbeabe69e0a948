// Copies compressed NetCDF-4 variables without decoding them, which NetCDF's interface cannot do.
#pragma once

#include <filesystem>
#include <span>
#include <string>

namespace parareal::restart {

// Copies the stored chunks of `variable_names`, which the closed file at `target_path` defines
// without values. Returns false, and leaves that file unusable, after any failure or if a
// variable's type, chunk shape or filters differ. Requires the library's lock.
[[nodiscard]] bool copy_stored_chunks(const std::filesystem::path& source_path,
                                      const std::filesystem::path& target_path,
                                      std::span<const std::string> variable_names);

}  // namespace parareal::restart
