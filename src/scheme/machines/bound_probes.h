// Policy: where a run probes its model's growth bound.
#pragma once

#include <optional>
#include <vector>

#include "scheme/scheme.pb.h"

namespace parareal {

// The probes that must find no contradiction before the slice accepts. They start from `state`, the
// accepted output of its predecessor.
std::vector<pb::Task> make_probe_tasks(const pb::Problem& problem, int slice_index,
                                       const pb::Blob& state);

// The probe of the coarse solver over the whole slice, from the start state of its first fine
// solve.
std::optional<pb::Task> make_screening_task(const pb::Problem& problem, int slice_index,
                                            const pb::Blob& state);
// The probes of the fine solver that confirm or refute a suspicion of that task.
std::vector<pb::Task> make_confirmation_tasks(int slice_index, const pb::Blob& state);

}  // namespace parareal
