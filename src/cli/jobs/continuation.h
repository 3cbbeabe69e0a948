// The state that a job's `continue_from` selects, and the job that computed it.
#pragma once

#include <optional>

#include "cli/client/connection.h"
#include "cli/jobs/continuation_source.h"
#include "cli/jobs/loaded_job.h"

namespace parareal::cli {

struct Continuation {
  int64_t step_index = 0;
  std::vector<double> state;  // Empty if the job awaits the end of the earlier run.
  // Replaces `state` for a command model. The file is null if the earlier run has the blob.
  std::optional<pb::Blob> archive;
  std::shared_ptr<const BlobFile> archive_file;
  bool may_lack_files = false;  // As may_lack_restart_files.
  // Absent for a raw file. That of a restart file has no arrays.
  std::optional<LoadedJob> earlier_job;
  std::string predecessor_run_id;  // Empty for a file or a new chain.
  double error_bound = 0;          // Of `state`, in the norm of `earlier_job`.
  // If set, the run is gone or has failed, and `earlier_job` is that of its submitted continuation.
  std::optional<Error> predecessor_error;
};

// Returns an empty value for Kind::kNone. `request_id` may be empty.
Result<Continuation> load_continuation(const ContinuationSource& source, Connection& connection,
                                       const std::string& request_id);

// Refuses a job whose initial state is not known yet. `operation` names what needs it.
Result<void> require_initial_state(const LoadedJob& job, std::string_view operation);

}  // namespace parareal::cli
