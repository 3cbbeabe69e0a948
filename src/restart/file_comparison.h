// Finds the first difference between the files of launches. Each function returns a sentence about
// it, or an empty string if there is none.
#pragma once

#include <span>
#include <string>

#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

// Compares names and bytes.
Result<std::string> compare_exactly(std::span<const LaunchFile> files,
                                    std::span<const LaunchFile> reference_files);

// Compares names, and bytes or, for NetCDF, the values and the numeric and encoding attributes of
// all but `ignored_variables`, which may name single attributes too. `files` may have further
// carried ones.
Result<std::string> compare_states(std::span<const LaunchFile> files,
                                   std::span<const LaunchFile> reference_files,
                                   std::span<const std::string> ignored_variables);

}  // namespace parareal::restart
