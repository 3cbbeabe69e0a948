// The file, outside the data directory, in which the first seed keeps the other members' addresses.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal {

// A missing file has no addresses. Fails with kDataLoss for damage or a later format version.
Result<std::vector<std::string>> read_member_file(const std::filesystem::path& path);
// Atomic and durable. Blocks; call it off the event loop.
Result<void> write_member_file(const std::filesystem::path& path,
                               const std::vector<std::string>& addresses);

}  // namespace parareal
