// Checks a node's description of a run against its digests, without any state or model. A mismatch
// gives kDataLoss.
#pragma once

#include <span>

#include "cli/client/remote_run.h"
#include "protocol/job.pb.h"

namespace parareal::cli {

// The job in `status`, with the complete problem whose digest is `problem_sha256`. A node of scheme
// version 4 does not send that problem, which then stays incomplete.
Result<pb::Job> parse_stored_job(const nlohmann::json& status);

// `slices` begin at slice 0. Each must continue its predecessor's output, and have the error bound
// that its jump and the constants of `problem` give, within the tolerance.
Result<void> check_certificates(const pb::Problem& problem, std::span<const SavedSlice> slices);

}  // namespace parareal::cli
