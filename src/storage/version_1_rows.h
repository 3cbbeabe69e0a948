// Finds damage in the rows of format version 1, which have no checksums, by their redundancy.
#pragma once

#include "storage/metadata_table.h"

namespace parareal {

// Erases the catalog entry and the record of each run whose outcome or deletion no release can have
// stored, since these would supersede the other nodes' intact ones. Returns the number of runs.
int erase_inconsistent_runs(MetadataValues& values);

}  // namespace parareal
