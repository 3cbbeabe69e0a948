#include "protocol/requests/mode_round.h"

#include <algorithm>
#include <memory>

#include "protocol/gossip/catalog_pages.h"
#include "protocol/requests/request_router.h"

namespace parareal {
namespace {

// Bounds the connections that one round opens at once.
constexpr size_t kMaxPendingCallCount = 64;
// A version is a counter in its high bits. Its low bits are random, so that concurrent changes are
// very unlikely to reserve the same one.
constexpr int kVersionRandomBitCount = 24;
// The first attempt fails if this node has missed a promise.
constexpr int kReservationAttemptCount = 2;

pb::Envelope make_mode_exchange(const Membership& membership, const NodeNames& names) {
  pb::Envelope message;
  pb::ModeExchange& exchange = *message.mutable_mode_exchange();
  exchange.set_roster_change_count(membership.count_roster_changes());
  exchange.set_roster_hash(membership.get_roster_hash());
  for (const std::string& name : names) {
    if (const pb::Member* member = membership.find(name)) *exchange.add_members() = *member;
  }
  return message;
}

// Two rosters that have both grown from the settled one can have disjoint majorities, so the
// answers must also intersect, in the settled roster:
// - those of every other round for one of `names`. Half suffice if they lack that node.
// - the nodes that can settle a later roster, which may be few if the failure domains are uneven.
bool has_settled_quorum(const NodeContext& context, const NodeNames& names,
                        const std::vector<pb::NodeReference>& answering_nodes) {
  const Membership& membership = context.membership;
  std::set<uint64_t> answering_disk_ids;
  for (const pb::NodeReference& node : answering_nodes) answering_disk_ids.insert(node.disk_id());
  const auto is_removed = [&](const std::string& name) {
    const pb::Member* member = membership.find(name);
    return member && member->mode() == pb::NODE_MODE_REMOVED;
  };
  int margin = 0;
  NodeNames silent_names;
  std::vector<Quorum::Voter> voters;
  for (const pb::SettledRoster::Entry& entry : context.settled_roster.get_value().entries()) {
    const std::string& name = entry.node().name();
    if (is_removed(name)) continue;
    // A new disk may lack a change that its predecessor has confirmed.
    const bool has_answered = answering_disk_ids.contains(entry.node().disk_id());
    const bool is_silent = !has_answered && !membership.is_retired(entry.node());
    margin += has_answered ? 1 : -1;
    if (is_silent) silent_names.insert(name);
    voters.push_back({.node = entry.node(),
                      .failure_domain = entry.failure_domain(),
                      .has_answered = is_silent,
                      .is_caught_up = true});
  }
  if (silent_names.empty()) return true;
  const bool wins_tie = std::ranges::all_of(names, [&](const std::string& name) {
    return silent_names.contains(name) || is_removed(name);
  });
  return margin >= (wins_tie ? 0 : 1) &&
         !context.settled_roster.make_quorum(std::move(voters)).is_met();
}

class ModeRound : public std::enable_shared_from_this<ModeRound> {
 public:
  ModeRound(NodeContext& context, const NodeNames& names, ResultHandler<ModeAnswers> handler,
            ModeExchangeOptions options)
      : context_(context),
        names_(names),
        message_(make_mode_exchange(context.membership, names)),
        handler_(std::move(handler)),
        options_(std::move(options)) {
    if (options_.merges_catalogs) {
      *message_.mutable_mode_exchange()->mutable_run_bucket_hashes() =
          context.catalog.get_table().get_bucket_hashes();
    }
    for (const pb::Member* member : context.membership.get_roster()) {
      ++voter_count_;
      if (context.membership.is_alive(*member)) unasked_names_.push_back(member->name());
    }
  }

  void advance_calls() {
    const Result<void> outcome = check_answers();
    if (outcome) return std::exchange(handler_, nullptr)(answers_);
    for (; !unasked_names_.empty() && pending_count_ < kMaxPendingCallCount; ++pending_count_) {
      const std::string name = std::move(unasked_names_.back());
      unasked_names_.pop_back();
      const auto handler = std::bind_front(&ModeRound::handle_reply, shared_from_this(), name);
      context_.messenger.call(name, message_, await_catalog_pages(context_, handler));
    }
    if (pending_count_ == 0) std::exchange(handler_, nullptr)(outcome.error());
  }

 private:
  Result<void> check_answers() const {
    if (2 * answers_.nodes.size() <= voter_count_) {
      return make_error(
          ErrorCode::kUnavailable, "only {} of {} nodes answered node {}; expected a majority. {}",
          answers_.nodes.size(), voter_count_, context_.runtime.get_name(), kRecoveryAdvice);
    }
    if (options_.check_answers) RETURN_IF_ERROR(options_.check_answers(answers_));
    if (has_settled_quorum(context_, names_, answers_.nodes)) return {};
    return make_error(ErrorCode::kUnavailable,
                      "the {} of {} nodes that answered node {} are too few of the earlier members "
                      "or of the failure domains, so the others could decide without them. {}",
                      answers_.nodes.size(), voter_count_, context_.runtime.get_name(),
                      kRecoveryAdvice);
  }

  void handle_reply(const std::string& name, const pb::Envelope* reply) {
    if (!handler_) return;
    --pending_count_;
    if (reply && reply->has_mode_exchange() && reply->sender().name() == name) {
      const pb::ModeExchange& exchange = reply->mode_exchange();
      for (const pb::Member& member : exchange.members()) {
        context_.membership.merge(member, /*is_rumor=*/true);
      }
      for (const pb::RunSummary& summary : exchange.runs()) {
        context_.catalog.merge(summary, /*is_rumor=*/false);
      }
      std::ranges::copy(exchange.unpublished_runs(), std::back_inserter(answers_.unpublished_runs));
      // A majority of an outdated roster need not be one of the present roster.
      const pb::ModeExchange& call = message_.mode_exchange();
      if (exchange.roster_change_count() <= call.roster_change_count() &&
          (exchange.roster_hash() == call.roster_hash() ||
           context_.membership.count_roster_changes() == call.roster_change_count())) {
        answers_.nodes.push_back(reply->sender());
      }
    }
    advance_calls();
  }

