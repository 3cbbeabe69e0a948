#pragma once

#include <string_view>

#include "common/result.h"
#include "protocol/job.pb.h"

namespace parareal {

// Fails if `job` starts from a state of an earlier solve and has no inherited_error_bound, because
// its bounds would then omit the error of the earlier steps.
Result<void> require_inherited_error_bound(const pb::Job& job);

// Whether `job` continues a run, and does not record the error that it inherits.
bool lacks_inherited_error_bound(const pb::Job& job);

// Fails unless a continuation may inherit `error_bound`, the total bound of a saved slice of `job`.
// `failure_code` is the disproving_failure_code of its run.
Result<void> check_inheritable_bound(const pb::Job& job, std::string_view failure_code,
                                     double error_bound);

}  // namespace parareal
