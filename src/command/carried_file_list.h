// The file of a state that lists its carried files, and their order in time. An archive has no
// times, and a continuation has nothing but the archive.
#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>

#include "command/archive.h"
#include "common/result.h"

namespace parareal {

// The rank of each name, from 1 for the oldest to at most kMaxArchiveFileCount.
using CarriedFileRanks = std::map<std::string, int>;

// Ranks `files` by their modification times, up to `max_time_s`.
Result<void> write_carried_file_list(const std::filesystem::path& path,
                                     std::span<const ArchiveSource> files, time_t max_time_s);
// Stops at the first invalid line, since a user may edit a state.
Result<CarriedFileRanks> read_carried_file_list(const std::filesystem::path& path);

}  // namespace parareal
