// The directory in which one launch runs.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "command/archive.h"
#include "command/launch_plan.h"
#include "host/isolation.h"
#include "restart/launch_file.h"
#include "storage/blob_file.h"

namespace parareal {

// 2000-01-01, as in a bundle. A file with a time outside these has been written by the launch.
inline constexpr time_t kStagedFileTimeS = 946'684'800;
inline constexpr time_t kTimeStepS = 2;  // Between the ranks of a state's files.
inline constexpr time_t kMaxStagedFileTimeS =
    kStagedFileTimeS + kTimeStepS * (kMaxArchiveFileCount + 1);

// The names are relative to the work directory.
struct StagedFiles {
  std::map<std::string, struct stat> statuses;  // Of each regular file, before the launch.
  std::vector<std::string> state_names;         // The `read` names of the start state.
  std::map<std::string, bool> start_files;      // As restart::LaunchFiles::start_files.
  int newest_start_file_count = 0;              // Likewise.
};

enum class FileChange {
  kNone,
  kCopied,    // It is new or changed, but has a staged file's time, as after `cp -p` or `mv`.
  kModified,  // The launch has produced its content.
};

// Creates `directory` with the files of `start_state`, the rendered *.template files, and the other
// files of the model, in that order of precedence. Those that a pattern of `plan` matches are
// copies, and the rest are links to read-only files. The model's own links resolve in `directory`.
// Without `start_state`, there are no such files.
// With `orders_times`, the state's files are newer than the model's, and in their own order.
Result<StagedFiles> create_work_directory(
    const std::filesystem::path& directory, const ModelImage& image, const LaunchPlan& plan,
    const TemplateVariables& variables, const BlobFile* start_state, const StateNames& state_names,
    const restart::StateOverrides& overrides, bool orders_times);

// Returns an entry for the relative path of each regular file. Follows no link. Requires that every
// process of the launch has ended.
Result<std::map<std::string, FileChange>> list_file_changes(const std::filesystem::path& directory,
                                                            const StagedFiles& staged_files);

}  // namespace parareal
