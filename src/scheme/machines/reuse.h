// When a segment's fine solve F(U) stands for a later, unaccepted start state.
#pragma once

#include "scheme/scheme.pb.h"

namespace parareal {

// The state in `message` lies `jump` from U, and `slice_index` begins the segment.
bool can_reuse(const pb::Problem& problem, int slice_index, const pb::SliceMessage& message,
               double jump);

// The error bound with which the slice would then accept.
double project_error_bound(const pb::Problem& problem, int slice_index,
                           const pb::SliceMessage& message, double jump);

}  // namespace parareal
