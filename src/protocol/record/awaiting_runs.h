// Keeps a run from expiring while a queued continuation awaits its final state.
//
// The catalog counts all such continuations, but learns of a new one only by gossip. A submission
// therefore names its run in the predecessor's register before it is acknowledged. The register has
// a bounded number of IDs, so that a large ensemble needs few decisions.
#pragma once

#include <string>

#include "protocol/membership/catalog.h"

namespace parareal {

// Returns whether it changed `value`.
bool add_awaiting_run(pb::Register& value, const std::string& run_id, const Catalog& catalog);

bool has_awaiting_run(const pb::Register& value, const Catalog& catalog);

}  // namespace parareal
