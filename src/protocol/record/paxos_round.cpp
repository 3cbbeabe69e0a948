#include "protocol/record/paxos_round.h"

#include <algorithm>
#include <string>

#include "common/check.h"

namespace parareal {
namespace {

class PaxosRound : public std::enable_shared_from_this<PaxosRound> {
 public:
  PaxosRound(NodeContext& context, pb::VoteRequest request, pb::Register value,
             std::unique_ptr<VoteCounter> counter, ProposalHandler handler)
      : context_(context),
        request_(std::move(request)),
        value_(std::move(value)),
        counter_(std::move(counter)),
        handler_(std::move(handler)) {
    request_.mutable_ballot()->set_proposal_id(context.runtime.generate_id());
    outcome_.highest_round = request_.ballot().round();
  }

  void start_phase() {
    pending_count_ = 0;
    counter_->start_phase(request_, value_);
    starts_hash_ = context_.membership.hash_starts(request_.base().summary().holders());
    pb::Envelope message = make_envelope(get_run_id());
    *message.mutable_vote_request() = request_;
    // The first phase has sent the base.
    if (request_.has_value() && request_.ByteSizeLong() > kMaxRegisterMessageSizeBytes)
      message.mutable_vote_request()->mutable_base()->clear_definition();
    for (const pb::NodeReference& holder : request_.base().summary().holders()) {
      if (!context_.membership.is_alive(holder)) continue;
      ++pending_count_;
      context_.messenger.call(holder.name(), message,
                              std::bind_front(&PaxosRound::handle_reply, shared_from_this(), holder,
                                              request_.has_value()));
    }
    if (pending_count_ == 0) context_.runtime.defer([self = shared_from_this()] { self->end(); });
  }

 private:
  const std::string& get_run_id() const { return request_.base().summary().run_id(); }

  void handle_reply(const pb::NodeReference& holder, bool is_second_phase,
                    const pb::Envelope* reply) {
    if (!handler_ || is_second_phase != request_.has_value()) return;
    CHECK(pending_count_ > 0, "run_id={} has more votes than requests", get_run_id());
    --pending_count_;
    if (reply && is_same_disk(reply->sender(), holder)) count_vote(holder, reply->vote());
    if (reply && !reply->rumors().runs().empty()) {
      // The base is out of date, and that holder does not have the register that replaced it.
      context_.catalog.merge(reply->rumors().runs(0), /*is_rumor=*/false);
      end();
      return;
    }
    const bool has_quorum = counter_->find_awaited_summary() == nullptr;
    if (outcome_.decided || (!is_second_phase && has_seen_higher_ballot_) ||
        (!has_quorum && pending_count_ == 0)) {
      end();
    } else if (has_quorum && is_second_phase) {
      outcome_.decided = value_;
      end();
    } else if (has_quorum) {
      *request_.mutable_value() = value_;
      start_phase();
    }
  }

  void count_vote(const pb::NodeReference& holder, const pb::Vote& vote) {
    if (is_valid_register(vote.newer(), get_run_id())) outcome_.decided = vote.newer();
    const pb::AcceptorState& acceptor = vote.acceptor();
    outcome_.highest_round = std::max(outcome_.highest_round, acceptor.promised().round());
    has_seen_higher_ballot_ |= is_lower_ballot(request_.ballot(), acceptor.promised());
    if (!vote.is_granted()) return;
    counter_->add_granted_vote(holder, vote, vote.starts_hash() == starts_hash_);
    if (!request_.has_value() && is_lower_ballot(highest_accepted_, acceptor.accepted()) &&
        is_valid_register(acceptor.accepted_value(), get_run_id())) {
      highest_accepted_ = acceptor.accepted();
      value_ = acceptor.accepted_value();
    }
  }

  void end() {
    const pb::RunSummary* awaited = counter_->find_awaited_summary();
    outcome_.awaited_summary = awaited ? *awaited : request_.base().summary();
    outcome_.has_sent_value = request_.has_value();
    std::exchange(handler_, nullptr)(outcome_);
  }

  NodeContext& context_;
  pb::VoteRequest request_;
  pb::Register value_;
  std::unique_ptr<VoteCounter> counter_;
  ProposalHandler handler_;
  pb::Ballot highest_accepted_;
  ProposalOutcome outcome_;
  uint64_t starts_hash_ = 0;  // At the start of the phase.
  bool has_seen_higher_ballot_ = false;
  int pending_count_ = 0;
};

}  // namespace

void start_paxos_round(NodeContext& context, pb::VoteRequest request, pb::Register value,
                       std::unique_ptr<VoteCounter> counter, ProposalHandler handler) {
  const pb::RunSummary& base = request.base().summary();
  CHECK(
      value.summary().run_id() == base.run_id() && value.summary().version() == base.version() + 1,
      "run_id={} version={} is proposed to follow run_id={} version={}", value.summary().run_id(),
      value.summary().version(), base.run_id(), base.version());
  std::make_shared<PaxosRound>(context, std::move(request), std::move(value), std::move(counter),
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
  CHECK(!vote.is_granted() || !is_lower_ballot(state.get_acceptor().promised(), request.ballot()),
        "run_id={} grants round={} without promising it", state.get_run_id(),
        request.ballot().round());
  *vote.mutable_acceptor() = state.get_acceptor();
  return vote;
}

}  // namespace parareal
