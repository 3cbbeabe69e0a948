// One attempt at single-decree Paxos for the version after a register's.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "protocol/core/environment.h"
#include "protocol/record/record_state.h"

namespace parareal {

// A larger message with two registers omits one. The rest of the limit is for envelopes.
inline constexpr size_t kMaxRegisterMessageSizeBytes = kMaxMessageSizeBytes - 4096;

struct ProposalOutcome {
  // A later register than the base: the proposed value, or one that won instead.
  std::optional<pb::Register> decided;
  // The next attempt needs a higher round than this.
  uint64_t highest_round = 0;
  // Without a decision, too few of its holders granted their votes.
  pb::RunSummary awaited_summary;
  // Whether the second phase has started, so that a node may accept a value at any later time.
  bool has_sent_value = false;
};

// Runs once, within two call timeouts.
using ProposalHandler = std::function<void(const ProposalOutcome&)>;

// Decides when a phase has enough votes. `value` is the value that the round would now propose.
class VoteCounter {
 public:
  virtual ~VoteCounter() = default;
  // Discards the earlier votes. May add nodes to ask to the holders of the request's base.
  virtual void start_phase(pb::VoteRequest& request, const pb::Register& value) = 0;
  // Without `knows_same_starts`, an earlier voter may have lost its vote in a rollback, and caught
  // up from this node before this vote.
  virtual void add_granted_vote(const pb::NodeReference& node, const pb::Vote& vote,
                                bool knows_same_starts) = 0;
  // Returns a summary of whose holders too few have voted, or nullptr if the phase is complete.
  virtual const pb::RunSummary* find_awaited_summary() const = 0;
};

// `request` is that of the first phase, without the ballot's proposal ID.
void start_paxos_round(NodeContext& context, pb::VoteRequest request, pb::Register value,
                       std::unique_ptr<VoteCounter> counter, ProposalHandler handler);

// The acceptor's side. `state` has adopted the request's base, and the vote may be sent once it is
// durable.
pb::Vote cast_vote(RecordState& state, const pb::VoteRequest& request, bool may_grant);

}  // namespace parareal
