// Checks that dated inputs cover a run.
#pragma once

#include <cstdint>

#include "common/result.h"
#include "ocean_heat/problem/inputs.h"
#include "ocean_heat/problem/parameters.h"

namespace parareal::ocean_heat {

// Refuses a `step_index` that lies outside the intervals of any input's dated records. Stored jobs
// may rely on a gap before the outermost record, which widens its interval unless `is_new_job`.
Result<void> check_record_coverage(const Parameters& parameters, const Inputs& inputs,
                                   int64_t step_index, bool is_new_job = false);

}  // namespace parareal::ocean_heat
