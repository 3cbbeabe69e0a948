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

// Compares names, and bytes or, for NetCDF, the values of all but `ignored_variables`.
Result<std::string> compare_states(std::span<const LaunchFile> files,
                                   std::span<const LaunchFile> reference_files,
                                   std::span<const std::string> ignored_variables);

// Checks that `split_files`, the outputs of consecutive launches in order, contain all that one
// launch has written to `reference_files`. A reference file corresponds to the split files with its
// name, and to those of its pattern whose names the reference lacks.
// - Each NetCDF record must be in one of them. Records of the same name and time must be equal.
// - Each NetCDF variable without records must be in one of them.
// - Another file must equal the last one of its name, or else their concatenation.
Result<std::string> compare_outputs(std::span<const LaunchFile> split_files,
                                    std::span<const LaunchFile> reference_files,
                                    std::span<const std::string> ignored_variables);

}  // namespace parareal::restart
