// What a job takes from the state and the job that it continues.
#pragma once

#include "cli/jobs/continuation.h"
#include "cli/jobs/model_rules.h"

namespace parareal::cli {

// Replaces `continue_from` by `first_step`, the input `initial_state` and its error bound, and adds
// the [model] keys, inputs, tolerances and [output] of the earlier job that `document` lacks. The
// inputs of `document` have been read. The values of inherited inputs go to `job`. Without a state,
// the job inherits the earlier job's initial state until the cluster replaces it.
Result<void> inherit_job(const ModelRules& rules, const ContinuationSource& source,
                         Continuation continuation, nlohmann::json& document, LoadedJob& job);

}  // namespace parareal::cli
