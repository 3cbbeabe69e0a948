// The limits of the parts that a job stores itself, on every holder of its run's record.
#pragma once

#include "common/result.h"
#include "protocol/job.pb.h"

namespace parareal {

inline constexpr int64_t kMaxOwnSeriesSizeBytes = int64_t{1} << 30;
inline constexpr size_t kMaxOwnPartCount = 4096;

// Fails if `job` cannot store the `part_count` parts of its series that are in no data set.
Result<void> check_own_parts(const pb::Job& job, size_t part_count);

}  // namespace parareal
