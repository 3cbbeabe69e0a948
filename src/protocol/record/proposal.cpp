#include "protocol/record/proposal.h"

#include <algorithm>
#include <memory>
#include <set>
#include <string>

namespace parareal {
namespace {

class Proposal : public std::enable_shared_from_this<Proposal> {
 public:
  Proposal(NodeContext& context, const pb::Register& base, std::vector<Quorum> creation_quorums,
           pb::Register value, uint64_t round, ProposalHandler handler)
      : context_(context),
        value_(std::move(value)),
        handler_(std::move(handler)),
        empty_quorums_(std::move(creation_quorums)),
        new_holder_quorum_(context.membership, value_.summary()) {
    *request_.mutable_base() = base;
    if (is_creation()) {
      request_.set_roster_hash(context.membership.get_roster_hash());
      request_.mutable_ballot()->set_roster_change_count(context.membership.count_roster_changes());
    }
    request_.mutable_ballot()->set_round(round);
    request_.mutable_ballot()->set_proposal_id(context.runtime.generate_id());
    outcome_.highest_round = round;
  }

  void start_phase() {
    granted_count_ = pending_count_ = 0;
    awaited_names_.clear();
    creation_quorums_ = empty_quorums_;
    if (is_creation()) {
      for (const pb::NodeReference& holder : value_.summary().holders()) {
        add_holder(*request_.mutable_base()->mutable_summary(), holder);
      }
    }
    pb::Envelope message = make_envelope(get_base_summary().run_id());
    *message.mutable_vote_request() = request_;
    for (const pb::NodeReference& holder : get_base_summary().holders()) {
      if (!context_.membership.is_alive(holder)) continue;
      ++pending_count_;
      if (is_preparing_creation() && is_holder(value_.summary(), holder)) {
        awaited_names_.insert(holder.name());
      }
      context_.messenger.call(holder.name(), message,
                              std::bind_front(&Proposal::handle_reply, shared_from_this(), holder,
                                              request_.has_value()));
    }
    if (pending_count_ == 0) context_.runtime.defer([self = shared_from_this()] { self->end(); });
  }

 private:
  const pb::RunSummary& get_base_summary() const { return request_.base().summary(); }
  bool is_creation() const { return get_base_summary().version() == 0; }
  bool is_preparing_creation() const { return is_creation() && !request_.has_value(); }
  // Its holders are those of which a majority must grant their votes.
  const pb::RunSummary& get_deciding_summary() const {
    return is_creation() ? value_.summary() : get_base_summary();
  }

  void handle_reply(const pb::NodeReference& holder, bool is_second_phase,
                    const pb::Envelope* reply) {
    if (!handler_ || is_second_phase != request_.has_value()) return;
    --pending_count_;
    awaited_names_.erase(holder.name());
    if (reply && is_same_disk(reply->sender(), holder)) count_vote(holder, reply->vote());
    if (reply && !reply->rumors().runs().empty()) {
      // The base is out of date, and that holder does not have the register that replaced it.
      context_.catalog.merge(reply->rumors().runs(0), /*is_rumor=*/false);
      end();
      return;
    }
    const bool has_quorum = has_enough_grants();
    // Nodes with different rosters may choose different voters, so a new run yields to any higher
    // ballot, and waits for each of its live holders: they are likeliest to know that it exists.
    if (outcome_.decided || (is_preparing_creation() && has_seen_higher_ballot_) ||
        (!has_quorum && pending_count_ == 0)) {
      end();
    } else if (has_quorum && is_second_phase) {
      outcome_.decided = value_;
      end();
    } else if (has_quorum && awaited_names_.empty()) {
      *request_.mutable_value() = value_;
      start_phase();
    }
  }

  bool has_enough_voters() const { return std::ranges::all_of(creation_quorums_, &Quorum::is_met); }

