// Compares the outputs of consecutive launches with those of one launch of the same steps.
#pragma once

#include <span>
#include <string>

#include "common/result.h"
#include "restart/launch_file.h"

namespace parareal::restart {

// Returns a sentence about the first difference, or an empty string. `split_files` are in the order
// of their launches. They must contain all that `reference_files` do, and contradict neither those
// nor each other. docs/restart-checks.md has the rules. Reads each NetCDF file once.
Result<std::string> compare_outputs(std::span<const LaunchFile> split_files,
                                    std::span<const LaunchFile> reference_files,
                                    std::span<const std::string> ignored_variables);

}  // namespace parareal::restart
