// Keeps a merge from mixing the members of two ensembles that have one ID.
#pragma once

#include "protocol/recovery/run_merge.h"

namespace parareal {

// An ensemble's ID keeps the meaning that it has in the first cluster with any of its members.
// Another cluster's ensemble is the same only if a member is known to be equal, and none differs.
// Otherwise its runs get another ensemble ID, except those of equal members. A later merge without
// that difference undoes this.
void separate_ensembles(const EvidenceById& all_evidence, RecoveredRuns& runs);

}  // namespace parareal
