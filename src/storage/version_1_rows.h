// Finds damage in the rows of format version 1, which have no checksums, by their redundancy.
#pragma once

#include "storage/metadata_table.h"

namespace parareal {

// Erases the catalog entry and the record of each run whose outcome or deletion no release can have
// stored, since these would supersede the other nodes' intact ones. Returns the number of runs.
int erase_inconsistent_runs(MetadataValues& values);

// Has each decided record compared with the other holders' before its use. Erases the rows that
// contradict their keys, and the catalog entries of live runs that no record on this disk confirms.
void mark_unverified_records(MetadataValues& values);

}  // namespace parareal
