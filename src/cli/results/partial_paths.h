// Where a failed local solve keeps its finished slices. These paths are new, so such a result
// replaces nothing, and no workflow takes it for the one that was requested.
#pragma once

#include <filesystem>
#include <string>

#include "common/result.h"

namespace parareal::cli {

inline constexpr const char* kPartialLabelFileName = "PARTIAL";

// NAME.partial.nc for NAME.nc or, if that or its second file exists, NAME.partial-2.nc and so on.
std::filesystem::path choose_partial_file_path(const std::filesystem::path& path);

// Adds the label to `staging_path`, and renames it to `directory`/partial or, if that exists, to
// partial-2 and so on. Returns the new path.
Result<std::filesystem::path> commit_partial_directory(const std::filesystem::path& staging_path,
                                                       const std::filesystem::path& directory,
                                                       const std::string& partial_label);

// `cause` ended the solve.
std::string format_failure_label(int finished_slice_count, int slice_count,
                                 const std::string& cause);

}  // namespace parareal::cli
