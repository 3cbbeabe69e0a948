// The key `continue_from` of a job: a run ID, or {path, step} of a raw state file.
#pragma once

#include <filesystem>
#include <optional>

#include "cli/client/connection.h"
#include "cli/jobs/loaded_job.h"
#include "cli/jobs/state_file_bound.h"

namespace parareal::cli {

struct Continuation {
  int64_t step_index;
  std::vector<double> state;             // Empty if the earlier run is still active.
  std::optional<LoadedJob> earlier_job;  // Absent for a state file.
  std::string run_id;                    // Empty for a state file.
  std::optional<StateBound> bound{};     // Of `state`, if it is known.
  pb::StateDescription description{};    // Of `state`, as far as it is known.
  std::optional<pb::Job> file_record{};  // The attribute of a state file.
  // If set, the run is gone or has failed, and `earlier_job` is that of its submitted continuation.
  std::optional<Error> predecessor_error{};
  std::filesystem::path file_path{};  // Empty for a run.
};

// Empty if `document` has no `continue_from`. A path is relative to `job_directory`. Adds the
// inherited options of the input files to `document`. `request_id` may be empty.
Result<std::optional<Continuation>> read_continuation(nlohmann::json& document,
                                                      const std::filesystem::path& job_directory,
                                                      Connection& connection,
                                                      const std::string& request_id);

// Replaces `continue_from` by `first_step` and the input `initial_state`, and adds the [model]
// keys, inputs, tolerances and [output] of the earlier job that `document` lacks. The values of the
// inputs go to `job`. Without a state, the job inherits the earlier job's initial state until the
// cluster replaces it.
Result<void> apply_continuation(Continuation continuation, nlohmann::json& document,
                                LoadedJob& job);

// Refuses a job whose initial state is not known yet. `operation` names what needs it.
Result<void> require_initial_state(const LoadedJob& job, std::string_view operation);

}  // namespace parareal::cli