  bool has_enough_grants() const {
    if (!has_enough_voters()) return false;
    const pb::RunSummary& summary = get_deciding_summary();
    // A new value could not be withdrawn if too few of its holders turned out to be able to serve
    // it. An adopted value's holders may not have been asked yet.
    if (is_preparing_creation())
      return highest_accepted_.round() > 0 || new_holder_quorum_.is_met();
    // The decision lets the clients learn that the run is lost.
    if (is_creation() && count_surviving_holders(context_.membership, summary) == 0) return true;
    return granted_count_ >= get_quorum_size(context_.membership, summary);
  }

  void count_vote(const pb::NodeReference& holder, const pb::Vote& vote) {
    const std::string& run_id = get_base_summary().run_id();
    if (is_valid_register(vote.newer(), run_id)) outcome_.decided = vote.newer();
    const pb::AcceptorState& acceptor = vote.acceptor();
    outcome_.highest_round = std::max(outcome_.highest_round, acceptor.promised().round());
    has_seen_higher_ballot_ |= is_lower_ballot(request_.ballot(), acceptor.promised());
    if (!vote.is_granted()) return;
    granted_count_ += is_holder(get_deciding_summary(), holder);
    for (Quorum& quorum : creation_quorums_) quorum.add_answer(holder, vote.is_sender_caught_up());
    new_holder_quorum_.add_answer(holder, vote.is_sender_caught_up());
    if (!request_.has_value() && is_lower_ballot(highest_accepted_, acceptor.accepted()) &&
        is_valid_register(acceptor.accepted_value(), run_id)) {
      highest_accepted_ = acceptor.accepted();
      value_ = acceptor.accepted_value();
    }
  }

  void end() {
    outcome_.awaited_summary = has_enough_voters() ? get_deciding_summary() : get_base_summary();
    std::exchange(handler_, nullptr)(outcome_);
  }

  NodeContext& context_;
  pb::Register value_;
  ProposalHandler handler_;
  pb::VoteRequest request_;
  pb::Ballot highest_accepted_;
  ProposalOutcome outcome_;
  int granted_count_ = 0;
  // At version 0: before any vote, and with the votes of this phase.
  std::vector<Quorum> empty_quorums_;
  std::vector<Quorum> creation_quorums_;
  // In the first phase: the holders of the caller's value, and those whose replies are pending.
  Quorum new_holder_quorum_;
  std::set<std::string> awaited_names_;
  bool has_seen_higher_ballot_ = false;
  int pending_count_ = 0;
};

}  // namespace

void propose_register(NodeContext& context, const pb::Register& base, pb::Register value,
                      uint64_t round, ProposalHandler handler) {
  std::make_shared<Proposal>(context, base, std::vector<Quorum>(), std::move(value), round,
                             std::move(handler))
      ->start_phase();
}

void propose_creation(NodeContext& context, std::vector<Quorum> quorums, pb::Register value,
                      uint64_t round, ProposalHandler handler) {
  pb::Register base;
  *base.mutable_summary() = make_creation_summary(value.summary().run_id(), quorums);
  std::make_shared<Proposal>(context, base, std::move(quorums), std::move(value), round,
                             std::move(handler))
      ->start_phase();
}

pb::Vote cast_vote(RecordState& state, const pb::VoteRequest& request, bool may_grant) {
  pb::Vote vote;
  if (is_newer_summary(state.get_summary(), request.base().summary())) {
    *vote.mutable_newer() = state.get_register();
    return vote;
  }
  if (may_grant && !is_lower_ballot(request.ballot(), state.get_acceptor().promised())) {
    pb::AcceptorState change;
    *change.mutable_promised() = request.ballot();
    if (request.has_value()) {
      *change.mutable_accepted() = request.ballot();
      *change.mutable_accepted_value() = request.value();
    }
    state.merge_acceptor(change);
    vote.set_is_granted(true);
  }
  *vote.mutable_acceptor() = state.get_acceptor();
  return vote;
}

}  // namespace parareal
