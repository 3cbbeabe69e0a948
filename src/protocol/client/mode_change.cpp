#include "protocol/client/mode_change.h"

#include <fmt/ranges.h>

#include <map>
#include <memory>
#include <set>

#include "protocol/client/last_copy_check.h"
#include "protocol/client/mode_outcome.h"
#include "protocol/client/removal_check.h"
#include "protocol/core/failure.h"
#include "protocol/gossip/catalog_pages.h"

namespace parareal {
namespace {

// Bounds the connections that one change opens at once.
constexpr size_t kMaxPendingCallCount = 64;
constexpr Intervals kCatalogTimeout{1};
// Covers the round that requests a RemovalLease, and the write that follows it.
constexpr Intervals kRemovalLeaseDuration{5};

// Orders the removals of live nodes, each of which was checked as if the others' nodes remained.
// A removal needs the lease of a majority. Its write changes the roster, which ends the lease.
// A failed round releases it, since retries could otherwise prolong a split vote without end.
class RemovalLease {
 public:
  bool try_acquire(const Runtime& runtime, uint64_t roster_change_count, uint64_t lease_id) {
    if (roster_change_count <= roster_change_count_ &&
        !runtime.has_elapsed(acquired_at_, kRemovalLeaseDuration)) {
      return false;
    }
    roster_change_count_ = roster_change_count;
    acquired_at_ = runtime.get_time();
    lease_id_ = lease_id;
    return true;
  }

  void release_grant(uint64_t lease_id) {
    if (lease_id == lease_id_) acquired_at_ = kDistantPast;
  }

 private:
  uint64_t lease_id_ = 0;
  uint64_t roster_change_count_ = 0;
  Instant acquired_at_ = kDistantPast;
};

Error make_lease_error() {
  return make_error(ErrorCode::kUnavailable,
                    "another removal of a running node is in progress; repeat the request");
}

pb::Envelope make_mode_exchange(const Membership& membership, const std::set<std::string>& names) {
  pb::Envelope message;
  pb::ModeExchange& exchange = *message.mutable_mode_exchange();
  exchange.set_roster_change_count(membership.count_roster_changes());
  for (const std::string& name : names) {
    if (const pb::Member* member = membership.find(name)) *exchange.add_members() = *member;
  }
  return message;
}

// Merges the entries of some nodes with those of a majority of the voters, in both directions.
// With empty `names`, it acquires their RemovalLease instead.
class ModeRound : public std::enable_shared_from_this<ModeRound> {
 public:
  ModeRound(NodeContext& context, const std::set<std::string>& names, OutcomeHandler handler)
      : context_(context),
        message_(make_mode_exchange(context.membership, names)),
        handler_(std::move(handler)) {
    if (names.empty())
      message_.mutable_mode_exchange()->set_lease_id(context.runtime.generate_id());
  }

  // The node must answer, unless the others include a quorum.
  void require_answer(const std::string& name) { required_names_.insert(name); }

  // The nodes of `leaving_names` vote only while they are alive, and the other voters must be a
  // majority without them too. If one is alive, see keeps_runs_available.
  void start_calls(std::set<std::string> leaving_names) {
    leaving_names_ = std::move(leaving_names);
    for (const pb::Member* member : context_.membership.get_roster()) {
      const bool is_alive = context_.membership.is_alive(*member);
      if (!is_alive) dead_names_.push_back(member->name());
      const bool is_leaving = leaving_names_.contains(member->name());
      if (is_leaving && !is_alive) continue;
      ++votes_.voter_count;
      remaining_votes_.voter_count += !is_leaving;
      if (is_alive) unasked_names_.push_back(member->name());
    }
    advance_calls();
  }

 private:
  struct Votes {
    size_t voter_count = 0;
    size_t answer_count = 0;

    bool has_majority() const { return 2 * answer_count > voter_count; }
  };

