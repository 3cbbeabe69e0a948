// One attempt at single-decree Paxos for the version after a register's.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/record/record_state.h"

namespace parareal {

struct ProposalOutcome {
  // A later register than the base: the proposed value, or one that won instead.
  std::optional<pb::Register> decided;
  // The next attempt needs a higher round than this.
  uint64_t highest_round = 0;
  // Without a decision, too few of its holders granted their votes.
  pb::RunSummary awaited_summary;
};

// Runs once, within two call timeouts.
using ProposalHandler = std::function<void(const ProposalOutcome&)>;

// Proposes `value`, whose version follows that of `base`, to the holders of `base`.
void propose_register(NodeContext& context, const pb::Register& base, pb::Register value,
                      uint64_t round, ProposalHandler handler);

// Proposes `value` as version 1 to the voters of `quorums`, which are those of the current roster.
// A majority of the value's holders must accept it as well, so that any later proposer that asks
// those holders finds it.
void propose_creation(NodeContext& context, std::vector<Quorum> quorums, pb::Register value,
                      uint64_t round, ProposalHandler handler);

// The acceptor's side. `state` has adopted the request's base, and the vote may be sent once it is
// durable.
pb::Vote cast_vote(RecordState& state, const pb::VoteRequest& request, bool may_grant);

}  // namespace parareal
