// Validates the job of a command model, without running the command.
#pragma once

#include "host/isolation.h"
#include "scheme/problem/completed_problem.h"
#include "storage/blob_file.h"

namespace parareal {

// The counterpart of complete_problem. `initial_state` is the problem's input of that name, or null
// if it has none or if the caller lacks its bytes. Refuses a job with kInvalidArgument.
Result<CompletedProblem> complete_command_problem(const ModelImage& image, pb::Problem problem,
                                                  const BlobFile* initial_state);

}  // namespace parareal
