#include "protocol/requests/request_router.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <memory>

#include "protocol/core/failure.h"
#include "protocol/placement/placement.h"
#include "protocol/record/record_state.h"
#include "protocol/record/register_changes.h"
#include "protocol/requests/request_proxy.h"
#include "protocol/runs/run_directory.h"

namespace parareal {
namespace {

// The next holder is asked as well if one has not answered by then, since it may be paused.
constexpr Intervals kHedgeDelay{1.5};
constexpr Intervals kReadHedgeDelay{0.5};  // Concurrent reads do not compete, as changes do.
constexpr Intervals kRequestTimeout{kQuorumTimeout.count + 1};

pb::ClientResponse answer_for_lost_record(NodeContext& context, pb::RunSummary summary,
                                          const pb::ClientRequest& request) {
  // The record may have moved to other holders before these were retired.
  const pb::RunSummary* published = context.catalog.find(summary.run_id());
  if (!context.settled_roster.covers_all_retirements() ||
      (published && is_newer_summary(*published, summary))) {
    return make_unavailable_response(context.membership, summary);
  }
  if (request.has_delete_run()) {
    if (const auto checked = check_expected_state(summary.run_id(), "failed", request); !checked)
      return make_error_response(checked.error());
    // No holder is left to disagree.
    summary.set_is_deleted(true);
    context.catalog.merge(summary, /*is_rumor=*/true);
    return make_deleted_run_response(summary);
  }
  pb::ClientResponse response;
  response.mutable_run()->set_run_id(summary.run_id());
  response.mutable_run()->set_state(pb::RUN_STATE_FAILED);
  *response.mutable_run()->mutable_failure() =
      make_failure("record_lost", "every disk that had the run's record is lost");
  return response;
}

// Asks the holders in turn, until one gives an answer other than kUnavailable.
class Forwarding : public std::enable_shared_from_this<Forwarding> {
 public:
  Forwarding(NodeContext& context, pb::RunSummary summary, pb::ForwardedRequest request,
             ResponseHandler handler)
      : context_(context),
        summary_(std::move(summary)),
        message_(make_envelope(summary_.run_id())),
        names_(get_live_holder_names(context.membership, summary_.holders())),
        handler_(std::move(handler)),
        started_at_(context.runtime.get_time()) {
    *message_.mutable_forwarded_request() = std::move(request);
    if (std::ssize(names_) < get_quorum_size(context, summary_)) names_.clear();
    std::ranges::stable_partition(
        names_, [&](const std::string& name) { return !context.late_nodes.contains(name); });
  }

  void ask_next_holder() {
    if (!handler_) return;
    if (asked_count_ == names_.size() ||
        context_.runtime.has_elapsed(started_at_, kQuorumTimeout)) {
      if (pending_count_ == 0) end(make_unavailable_response(context_.membership, summary_));
      return;
    }
    ++pending_count_;
    const auto self = shared_from_this();
    context_.messenger.call(names_[asked_count_++], message_,
                            std::bind_front(&Forwarding::handle_reply, self), kRequestTimeout);
    const pb::ClientRequest& request = message_.forwarded_request().request();
    const bool is_read = request.has_get_run() && !request.get_run().is_long_poll() &&
                         !request.get_run().include_activity();
    context_.messenger.start_timer(is_read ? kReadHedgeDelay : kHedgeDelay,
                                   [weak_self = weak_from_this()] {
                                     if (const auto forwarding = weak_self.lock())
                                       forwarding->ask_next_holder();
                                   });
  }

 private:
  void handle_reply(const pb::Envelope* reply) {
    --pending_count_;
    if (handler_ && reply && reply->has_client_response() &&
        !has_error(reply->client_response(), ErrorCode::kUnavailable)) {
      end(reply->client_response());
    } else if (handler_ && reply && reply->has_record_missing() &&
               reply->record_missing().version() == summary_.version() &&
               ++lacking_count_ == count_surviving_holders(context_.membership, summary_)) {
      end(answer_for_lost_record(context_, summary_, message_.forwarded_request().request()));
    }
    ask_next_holder();
  }

  void end(pb::ClientResponse response) { std::exchange(handler_, nullptr)(std::move(response)); }

  NodeContext& context_;
  pb::RunSummary summary_;
  pb::Envelope message_;
  std::vector<std::string> names_;
  ResponseHandler handler_;
  Instant started_at_;
  size_t asked_count_ = 0;
  int pending_count_ = 0;
  int lacking_count_ = 0;
};

void forward_request(NodeContext& context, const pb::RunSummary& summary,
                     const pb::ClientRequest& request, ResponseHandler handler,
                     const pb::Register* decided = nullptr) {
  pb::ForwardedRequest forwarded;
  *forwarded.mutable_request() = request;
  if (decided) *forwarded.mutable_decided() = *decided;
  std::make_shared<Forwarding>(context, summary, std::move(forwarded), std::move(handler))
      ->ask_next_holder();
}

// Asks about a run that the catalog lacks: first its group, and then the holders that are named in
// any creation that one of those has accepted, which may be the group under an earlier roster.
class Search : public std::enable_shared_from_this<Search> {
 public:
  Search(NodeContext& context, CreationQuorum denials, pb::ClientRequest request,
         ResponseHandler handler, bool is_asking_group)
      : context_(context),
        summary_(denials.get_summary()),
        denials_(std::move(denials)),
        request_(std::move(request)),
        handler_(std::move(handler)),
        is_asking_group_(is_asking_group),
        pending_count_(summary_.holders_size()) {}

