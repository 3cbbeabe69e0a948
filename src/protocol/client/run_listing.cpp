#include "protocol/client/run_listing.h"

#include <algorithm>
#include <memory>

#include "protocol/core/failure.h"
#include "protocol/gossip/catalog_pages.h"

namespace parareal {
namespace {

constexpr size_t kMaxConcurrentQueryCount = 64;
constexpr Intervals kNeighbourTimeout{1};

bool is_full_mesh(const NodeContext& context) {
  return context.membership.get_roster().size() <= kMaxFullMeshSize;
}

// With failure domains of unequal sizes, half of the nodes or fewer can be one.
bool are_live_nodes_a_quorum(const NodeContext& context) {
  std::vector<Quorum::Voter> voters = context.settled_roster.get_voters();
  for (Quorum::Voter& voter : voters) {
    voter.has_answered = voter.is_caught_up = context.membership.is_alive(voter.node);
  }
  return context.settled_roster.make_quorum(std::move(voters)).is_met();
}

// Merges the neighbours' catalogs, then collects every run's status, a bounded number at a time.
// If the nodes that did not answer may have created a run, the response's `cluster` names them.
class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(NodeContext& context, const pb::ClientRequest::ListRuns& request,
          const std::vector<std::string>& unpublished_run_ids, ResponseHandler handler)
      : context_(context),
        handler_(std::move(handler)),
        omits_ended_runs_(request.omit_ended_runs()),
        run_ids_(unpublished_run_ids.begin(), unpublished_run_ids.end()) {
    request_.mutable_get_run()->set_referenced_node_name(request.referenced_node_name());
  }

  void ask_neighbours(const std::vector<std::string>& names) {
    pb::Envelope message;
    *message.mutable_run_list_query()->mutable_run_bucket_hashes() =
        context_.catalog.get_table().get_bucket_hashes();
    asked_count_ = pending_count_ = names.size();
    for (const std::string& name : names) {
      context_.messenger.call(
          name, message,
          await_catalog_pages(context_,
                              std::bind_front(&Listing::merge_neighbour, shared_from_this())),
          kNeighbourTimeout);
    }
    if (names.empty()) start_queries();
  }

 private:
  void merge_neighbour(const pb::Envelope* reply) {
    if (reply && reply->has_run_list()) {
      const pb::RunList& list = reply->run_list();
      ++answered_count_;
      quorum_.add_answer(reply->sender(), list.is_sender_caught_up());
      have_equal_rosters_ &= list.roster_hash() == context_.membership.get_table().get_hash();
      for (const pb::RunSummary& summary : list.runs()) {
        context_.catalog.merge(summary, /*is_rumor=*/false);
      }
      run_ids_.insert(list.unpublished_run_ids().begin(), list.unpublished_run_ids().end());
    }
    if (--pending_count_ == 0) start_queries();
  }

  void start_queries() {
    // A node that was just cut off or paused still believes that the others are alive.
    quorum_.add_answer(context_.membership.get_self_reference(), context_.is_caught_up);
    const bool has_quorum = is_full_mesh(context_) && quorum_.is_met();
    if (!has_quorum && 2 * (answered_count_ + 1) <= asked_count_ + 1) {
      handler_(make_error_response(make_error(
          ErrorCode::kUnavailable,
          "node {} reaches only {} other nodes; expected a majority of every run's holders",
          context_.runtime.get_name(), answered_count_)));
      return;
    }
    if (!has_quorum && is_full_mesh(context_)) add_missing_voters();
    response_.set_is_list_exhaustive(!omits_ended_runs_ && have_equal_rosters_ &&
                                     answered_count_ + 1 ==
                                         context_.membership.get_roster().size());
    if (omits_ended_runs_) {
      for (const std::string& run_id : context_.catalog.get_active_run_ids()) {
        run_ids_.insert(run_id);
      }
    } else {
      for (const auto& [run_id, summary] : context_.catalog.get_table().get_entries()) {
        if (!summary.is_deleted()) run_ids_.insert(run_id);
      }
    }
    advance_queries();
  }

