// Hashes a local file in constant memory.
#pragma once

#include <filesystem>

#include "common/digest.h"

namespace parareal::cli {

Result<Digest> compute_file_digest(const std::filesystem::path& path);

}  // namespace parareal::cli
