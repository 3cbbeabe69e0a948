// Policy: where a run probes its model's growth bound.
#pragma once

#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// The probes that must find no contradiction before the slice accepts. They start from `state`, the
// accepted output of its predecessor.
std::vector<pb::Task> make_probe_tasks(const pb::Problem& problem, int slice_index,
                                       const pb::Blob& state);

}  // namespace parareal
