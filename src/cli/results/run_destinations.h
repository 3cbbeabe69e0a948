// The files and directories into which `parareal run` writes each job's result.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cli/results/result_output.h"

namespace parareal::cli {

// Returns the options of each job, and creates the two directories, either of which may be empty.
// Refuses a destination now that would be refused after the run, or that parareal did not write.
Result<std::vector<OutputOptions>> prepare_run_destinations(std::span<const LoadedJob> jobs,
                                                            const std::string& output_directory,
                                                            const std::string& raw_directory);

}  // namespace parareal::cli
