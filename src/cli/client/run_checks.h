// Checks a node's description of a run against its digests, without any state or model. A mismatch
// gives kDataLoss.
#pragma once

#include <vector>

#include "cli/client/remote_run.h"
#include "protocol/job.pb.h"

namespace parareal::cli {

// The job in `status`, with the complete problem whose digest is `problem_sha256`. A node of scheme
// version 4 does not send that problem, which then stays incomplete.
Result<pb::Job> parse_stored_job(const nlohmann::json& status);

// Each slice must continue its predecessor's output, and have the error bound that its jump and the
// constants of `problem` give, within the tolerance.
Result<std::vector<SavedSlice>> list_checked_slices(const RemoteRun& run,
                                                    const pb::Problem& problem, bool is_complete);

}  // namespace parareal::cli
