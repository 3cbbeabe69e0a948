#pragma once

#include <filesystem>

#include "common/result.h"

namespace parareal {

// Creates or overwrites `target`, with the permissions of `source`. Does not fsync. Use it in place
// of std::filesystem::copy_file, which can report success for a short copy on a full file system.
Result<void> copy_whole_file(const std::filesystem::path& source,
                             const std::filesystem::path& target);

}  // namespace parareal
