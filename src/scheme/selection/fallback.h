// Policy: replaces a default method that cannot be faster than the serial solve for this job.
// journal/serial-fallback.md has the measurements.
#pragma once

#include <parareal/model.h>

#include "scheme/scheme.pb.h"

namespace parareal {

// `scheme` holds the defaults for `problem`. The choice depends only on the slices and on the
// solvers' declared costs.
pb::Fallback choose_fallback(const PararealModelInfo& info, const pb::Problem& problem,
                             const pb::SchemeParameters& scheme);

}  // namespace parareal
