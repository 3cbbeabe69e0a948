#include "protocol/request_router.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <memory>

#include "protocol/failure.h"
#include "protocol/placement.h"
#include "protocol/record_state.h"
#include "protocol/run_directory.h"

namespace parareal {
namespace {

// The next holder is asked as well if one has not answered by then, since it may be paused.
constexpr Intervals kHedgeDelay{1.5};
constexpr Intervals kRequestTimeout{kQuorumTimeout.count + 1};
// Bounds the connections that one request opens.
constexpr size_t kMaxVoterCount = 64;

pb::ClientResponse answer_for_lost_record(Catalog& catalog, pb::RunSummary summary,
                                          const pb::ClientRequest& request) {
  if (request.has_delete_run()) {
    // No holder is left to disagree.
    summary.set_is_deleted(true);
    catalog.merge(summary, /*is_rumor=*/true);
    return make_deleted_run_response(summary.run_id());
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
  Forwarding(Cluster& cluster, pb::RunSummary summary, pb::ForwardedRequest request,
             ResponseHandler handler)
      : cluster_(cluster),
        summary_(std::move(summary)),
        message_(make_envelope(summary_.run_id())),
        names_(get_live_holder_names(cluster.membership, summary_.holders())),
        handler_(std::move(handler)),
        started_at_(cluster.runtime.get_time()) {
    *message_.mutable_forwarded_request() = std::move(request);
    if (std::ssize(names_) < get_quorum_size(cluster.membership, summary_)) names_.clear();
  }

  void ask_next_holder() {
    if (!handler_) return;
    if (asked_count_ == names_.size() ||
        cluster_.runtime.has_elapsed(started_at_, kQuorumTimeout)) {
      if (pending_count_ == 0) end(make_unavailable_response(cluster_.membership, summary_));
      return;
    }
    ++pending_count_;
    const auto self = shared_from_this();
    cluster_.messenger.call(names_[asked_count_++], message_,
                            std::bind_front(&Forwarding::handle_reply, self), kRequestTimeout);
    cluster_.messenger.start_timer(kHedgeDelay, [weak_self = weak_from_this()] {
      if (const auto forwarding = weak_self.lock()) forwarding->ask_next_holder();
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
               ++lacking_count_ == count_surviving_holders(cluster_.membership, summary_)) {
      end(answer_for_lost_record(cluster_.catalog, summary_,
                                 message_.forwarded_request().request()));
    }
    ask_next_holder();
  }

  void end(pb::ClientResponse response) { std::exchange(handler_, nullptr)(std::move(response)); }

  Cluster& cluster_;
  pb::RunSummary summary_;
  pb::Envelope message_;
  std::vector<std::string> names_;
  ResponseHandler handler_;
  Instant started_at_;
  size_t asked_count_ = 0;
  int pending_count_ = 0;
  int lacking_count_ = 0;
};

void forward_request(Cluster& cluster, const pb::RunSummary& summary,
                     const pb::ClientRequest& request, ResponseHandler handler,
                     const pb::Register* decided = nullptr) {
  pb::ForwardedRequest forwarded;
  *forwarded.mutable_request() = request;
  if (decided) *forwarded.mutable_decided() = *decided;
  std::make_shared<Forwarding>(cluster, summary, std::move(forwarded), std::move(handler))
      ->ask_next_holder();
}

// Asks the first holders about a run that the catalog lacks.
void find_run(Cluster& cluster, const std::string& run_id, const pb::ClientRequest& request,
              ResponseHandler handler) {
  if (const Result<void> checked = check_voter_count(cluster, run_id); !checked) {
    return handler(make_error_response(checked.error()));
  }
  struct Search {
    std::vector<Quorum> denials;
    pb::ClientRequest request;
    ResponseHandler handler;
    pb::RunSummary summary{};
    int pending_count = 0;
  };
  const auto search = std::make_shared<Search>(
      Search{cluster.settled_roster.make_creation_quorums(run_id), request, std::move(handler)});
  search->summary = make_creation_summary(run_id, search->denials);
  const auto handle_reply = [&cluster, search](const pb::Envelope* reply) {
    if (!search->handler) return;
    pb::RunSummary& summary = search->summary;
    if (reply && !reply->run_information().holders().empty()) {
      *summary.mutable_holders() = reply->run_information().holders();
      forward_request(cluster, summary, search->request, std::exchange(search->handler, nullptr));
      return;
    }
    if (reply && !reply->run_information().has_other_roster()) {
      for (Quorum& quorum : search->denials)
        quorum.add_answer(reply->sender(), /*is_caught_up=*/false);
    }
    // A majority has stored each acknowledged run, and one of them may have an old disk now.
    if (std::ranges::all_of(search->denials, &Quorum::tolerates_old_disk)) {
      std::exchange(search->handler, nullptr)(make_error_response(
          make_error(ErrorCode::kNotFound, "run_id={} is unknown", summary.run_id())));
    } else if (--search->pending_count == 0) {
      search->handler(make_unavailable_response(cluster.membership, summary));
    }
  };
  pb::Envelope query = make_envelope(run_id);
  query.mutable_run_query()->set_roster_hash(cluster.membership.get_roster_hash());
  for (const pb::NodeReference& holder : search->summary.holders()) {
    ++search->pending_count;
    cluster.messenger.call(holder.name(), query, handle_reply,
                           cluster.membership.is_alive(holder) ? kCallTimeout : kTickPeriod);
  }
}

}  // namespace

pb::ClientResponse make_unavailable_response(const Membership& membership,
                                             const pb::RunSummary& summary) {
  std::vector<std::string> names;
  for (const pb::NodeReference& holder : summary.holders()) {
    names.push_back(holder.name() + (membership.is_alive(holder) ? "" : " (down)"));
  }
  return make_error_response(make_error(
      ErrorCode::kUnavailable,
      "run_id={} is unavailable: too few of its record holders {} answered; restart those that are "
      "down, or remove those that are lost for good with `parareal cluster remove`",
      summary.run_id(), fmt::join(names, ", ")));
}

Result<void> check_voter_count(const Cluster& cluster, const std::string& run_id) {
  const size_t count = cluster.settled_roster.make_creation_quorums(run_id)[0].get_voters().size();
  if (count <= kMaxVoterCount) return {};
  return make_error(ErrorCode::kUnavailable,
                    "run_id={} has {} possible record holders, because many nodes have joined and "
                    "the roster has not settled; expected at most {}. If this lasts, restart or "
                    "remove the nodes that are down",
                    run_id, count, kMaxVoterCount);
}

void route_request(Cluster& cluster, const std::string& run_id, const pb::ClientRequest& request,
                   ResponseHandler handler) {
  const pb::RunSummary* summary = cluster.catalog.find(run_id);
  if (!is_valid_run_id(run_id)) {
    handler(make_error_response(make_error(
        ErrorCode::kNotFound, "run_id={:?} is unknown; expected 16 hexadecimal digits", run_id)));
  } else if (!summary) {
    find_run(cluster, run_id, request, std::move(handler));
  } else if (summary->is_deleted()) {
    handler(make_deleted_run_response(run_id));
  } else if (count_surviving_holders(cluster.membership, *summary) > 0) {
    forward_request(cluster, *summary, request, std::move(handler));
  } else {
    handler(answer_for_lost_record(cluster.catalog, *summary, request));
  }
}

void route_request(Cluster& cluster, const pb::Register& decided, const pb::ClientRequest& request,
                   ResponseHandler handler) {
  if (count_surviving_holders(cluster.membership, decided.summary()) > 0) {
    forward_request(cluster, decided.summary(), request, std::move(handler), &decided);
    return;
  }
  // An interrupted creation was completed, but none of the holders that it names is left.
  cluster.catalog.merge(decided.summary(), /*is_rumor=*/true);
  route_request(cluster, decided.summary().run_id(), request, std::move(handler));
}

}  // namespace parareal