  void send_queries() {
    pb::Envelope query = make_envelope(summary_.run_id());
    query.mutable_run_query()->set_roster_hash(context_.membership.get_roster_hash());
    for (const pb::NodeReference& node : summary_.holders()) {
      context_.messenger.call(node.name(), query,
                              std::bind_front(&Search::handle_reply, shared_from_this()),
                              context_.membership.is_alive(node) ? kCallTimeout : kTickPeriod);
    }
  }

 private:
  void handle_reply(const pb::Envelope* reply) {
    if (!handler_) return;
    if (reply && !reply->run_information().holders().empty()) {
      *summary_.mutable_holders() = reply->run_information().holders();
      forward_request(context_, summary_, request_, std::exchange(handler_, nullptr));
      return;
    }
    if (reply && !reply->run_information().has_other_roster()) add_denial(*reply);
    // A majority has accepted each acknowledged run, and one of them may have an old disk now.
    if (denials_.tolerates_old_disk()) {
      handle_denial_quorum();
    } else if (--pending_count_ == 0) {
      handler_(make_unavailable_response(context_.membership, summary_));
    }
  }

  void add_denial(const pb::Envelope& reply) {
    denials_.add_answer(reply.sender(), reply.run_information().is_sender_caught_up(),
                        reply.run_information().starts_hash() == context_.membership.hash_starts());
    if (is_asking_group_ && reply.run_information().has_accepted_creation()) {
      holder_denials_.add_quorum(
          {context_.membership, reply.run_information().accepted_creation()});
    }
  }

  void handle_denial_quorum() {
    const ResponseHandler handler = std::exchange(handler_, nullptr);
    if (holder_denials_.is_empty()) {
      return handler(make_error_response(
          make_error(ErrorCode::kNotFound, "run_id={} is unknown", summary_.run_id())));
    }
    std::make_shared<Search>(context_, std::move(holder_denials_), request_, handler,
                             /*is_asking_group=*/false)
        ->send_queries();
  }

  NodeContext& context_;
  pb::RunSummary summary_;
  CreationQuorum denials_;
  pb::ClientRequest request_;
  ResponseHandler handler_;
  bool is_asking_group_;
  int pending_count_;
  CreationQuorum holder_denials_{summary_.run_id()};
};

void find_run(NodeContext& context, const std::string& run_id, const pb::ClientRequest& request,
              ResponseHandler handler) {
  Result<CreationQuorum> quorum = context.settled_roster.make_creation_quorum(run_id);
  if (!quorum) return handler(make_error_response(quorum.error()));
  std::make_shared<Search>(context, std::move(*quorum), request, std::move(handler),
                           /*is_asking_group=*/true)
      ->send_queries();
}

}  // namespace

pb::ClientResponse make_unavailable_response(const Membership& membership,
                                             const pb::RunSummary& summary) {
  std::vector<std::string> down_names;
  for (const pb::NodeReference& holder : summary.holders()) {
    if (!membership.is_alive(holder.name()) && !membership.is_retired(holder)) {
      down_names.push_back(holder.name());
    }
  }
  // The survivors of a lost majority wait for the roster to settle, which any member can prevent.
  if (down_names.empty() &&
      2 * count_surviving_holders(membership, summary) <= summary.holders_size()) {
    for (const pb::Member* member : membership.get_roster()) {
      if (!membership.is_alive(*member)) down_names.push_back(member->name());
    }
  }
  std::ranges::sort(down_names);
  const int64_t live_count = std::ranges::count_if(
      summary.holders(), [&](const auto& holder) { return membership.is_alive(holder); });
  std::string remedy = "none is known to be down, so try again";
  if (!down_names.empty()) {
    remedy =
        2 * live_count > summary.holders_size()
            ? fmt::format(
                  "restart the {} that are down or, if they are permanently lost, run "
                  "`parareal cluster remove {}`",
                  down_names.size(), fmt::join(down_names, " "))
            : fmt::format("these are down: {}. {}", fmt::join(down_names, " "), kRecoveryAdvice);
  }
  return make_error_response(
      make_error(ErrorCode::kUnavailable,
                 "{}={} is unavailable: too few of its {} record holders answered; {}",
                 summary.is_data_set() ? "data_set_id" : "run_id", summary.run_id(),
                 summary.holders_size(), remedy));
}

void route_request(NodeContext& context, const std::string& run_id,
                   const pb::ClientRequest& request, ResponseHandler handler) {
  const pb::RunSummary* summary = context.catalog.find(run_id);
  if (!is_valid_run_id(run_id)) {
    handler(make_error_response(make_error(
        ErrorCode::kNotFound, "run_id={:?} is unknown; expected 16 hexadecimal digits", run_id)));
  } else if (context.runtime.is_compute_node()) {
    proxy_request(context, run_id, request, std::move(handler));
  } else if (!summary) {
    find_run(context, run_id, request, std::move(handler));
  } else if (summary->is_deleted()) {
    handler(make_deleted_run_response(*summary));
  } else if (count_surviving_holders(context.membership, *summary) > 0) {
    forward_request(context, *summary, request, std::move(handler));
  } else {
    handler(answer_for_lost_record(context, *summary, request));
  }
}

bool is_undeniable_id(const NodeContext& context, const std::string& run_id,
                      const pb::ClientResponse& response) {
  return has_error(response, ErrorCode::kUnavailable) && !context.catalog.find(run_id);
}

void route_request(NodeContext& context, const pb::Register& decided,
                   const pb::ClientRequest& request, ResponseHandler handler) {
  if (count_surviving_holders(context.membership, decided.summary()) > 0) {
    forward_request(context, decided.summary(), request, std::move(handler), &decided);
    return;
  }
  // An interrupted creation was completed, but none of the holders that it names is left.
  context.catalog.merge(decided.summary(), /*is_rumor=*/true);
  route_request(context, decided.summary().run_id(), request, std::move(handler));
}

}  // namespace parareal
