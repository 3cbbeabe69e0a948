// Job files (docs/jobs.md).
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/client/connection.h"
#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

// The members of a job file's [ensemble] that a command uses: by default, all.
struct MemberSelection {
  std::optional<int> index;
  bool is_single_job_required = false;  // Refuses an ensemble unless `index` is set.

  // Adds --member.
  void add_options(Command& command);
};

// Reads the file and its inputs, and checks every key but those of the model. `connection` is used
// only for a job that continues a run. An ensemble requires `selection.index`.
Result<LoadedJob> read_job_file(const std::filesystem::path& path, Connection& connection,
                                MemberSelection selection);

// As read_job_file, but selects member 0 by default, and also returns a job with missing keys,
// which must not be solved. It sets `missing_keys` even if an error remains with their choices.
Result<LoadedJob> inspect_job_file(const std::filesystem::path& path, Connection& connection,
                                   MemberSelection selection,
                                   std::vector<netcdf::InputError>& missing_keys);

// Returns one job per selected member, and also lets the models check their keys. It leaves
// that of a plug-in to a configured cluster, unless `is_local`. With the batch's `request_id`, a
// job may have only a submitted_status.
Result<std::vector<LoadedJob>> read_job_files(const std::vector<std::string>& paths,
                                              Connection& connection,
                                              const MemberSelection& selection,
                                              const std::string& request_id = "",
                                              bool is_local = false);

}  // namespace parareal::cli
