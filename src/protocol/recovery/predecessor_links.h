// Keeps a merge from joining a continuation to another job that has its predecessor's ID.
#pragma once

#include "protocol/recovery/run_merge.h"

namespace parareal {

// Gives each such continuation a predecessor_run_id that no run has. Its status, its start and
// `fetch --chain` then treat the predecessor as unknown. Undoes that for a link that is intact
// again.
void check_predecessor_links(const EvidenceById& all_evidence, RecoveredRuns& runs);

}  // namespace parareal