  void add_missing_voters() {
    pb::ClusterStatus& cluster = *response_.mutable_cluster();
    for (const Quorum::Voter& voter : quorum_.get_voters()) {
      if (voter.has_answered || context_.membership.is_retired(voter.node)) continue;
      cluster.add_members()->set_name(voter.node.name());
    }
  }

  void advance_queries() {
    while (!run_ids_.empty() && pending_count_ < kMaxConcurrentQueryCount) {
      const std::string run_id = std::move(run_ids_.extract(run_ids_.begin()).value());
      ++pending_count_;
      route_request(context_, run_id, request_,
                    std::bind_front(&Listing::add_run, shared_from_this(), run_id));
    }
    if (pending_count_ > 0 || !handler_) return;
    auto& runs = *response_.mutable_runs();
    std::sort(runs.pointer_begin(), runs.pointer_end(), [](const auto* first, const auto* second) {
      return std::pair(first->submitted_at_ms(), first->run_id()) <
             std::pair(second->submitted_at_ms(), second->run_id());
    });
    std::exchange(handler_, nullptr)(std::move(response_));
  }

  void add_run(const std::string& run_id, pb::ClientResponse response) {
    --pending_count_;
    const bool is_omitted = omits_ended_runs_ && response.run().state() != pb::RUN_STATE_RUNNING;
    if (!is_omitted && !has_error(response, ErrorCode::kNotFound)) {
      pb::RunStatus& run = *response_.add_runs() = std::move(*response.mutable_run());
      run.set_run_id(run_id);
      run.set_is_unavailable(response.error_code() != 0);
    }
    context_.runtime.defer([self = shared_from_this()] { self->advance_queries(); });
  }

  NodeContext& context_;
  ResponseHandler handler_;
  bool omits_ended_runs_;
  pb::ClientRequest request_;
  std::set<std::string> run_ids_;
  Quorum quorum_ = context_.settled_roster.make_quorum(context_.settled_roster.get_voters());
  size_t asked_count_ = 0;
  size_t answered_count_ = 0;
  bool have_equal_rosters_ = true;
  size_t pending_count_ = 0;
  pb::ClientResponse response_;
};

}  // namespace

RunLister::RunLister(NodeContext& context, const Neighbours& neighbours,
                     const RecordService& records)
    : context_(context), neighbours_(neighbours), records_(records) {
  context.messenger.set_handler(pb::Envelope::kRunListQuery,
                                std::bind_front(&RunLister::handle_query, this));
}

void RunLister::list_runs(const pb::ClientRequest::ListRuns& request, ResponseHandler handler) {
  const auto roster = context_.membership.get_roster();
  const size_t live_count = std::ranges::count_if(roster, [&](const pb::Member* member) {
    return context_.membership.is_alive(member->name());
  });
  if (2 * live_count <= roster.size() && !are_live_nodes_a_quorum(context_)) {
    handler(make_error_response(make_error(
        ErrorCode::kUnavailable, "node {} reaches only {} of {} nodes; expected a majority",
        context_.runtime.get_name(), live_count, roster.size())));
    return;
  }
  std::vector<std::string> names;
  if (is_full_mesh(context_)) {
    // A node that has just joined becomes a neighbour only at the next tick.
    for (const pb::Member* member : roster) {
      if (member == &context_.membership.get_self()) continue;
      if (context_.membership.is_alive(*member)) names.push_back(member->name());
    }
  } else {
    names = neighbours_.get_live_names();
  }
  std::make_shared<Listing>(context_, request, records_.get_unpublished_run_ids(),
                            std::move(handler))
      ->ask_neighbours(names);
}

void RunLister::handle_query(const pb::Envelope& message) {
  pb::Envelope reply;
  if (context_.is_ready) {
    pb::RunList& list = *reply.mutable_run_list();
    list.set_is_sender_caught_up(context_.is_caught_up);
    list.set_roster_hash(context_.membership.get_table().get_hash());
    reply.set_catalog_cursor(context_.catalog.get_table().collect_differences(
        message.run_list_query().run_bucket_hashes(), *list.mutable_runs()));
    for (std::string& run_id : records_.get_unpublished_run_ids()) {
      list.add_unpublished_run_ids(std::move(run_id));
    }
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

}  // namespace parareal
