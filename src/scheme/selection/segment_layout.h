// Policy: where a run's segments end.
#pragma once

#include "scheme/scheme.pb.h"

namespace parareal {

int get_default_segment_slice_count(const pb::Problem& problem);

// Divides the slices from `opening_index` on into segments of at most `max_slice_count`. The
// earlier ones form one segment. Returns the segment count.
int set_segments(const pb::Problem& problem, int max_slice_count, int opening_index,
                 pb::SchemeParameters& scheme);

int get_max_segment_slice_count(const pb::SchemeParameters& scheme);

// As get_segment_count, for a `scheme` that is not the problem's yet.
int count_scheme_segments(const pb::Problem& problem, const pb::SchemeParameters& scheme);

}  // namespace parareal
