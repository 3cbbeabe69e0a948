#pragma once

#include <filesystem>
#include <string_view>

#include "common/result.h"

namespace parareal {

enum class Durability { kSynced, kUntilReboot };

// Creates or replaces the file, so that a reader sees the old or the new content.
Result<void> replace_file(const std::filesystem::path& path, std::string_view content,
                          Durability durability = Durability::kSynced);

}  // namespace parareal
