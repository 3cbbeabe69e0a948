// Changes the holders of a run's record when nodes fail, drain, join or return.
#pragma once

#include "protocol/membership/membership.h"

namespace parareal {

// Takes one step towards the largest balanced group of usable nodes: replaces one holder, removes
// one, or adds up to two. Returns whether it changed `value`.
//
// After such a step, a new holder's catch-up reaches a member of every earlier majority, and so
// does every new majority that has no new holder.
//
// With `avoids_full_disks`, spare nodes are preferred to holders whose disks are full.
bool reconfigure_replicas(pb::Register& value, const Membership& membership,
                          bool avoids_full_disks = false);

}  // namespace parareal
