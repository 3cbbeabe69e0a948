#pragma once

#include "common/result.h"
#include "protocol/job.pb.h"

namespace parareal {

// Fails if `job` starts from a given state after step 0 and has no inherited_error_bound, because
// its bounds would then omit the error of the earlier steps.
Result<void> require_inherited_error_bound(const pb::Job& job);

}  // namespace parareal
