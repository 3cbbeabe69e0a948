// Recognizes a continuation that was submitted before its predecessor failed or was deleted. Such a
// job cannot be built again, so its run records a digest of what the job file gave.
#pragma once

#include <string>

#include "cli/client/connection.h"
#include "cli/jobs/loaded_job.h"
#include "cli/jobs/perturbation.h"

namespace parareal::cli {

// `document` has the digests of its inputs, and has inherited nothing but the inputs' options.
// `given_document` is the same job as its file gives it.
Digest compute_overrides_digest(nlohmann::json document, const nlohmann::json& given_document);
Digest add_perturbation_digest(const Digest& overrides_digest, const Perturbation& perturbation);

// The status with the job of the run of `request_id`. Fails with kNotFound unless that run exists
// and continues `predecessor_id`. The retry of an ensemble's deleted member stands for it.
Result<nlohmann::json> find_submitted_continuation(Connection& connection,
                                                   const std::string& request_id,
                                                   const std::string& predecessor_id);

// Sets job.submitted_status if the job has a predecessor_error. Fails with that error unless the
// run of `request_id` has the job's name and overrides.
Result<void> match_submitted_run(Connection& connection, const std::string& request_id,
                                 LoadedJob& job);

}  // namespace parareal::cli
