// The disk space of a run, which admission reserves and the forecast reports.
#pragma once

#include <cstdint>

#include "protocol/job.pb.h"

namespace parareal {

// The last slices of the run, which have an error budget. The earlier ones are solved serially.
int64_t count_iterated_slices(const pb::Problem& problem);

// The peak total of all nodes: the saved copies, and the checkpoints of a typical number of sweeps.
int64_t estimate_storage_bytes(const pb::Problem& problem);

// The same, for a job whose run may release states while it is running.
int64_t estimate_storage_bytes(const pb::Job& job);

// What the job's run may still add to the disks once it has `saved_count` saved slices, whose
// diagnostics have `saved_diagnostics_bytes`.
int64_t estimate_remaining_bytes(const pb::Job& job, int saved_count,
                                 int64_t saved_diagnostics_bytes);

// The total of all nodes once the run is complete and, if keep_every_slices > 1, thinned.
int64_t estimate_kept_bytes(const pb::Problem& problem, int keep_every_slices);

// The size of one copy of the problem's bundle.
int64_t count_bundle_bytes(const pb::Problem& problem);

}  // namespace parareal
