// The directory in which one launch runs.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "command/launch_plan.h"
#include "host/isolation.h"
#include "storage/blob_file.h"

namespace parareal {

// Creates `directory` with the files of `start_state`, the rendered *.template files, and the other
// files of the model, in that order of precedence. Those that a pattern of `plan` matches are
// copies, and the rest are links to read-only files. Without `start_state`, there are no such
// files.
Result<void> create_work_directory(const std::filesystem::path& directory, const ModelImage& image,
                                   const LaunchPlan& plan, const TemplateVariables& variables,
                                   const BlobFile* start_state, const StateNames& state_names);

// Returns the sorted relative paths of the regular files that have been created or written since.
// Follows no link. Requires that every process of the launch has ended.
Result<std::vector<std::string>> list_written_files(const std::filesystem::path& directory);

}  // namespace parareal