  // A removed node stops at once, but counts among a record's holders until they have replaced it.
  // The remaining nodes therefore need a majority of the present roster, unless none is absent.
  bool keeps_runs_available() const {
    return votes_.voter_count == remaining_votes_.voter_count ||
           remaining_votes_.answer_count == remaining_votes_.voter_count ||
           2 * remaining_votes_.answer_count > member_count_;
  }

  void advance_calls() {
    if (votes_.has_majority() && remaining_votes_.has_majority() && keeps_runs_available() &&
        (required_names_.empty() || quorum_.is_met())) {
      return std::exchange(handler_, nullptr)({});
    }
    for (; !unasked_names_.empty() && pending_count_ < kMaxPendingCallCount; ++pending_count_) {
      const std::string name = std::move(unasked_names_.back());
      unasked_names_.pop_back();
      asked_names_.push_back(name);
      context_.messenger.call(name, message_,
                              std::bind_front(&ModeRound::handle_reply, shared_from_this(), name));
    }
    if (pending_count_ > 0) return;
    if (message_.mode_exchange().lease_id() != 0) {
      message_.mutable_mode_exchange()->set_releases_lease(true);
      for (const std::string& name : asked_names_) context_.messenger.send(name, message_);
    }
    std::exchange(handler_, nullptr)(describe_failure());
  }

  void handle_reply(const std::string& name, const pb::Envelope* reply) {
    if (!handler_) return;
    --pending_count_;
    is_lease_refused_ |= reply && reply->has_client_response();
    if (reply && reply->has_mode_exchange() && reply->sender().name() == name) {
      const pb::ModeExchange& exchange = reply->mode_exchange();
      for (const pb::Member& member : exchange.members()) {
        context_.membership.merge(member, /*is_rumor=*/true);
      }
      required_names_.erase(name);
      quorum_.add_answer(reply->sender(), /*is_caught_up=*/true);
      // A majority of an outdated roster need not be one of the present roster.
      if (exchange.roster_change_count() <= message_.mode_exchange().roster_change_count()) {
        ++votes_.answer_count;
        remaining_votes_.answer_count += !leaving_names_.contains(name);
      }
    }
    advance_calls();
  }

  Error describe_failure() const {
    if (is_lease_refused_) return make_lease_error();
    const Votes& votes = votes_.has_majority() ? remaining_votes_ : votes_;
    if (votes.has_majority() && keeps_runs_available()) {
      return make_error(
          ErrorCode::kUnavailable,
          "node {} did not confirm its removal; without it, expected a majority of "
          "every run's holders, or permanently_lost=true once it counts as dead. Set that "
          "only if the node is stopped or destroyed, and not merely cut off",
          *required_names_.begin());
    }
    return make_error(
        ErrorCode::kUnavailable,
        "only {} of {} {}nodes confirmed the mode change to node {}; expected a majority{}{}",
        votes.answer_count, votes.voter_count, votes_.has_majority() ? "remaining " : "",
        context_.runtime.get_name(),
        votes.has_majority() ? fmt::format(" of the present {} nodes", member_count_) : "",
        dead_names_.empty()
            ? ""
            : fmt::format(". Restart or reconnect the others or, only if they are permanently "
                          "lost, run `parareal cluster remove {}`",
                          fmt::join(dead_names_, " ")));
  }

  NodeContext& context_;
  pb::Envelope message_;
  OutcomeHandler handler_;
  std::vector<std::string> unasked_names_;
  std::vector<std::string> asked_names_;
  std::vector<std::string> dead_names_;
  std::set<std::string> required_names_;
  Quorum quorum_ = context_.settled_roster.make_quorum(context_.settled_roster.get_voters());
  std::set<std::string> leaving_names_;
  Votes votes_;
  Votes remaining_votes_;  // Without `leaving_names_`.
  const size_t member_count_ = context_.membership.get_roster().size();
  size_t pending_count_ = 0;
  bool is_lease_refused_ = false;
};

class ModeChange : public std::enable_shared_from_this<ModeChange> {
 public:
  ModeChange(NodeContext& context, const pb::ClientRequest::SetNodeMode& request,
             ResponseHandler handler)
      : context_(context),
        names_(request.additional_node_names().begin(), request.additional_node_names().end()),
        mode_(request.mode()),
        are_nodes_lost_(request.are_nodes_lost()),
        handler_(std::move(handler)) {
    names_.insert(request.node_name());
  }

