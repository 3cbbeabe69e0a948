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
  for (const std::string& name : names) {
    if (const pb::Member* member = membership.find(name)) *exchange.add_members() = *member;
  }
  return message;
}

class ModeRound : public std::enable_shared_from_this<ModeRound> {
 public:
  ModeRound(NodeContext& context, const NodeNames& names, ResultHandler<ModeAnswers> handler,
            ModeExchangeOptions options)
      : context_(context),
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
    return options_.check_answers ? options_.check_answers(answers_) : Result<void>();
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
      if (exchange.roster_change_count() <= message_.mode_exchange().roster_change_count()) {
        answers_.nodes.push_back(reply->sender());
      }
    }
    advance_calls();
  }

  NodeContext& context_;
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
  for (const pb::Member* member : context.membership.get_roster()) {
    if (member->mode() == pb::NODE_MODE_DRAINING) names.insert(member->name());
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
    const pb::Member& member = *membership.find(name);
    version = std::max({version, member.mode_version(), member.promised_mode_version()});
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
    pb::Member member = *membership.find(name);
    member.set_promised_mode_version(version);
    membership.merge(member, /*is_rumor=*/true);
  }
  exchange_modes(context, names, [=, &context](const Result<ModeAnswers>& answers) {
    if (!answers) return handler(answers.error());
    if (find_highest_version(context.membership, names) == version) return handler(version);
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
