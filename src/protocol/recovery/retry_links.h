// Keeps a merge from joining a retry to another job that has its source's ID.
#pragma once

#include "protocol/recovery/run_merge.h"

namespace parareal {

// Gives each such retry a source ID that no run has, and undoes that for a link that is intact
// again. The other retries get their sources' new hashes, so no job may change afterwards.
void check_retry_links(const EvidenceById& all_evidence, RecoveredRuns& runs);

}  // namespace parareal
