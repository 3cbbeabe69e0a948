#include "protocol/record/proposal.h"

#include "common/check.h"

namespace parareal {
namespace {

class HolderVoteCounter final : public VoteCounter {
 public:
  HolderVoteCounter(const NodeContext& context, pb::RunSummary summary)
      : context_(&context), summary_(std::move(summary)) {}

  const pb::RunSummary& get_summary() const { return summary_; }

  void start_phase(pb::VoteRequest& /*request*/, const pb::Register& /*value*/) override {
    granted_count_ = 0;
    consistent_count_ = 0;
  }
  void add_granted_vote(const pb::NodeReference& node, const pb::Vote& /*vote*/,
                        bool knows_same_starts) override {
    if (!is_holder(summary_, node)) return;
    ++granted_count_;
    consistent_count_ += knows_same_starts;
  }
  const pb::RunSummary* find_awaited_summary() const override {
    const bool is_unanimous =
        granted_count_ >= count_surviving_holders(context_->membership, summary_);
    const int count = is_unanimous ? granted_count_ : consistent_count_;
    return count < get_quorum_size(*context_, summary_) ? &summary_ : nullptr;
  }

 private:
  const NodeContext* context_;
  pb::RunSummary summary_;
  int granted_count_ = 0;
  int consistent_count_ = 0;  // Of the votes with knows_same_starts.
};

// A value names the group under its first proposer's roster, which may precede the settled one. A
// majority of those holders must accept it as well, since a handover passes on only them.
class CreationVoteCounter final : public VoteCounter {
 public:
  CreationVoteCounter(const NodeContext& context, CreationQuorum quorum)
      : context_(context), empty_quorum_(std::move(quorum)) {}

  void start_phase(pb::VoteRequest& request, const pb::Register& value) override {
    for (const pb::NodeReference& holder : value.summary().holders()) {
      add_holder(*request.mutable_base()->mutable_summary(), holder);
    }
    is_second_phase_ = request.has_value();
    quorum_ = empty_quorum_;
    holder_promises_ = Quorum(membership_, value.summary());
    holder_votes_ = HolderVoteCounter(context_, value.summary());
  }

  void add_granted_vote(const pb::NodeReference& node, const pb::Vote& vote,
                        bool knows_same_starts) override {
    has_earlier_value_ |= vote.acceptor().has_accepted_value();
    quorum_.add_answer(node, vote.is_sender_caught_up(), knows_same_starts);
    holder_promises_.add_answer(node, vote.is_sender_caught_up(), knows_same_starts);
    holder_votes_.add_granted_vote(node, vote, knows_same_starts);
  }

  const pb::RunSummary* find_awaited_summary() const override {
    if (!quorum_.is_met()) return &quorum_.get_summary();
    const pb::RunSummary& summary = holder_votes_.get_summary();
    // A new value could not be withdrawn if too few of its holders turned out to be able to serve
    // it. An earlier value's holders may not have been asked yet.
    if (!is_second_phase_) {
      if (has_earlier_value_) return nullptr;
      // Most of them may have been removed while the submission stored its inputs.
      return holder_promises_.is_met() && !may_have_lost_outcome(membership_, summary) ? nullptr
                                                                                       : &summary;
    }
    // The decision lets the clients learn that the run is lost.
    if (count_surviving_holders(membership_, summary) == 0) return nullptr;
    return holder_votes_.find_awaited_summary();
  }

 private:
  const NodeContext& context_;
  const Membership& membership_ = context_.membership;
  const CreationQuorum empty_quorum_;
  CreationQuorum quorum_ = empty_quorum_;
  Quorum holder_promises_{membership_, pb::RunSummary()};
  HolderVoteCounter holder_votes_{context_, {}};
  bool is_second_phase_ = false;
  bool has_earlier_value_ = false;
};

}  // namespace

void propose_register(NodeContext& context, const pb::Register& base, pb::Register value,
                      uint64_t round, ProposalHandler handler) {
  CHECK(is_created(base.summary()), "run_id={} is changed before its creation",
        base.summary().run_id());
  CHECK(base.summary().state() == pb::RUN_STATE_RUNNING ||
            value.summary().state() == base.summary().state(),
        "run_id={} would get a second outcome", base.summary().run_id());
  CHECK(value.summary().is_deleted() || !base.summary().is_deleted(),
        "run_id={} would return after its deletion", base.summary().run_id());
  CHECK(base.summary().awaits_start() || !value.summary().awaits_start(),
        "run_id={} would await its start again", base.summary().run_id());
  const auto control_version = base.summary().control().version();
  CHECK(value.summary().control().version() == control_version ||
            value.summary().control().version() == control_version + 1,
        "run_id={} would change its control version from {} to {}", base.summary().run_id(),
        control_version, value.summary().control().version());
  pb::VoteRequest request;
  *request.mutable_base() = base;
  request.mutable_ballot()->set_round(round);
  start_paxos_round(context, std::move(request), std::move(value),
                    std::make_unique<HolderVoteCounter>(context, base.summary()),
                    std::move(handler));
}

void propose_creation(NodeContext& context, CreationQuorum quorum, pb::Register value,
                      uint64_t round, ProposalHandler handler) {
  CHECK(is_valid_register(value, quorum.get_summary().run_id()) &&
            value.summary().holders_size() <= kMaxRecordHolderCount,
        "run_id={} is proposed with an invalid register: holder_count={}", value.summary().run_id(),
        value.summary().holders_size());
  pb::VoteRequest request;
  *request.mutable_base()->mutable_summary() = quorum.get_summary();
  request.set_roster_hash(context.membership.get_roster_hash());
  request.mutable_ballot()->set_roster_change_count(context.membership.count_roster_changes());
  request.mutable_ballot()->set_round(round);
  start_paxos_round(context, std::move(request), std::move(value),
                    std::make_unique<CreationVoteCounter>(context, std::move(quorum)),
                    std::move(handler));
}

}  // namespace parareal
