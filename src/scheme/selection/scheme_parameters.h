// Policy: the scheme's defaults and the job's [scheme] table. These settings change the cost and
// the bits of a result, never its validity.
#pragma once

#include <parareal/model.h>

#include "common/result.h"
#include "scheme/scheme.pb.h"

namespace parareal {

// Increase it whenever a change to this directory changes any task, message or certificate. A node
// iterates only for problems of its own version.
inline constexpr int kSchemeVersion = 5;

Result<pb::SchemeParameters> choose_scheme_parameters(const PararealModelInfo& info,
                                                      const pb::Problem& problem);

// The share of the tolerance that slices 0 to `slice_index` may use together.
double compute_cumulative_tolerance(const pb::Problem& problem, int slice_index);

}  // namespace parareal
