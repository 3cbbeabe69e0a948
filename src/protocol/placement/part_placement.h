// Which storage nodes have the blobs of data sets.
#pragma once

#include <string>
#include <vector>

#include "protocol/membership/membership.h"

namespace parareal {

// The live storage nodes, in the order in which they get copies of the blob and should be asked for
// it: by rendezvous hash, with the first node of each failure domain before any second one.
std::vector<std::string> rank_part_nodes(const Membership& membership, const Digest& digest);

}  // namespace parareal
