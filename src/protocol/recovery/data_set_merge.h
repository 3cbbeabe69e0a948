// Gives each name one data set or token after a merge, and each run the data sets that it needs.
#pragma once

#include "protocol/recovery/run_merge.h"

namespace parareal {

// A name keeps the meaning that it has in the first source cluster. Its other tokens are revoked.
// Its other data sets get the name `NAME-DIGEST` and the ID of that name, as does a deleted one
// that a run needs. The runs' jobs then have the new IDs, and the data sets their references.
void merge_data_sets(RecoveredRuns& runs);

// Sets `damaged_data_set_ids` of each run, from the `missing_input_count` of the data sets.
void find_damaged_data_sets(RecoveredRuns& runs);

}  // namespace parareal
