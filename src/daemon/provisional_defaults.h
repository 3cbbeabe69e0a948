// Checks the model keys of a job that release 0.5.0 or an earlier one queued. It stored its
// defaults, which were computed from a placeholder of the initial state, as if the job had given
// them.
#pragma once

#include "api/job_validator.h"

namespace parareal {

// `started_job` is `queued_run`'s job with its initial state, and this node has its inputs. Gives a
// description of a key whose value equals its default with the placeholder but not with that state,
// or an empty text if there is none.
void find_provisional_default(api::Backend& backend, api::JobValidator& validator,
                              const pb::RunStatus& queued_run, const pb::Job& predecessor_job,
                              const pb::Job& started_job, api::Callback<std::string> callback);

}  // namespace parareal
