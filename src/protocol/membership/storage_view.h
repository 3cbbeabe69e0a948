// Detects the changes of the storage nodes after which stored records and blobs need a check.
#pragma once

#include <cstdint>

#include "protocol/membership/membership.h"

namespace parareal {

// Covers each roster entry and this node's verdicts on it, except the fields that are listed as
// transient. A new field of pb::Member therefore causes a check unless it is added to that list.
uint64_t hash_storage_view(const Membership& membership);

// Whether a storage node is suspected and does not count as dead yet. A refutation restores the
// hash, so whatever is checked meanwhile needs another check.
bool has_pending_suspicion(const Membership& membership);

}  // namespace parareal