  // This node's catalog may lack runs of which a leaving node is a holder.
  void merge_leaving_catalogs() {
    pb::Envelope message;
    *message.mutable_catalog_query()->mutable_run_bucket_hashes() =
        context_.catalog.get_table().get_bucket_hashes();
    for (const std::string& name : names_) {
      if (!is_leaving(name) || !context_.membership.is_alive(name)) continue;
      context_.messenger.call(
          name, message,
          await_catalog_pages(context_,
                              std::bind_front(&ModeChange::handle_catalog, shared_from_this())),
          kCatalogTimeout);
      if (++pending_catalog_count_ == kMaxPendingCallCount) break;
    }
    if (pending_catalog_count_ == 0) read_modes(names_);
  }

 private:
  void handle_catalog(const pb::Envelope* reply) {
    if (reply) {
      for (const pb::RunSummary& summary : reply->rumors().runs()) {
        context_.catalog.merge(summary, /*is_rumor=*/false);
      }
    }
    if (--pending_catalog_count_ == 0) read_modes(names_);
  }

  // A node that is to be removed votes while it is alive, so that it is not mistaken for a lost
  // one.
  void read_modes(const std::set<std::string>& exchanged_names,
                  void (ModeChange::*next_step)(const Result<void>&) = &ModeChange::write_modes) {
    if (const Result<void> validity = validate_request(); !validity) return send_response(validity);
    const auto round = std::make_shared<ModeRound>(context_, exchanged_names,
                                                   std::bind_front(next_step, shared_from_this()));
    for (const std::string& name : names_) {
      if (is_leaving(name) && may_be_running(name)) round->require_answer(name);
    }
    round->start_calls(mode_ == pb::NODE_MODE_REMOVED ? names_ : std::set<std::string>());
  }

  bool is_leaving(const std::string& name) const {
    return mode_ == pb::NODE_MODE_REMOVED && names_.contains(name);
  }

  // This node cannot tell a lost node from one that is cut off.
  bool may_be_running(const std::string& name) const {
    return are_nodes_lost_ ? context_.membership.is_alive(name)
                           : context_.membership.find(name)->mode() != pb::NODE_MODE_REMOVED;
  }

  Result<void> validate_request() const {
    for (const std::string& name : names_) {
      const pb::Member* member = context_.membership.find(name);
      if (!member) return make_error(ErrorCode::kNotFound, "node {:?} is unknown", name);
      if (member->mode() == pb::NODE_MODE_REMOVED && mode_ != pb::NODE_MODE_REMOVED) {
        return make_error(ErrorCode::kConflict, "node {} was removed", name);
      }
      const auto version = initial_mode_versions_.find(name);
      if (version != initial_mode_versions_.end() && version->second != member->mode_version() &&
          member->mode() != pb::NODE_MODE_REMOVED) {
        return make_error(ErrorCode::kConflict,
                          "{}node {} was resumed or drained during the check of its removal",
                          kUnchangedModePrefix, name);
      }
    }
    if (!is_leaving(context_.runtime.get_name())) return {};
    return make_error(ErrorCode::kUnavailable, "node {} cannot remove itself; ask another node",
                      context_.runtime.get_name());
  }

  void write_modes(const Result<void>& read_outcome) {
    if (const Result<void> validity = validate_request(); !validity) return send_response(validity);
    if (!read_outcome) return send_failure(kUnchangedModePrefix, read_outcome.error());
    if (mode_ == pb::NODE_MODE_REMOVED) {
      for (const std::string& name : names_)
        initial_mode_versions_.try_emplace(name, context_.membership.find(name)->mode_version());
      const Result<void> safety = check_removal(context_, names_, are_nodes_lost_);
      if (!safety) return send_failure(kUnchangedModePrefix, safety.error());
      if (start_copy_check()) return;
    }
    for (const std::string& name : names_) context_.membership.set_mode(name, mode_);
    std::make_shared<ModeRound>(context_, names_,
                                std::bind_front(&ModeChange::handle_write, shared_from_this()))
        ->start_calls(/*leaving_names=*/{});
  }

