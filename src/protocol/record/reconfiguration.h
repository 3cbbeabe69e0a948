// Changes the holders of a run's record when nodes fail, drain, join or return.
#pragma once

#include "protocol/membership/membership.h"

namespace parareal {

// Whether the member's roster entry shows too little disk space for one of the job's inputs.
bool is_full_for_inputs(const pb::Member& member, const pb::Job& job);

// How many holders the record lacks for the size and the failure domains of the group towards which
// reconfigure_replicas moves it, and for two domains in any case. Retired holders count as present.
int count_missing_holders(const pb::RunSummary& summary, const Membership& membership);

// Takes one step towards the largest balanced group of usable nodes: replaces one holder, removes
// one, or adds up to two. Returns whether it changed `value`.
//
// After such a step, a new holder's catch-up reaches a member of every earlier majority, and so
// does every new majority that has no new holder.
//
// With `avoids_full_disks`, spare nodes are preferred to holders that are full for the inputs of
// `value`'s job.
bool reconfigure_replicas(pb::Register& value, const Membership& membership,
                          bool avoids_full_disks = false);

}  // namespace parareal
