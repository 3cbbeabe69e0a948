// The key `path` of an input, which may name several files.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/result.h"

namespace parareal::netcdf {

// Returns the paths that `pattern`, relative to `directory`, matches with its wildcards * and ?, in
// the order of their names. If it has no match or names an existing file, it is the only result.
// Fails if a directory that could hold a match cannot be read.
Result<std::vector<std::filesystem::path>> expand_path_pattern(
    const std::filesystem::path& directory, const std::string& pattern);

}  // namespace parareal::netcdf