  // Returns false if no leaving node is alive, or if their copies were checked under this roster.
  bool start_copy_check() {
    std::set<std::string> live_names = names_;
    std::erase_if(live_names,
                  [&](const std::string& name) { return !context_.membership.is_alive(name); });
    const uint64_t change_count = context_.membership.count_roster_changes();
    if (std::exchange(checked_change_count_, change_count) != change_count) checked_names_.clear();
    if (std::ranges::includes(checked_names_, live_names)) return false;
    checked_names_ = live_names;
    check_last_copies(context_, std::move(live_names),
                      std::bind_front(&ModeChange::handle_copy_check, shared_from_this()));
    return true;
  }

  // The check can take seconds, after which the majority must answer again: first with the modes,
  // which may have changed, and then with its lease.
  void handle_copy_check(const Result<void>& outcome) {
    if (!outcome) return send_failure(kUnchangedModePrefix, outcome.error());
    read_modes(names_, &ModeChange::acquire_lease);
  }

  void acquire_lease(const Result<void>& outcome) {
    if (!outcome) return send_failure(kUnchangedModePrefix, outcome.error());
    read_modes(/*exchanged_names=*/{});
  }

  void handle_write(const Result<void>& outcome) {
    if (!outcome) return send_failure(kUncertainModePrefix, outcome.error());
    send_response({});
  }

  void send_failure(std::string_view prefix, const Error& error) {
    send_response(make_error(error.code, "{}{}", prefix, error.message));
  }

  void send_response(const Result<void>& outcome) {
    handler_(outcome ? pb::ClientResponse() : make_error_response(outcome.error()));
  }

  NodeContext& context_;
  std::set<std::string> names_;
  const pb::NodeMode mode_;
  const bool are_nodes_lost_;
  const ResponseHandler handler_;
  size_t pending_catalog_count_ = 0;
  std::map<std::string, uint64_t> initial_mode_versions_;  // After a removal's first round.
  // The leaving nodes and the roster of the latest check_last_copies.
  std::set<std::string> checked_names_;
  uint64_t checked_change_count_ = 0;
};

}  // namespace

void serve_mode_exchanges(NodeContext& context) {
  const auto lease = std::make_shared<RemovalLease>();
  context.messenger.set_handler(pb::Envelope::kModeExchange, [&context,
                                                              lease](const pb::Envelope& call) {
    if (call.mode_exchange().releases_lease()) {
      return lease->release_grant(call.mode_exchange().lease_id());
    }
    // Until it has merged a peer's roster, a node may lack a change that it confirmed earlier.
    if (!context.is_ready && call.sender().name() != context.runtime.get_name()) {
      return context.messenger.reply(Caller(call), {});
    }
    std::set<std::string> names;
    for (const pb::Member& member : call.mode_exchange().members()) {
      names.insert(member.name());
      context.membership.merge(member, /*is_rumor=*/true);
    }
    pb::Envelope reply = make_mode_exchange(context.membership, names);
    if (names.empty() &&
        !lease->try_acquire(context.runtime, call.mode_exchange().roster_change_count(),
                            call.mode_exchange().lease_id())) {
      *reply.mutable_client_response() = make_error_response(make_lease_error());
    }
    context.metadata.run_when_durable([&context, caller = Caller(call), reply = std::move(reply)] {
      context.messenger.reply(caller, reply);
    });
  });
}

void change_node_modes(NodeContext& context, const pb::ClientRequest::SetNodeMode& request,
                       ResponseHandler handler) {
  std::make_shared<ModeChange>(context, request, std::move(handler))->merge_leaving_catalogs();
}

}  // namespace parareal
