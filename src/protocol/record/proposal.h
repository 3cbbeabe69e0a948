// The two kinds of Paxos round, which differ in the votes that they need.
#pragma once

#include "protocol/placement/creation_quorum.h"
#include "protocol/record/paxos_round.h"

namespace parareal {

// Proposes `value`, whose version follows that of `base`, to the holders of `base`.
void propose_register(NodeContext& context, const pb::Register& base, pb::Register value,
                      uint64_t round, ProposalHandler handler);

// Proposes `value` as version 1 to the nodes of `quorum`, which is that of the current roster.
void propose_creation(NodeContext& context, CreationQuorum quorum, pb::Register value,
                      uint64_t round, ProposalHandler handler);

}  // namespace parareal