  NodeContext& context_;
  const NodeNames names_;
  pb::Envelope message_;
  ResultHandler<ModeAnswers> handler_;
  const ModeExchangeOptions options_;
  std::vector<std::string> unasked_names_;
  ModeAnswers answers_;
  size_t voter_count_ = 0;
  size_t pending_count_ = 0;
};

void answer_mode_exchange(NodeContext& context, const RecordService& records,
                          const pb::Envelope& call) {
  // Until it has merged a peer's roster, a node may lack a change that it confirmed earlier.
  if (!context.is_ready) return context.messenger.reply(Caller(call), {});
  NodeNames names;
  for (const pb::Member& member : call.mode_exchange().members()) {
    names.insert(member.name());
    context.membership.merge(member, /*is_rumor=*/true);
  }
  // A roster with fewer changes than the caller's may still have one that the caller lacks.
  const bool has_other_roster =
      call.mode_exchange().roster_hash() != context.membership.get_roster_hash();
  for (const auto& [name, member] : context.membership.get_table().get_entries()) {
    if (has_other_roster || member.mode() == pb::NODE_MODE_DRAINING) names.insert(name);
  }
  pb::Envelope reply = make_mode_exchange(context.membership, names);
  if (const auto& hashes = call.mode_exchange().run_bucket_hashes(); !hashes.empty()) {
    pb::ModeExchange& exchange = *reply.mutable_mode_exchange();
    reply.set_catalog_cursor(
        context.catalog.get_table().collect_differences(hashes, *exchange.mutable_runs()));
    for (const pb::RunSummary& summary : records.get_unpublished_runs()) {
      if (is_created(summary)) *exchange.add_unpublished_runs() = summary;
    }
  }
  context.metadata.run_when_durable([&context, caller = Caller(call), reply = std::move(reply)] {
    context.messenger.reply(caller, reply);
  });
}

uint64_t find_highest_version(const Membership& membership, const NodeNames& names) {
  uint64_t version = 0;
  for (const std::string& name : names) {
    if (const pb::Member* member = membership.find(name))
      version = std::max({version, member->mode_version(), member->promised_mode_version()});
  }
  return version;
}

Error make_preemption_error() {
  return make_error(ErrorCode::kUnavailable,
                    "another request is changing the same node's mode; repeat this one");
}

void attempt_reservation(NodeContext& context, const NodeNames& names, int attempt_count,
                         const ResultHandler<uint64_t>& handler) {
  Membership& membership = context.membership;
  const uint64_t counter = (find_highest_version(membership, names) >> kVersionRandomBitCount) + 1;
  const uint64_t version =
      counter << kVersionRandomBitCount | context.runtime.pick_index(1 << kVersionRandomBitCount);
  for (const std::string& name : names) {
    if (!membership.find(name)) continue;
    pb::Member member = *membership.find(name);
    member.set_promised_mode_version(version);
    membership.merge(member, /*is_rumor=*/true);
  }
  exchange_modes(context, names, [=, &context](const Result<ModeAnswers>& answers) {
    if (!answers) return handler(answers.error());
    // A compute node's entry may have been replaced by that of a new process, without the promise.
    const bool is_promised = std::ranges::all_of(names, [&](const std::string& name) {
      return !context.membership.find(name) ||
             find_highest_version(context.membership, {name}) == version;
    });
    if (is_promised) return handler(version);
    if (attempt_count == kReservationAttemptCount) return handler(make_preemption_error());
    attempt_reservation(context, names, attempt_count + 1, handler);
  });
}

}  // namespace

void serve_mode_exchanges(NodeContext& context, const RecordService& records) {
  context.messenger.set_handler(
      pb::Envelope::kModeExchange,
      std::bind_front(answer_mode_exchange, std::ref(context), std::cref(records)));
}

void exchange_modes(NodeContext& context, const NodeNames& names,
                    ResultHandler<ModeAnswers> handler, ModeExchangeOptions options) {
  std::make_shared<ModeRound>(context, names, std::move(handler), std::move(options))
      ->advance_calls();
}

void reserve_mode_version(NodeContext& context, const NodeNames& names,
                          const ResultHandler<uint64_t>& handler) {
  attempt_reservation(context, names, /*attempt_count=*/1, handler);
}

void write_modes(NodeContext& context, const NodeNames& names, const pb::Member& value,
                 const ResultHandler<void>& handler) {
  const uint64_t version = value.mode_version();
  for (const std::string& name : names) {
    pb::Member member = *context.membership.find(name);
    CHECK(version <= member.promised_mode_version(),
          "mode_version={} of node {} is written without a promise", version, name);
    CHECK(value.is_fenced() || !member.is_fenced(), "node {} would lose its fence", name);
    member.set_mode(value.mode());
    member.set_mode_version(version);
    member.set_is_fenced(value.is_fenced());
    context.membership.merge(member, /*is_rumor=*/true);
  }
  exchange_modes(context, names, [=, &context](const Result<ModeAnswers>& answers) {
    if (!answers) return handler(answers.error());
    if (find_highest_version(context.membership, names) > version) {
      return handler(make_preemption_error());
    }
    handler({});
  });
}

}  // namespace parareal
