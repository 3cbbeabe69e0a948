// One attempt at single-decree Paxos for the version after a register's.
#pragma once

#include <functional>
#include <optional>

#include "protocol/record_state.h"

namespace parareal {

struct ProposalOutcome {
  // A later register than the base: the proposed value, or one that won instead.
  std::optional<pb::Register> decided;
  // The next attempt needs a higher round than this.
  uint64_t highest_round = 0;
};

// Proposes `value`, whose version follows that of `base`, to the holders of `base`. Those of
// version 0 follow from the roster. `handler` runs once, within two call timeouts.
void propose_register(Cluster& cluster, const pb::Register& base, pb::Register value,
                      uint64_t round, std::function<void(const ProposalOutcome&)> handler);

// The acceptor's side. The vote may be sent once `state` is durable.
pb::Vote cast_vote(RecordState& state, const pb::VoteRequest& request, bool may_grant);

}  // namespace parareal
