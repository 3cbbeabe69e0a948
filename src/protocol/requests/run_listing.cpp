#include "protocol/requests/run_listing.h"

#include <algorithm>
#include <memory>

#include "protocol/core/failure.h"
#include "protocol/gossip/catalog_pages.h"

namespace parareal {
namespace {

constexpr size_t kMaxConcurrentQueryCount = 64;
constexpr Intervals kNeighbourTimeout{1};

// In a larger cluster, nine silent nodes would otherwise make every list fail.
bool needs_proof(const NodeContext& context, const pb::ClientRequest::ListRuns& request) {
  return request.asks_all_nodes() || context.membership.get_roster().size() <= kMaxFullMeshSize;
}

bool asks_all_nodes(const NodeContext& context, const pb::ClientRequest::ListRuns& request) {
  return !request.is_approximate() || needs_proof(context, request);
}

Quorum make_live_quorum(const NodeContext& context) {
  std::vector<Quorum::Voter> voters = context.settled_roster.get_voters();
  for (Quorum::Voter& voter : voters) {
    voter.has_answered = voter.is_caught_up = context.membership.is_alive(voter.node);
  }
  return context.settled_roster.make_quorum(std::move(voters));
}

pb::ClientResponse make_minority_response(const NodeContext& context, size_t reached_count) {
  return make_error_response(make_error(
      ErrorCode::kUnavailable, "node {} reaches only {} of {} nodes; expected a majority",
      context.runtime.get_name(), reached_count, context.membership.get_roster().size()));
}

// Whether the list depends on the state of a run whose record it does not read.
bool reports_catalog_states(const pb::ClientRequest::ListRuns& request) {
  return request.is_brief() || !request.filter().states().empty() || !request.cursor().empty();
}

// Merges the other nodes' catalogs, reads the runs that have no index entry, selects the page, and
// collects its statuses, a bounded number at a time.
// If the list may lack a run, the response's `cluster` names the nodes that did not answer. With a
// `referenced_node_name`, only the runs of which that node stores something count.
class Listing : public std::enable_shared_from_this<Listing> {
 public:
  Listing(NodeContext& context, RunIndex& index, const pb::ClientRequest::ListRuns& request,
          const pb::RunList& own_answer, bool is_in_minority, ResponseHandler handler)
      : context_(context),
        index_(index),
        options_(request),
        handler_(std::move(handler)),
        is_in_minority_(is_in_minority) {
    request_.mutable_get_run()->set_referenced_node_name(request.referenced_node_name());
    if (request.lists_data_sets()) request_.mutable_data_set()->mutable_get();
    add_answer(context.membership.get_self_reference(), own_answer);
  }

  void ask_neighbours(const std::vector<std::string>& names) {
    pb::Envelope message;
    *message.mutable_run_list_query()->mutable_run_bucket_hashes() =
        context_.catalog.get_table().get_bucket_hashes();
    asked_count_ = names.size();
    awaited_names_.insert(names.begin(), names.end());
    for (const std::string& name : names) {
      context_.messenger.call(
          name, message,
          await_catalog_pages(context_,
                              std::bind_front(&Listing::merge_neighbour, shared_from_this(), name)),
          kNeighbourTimeout);
    }
    if (names.empty()) start_queries();
  }

 private:
  struct Answer {
    pb::NodeReference sender;
    bool is_caught_up;
    // Otherwise the sender may have handed over to voters that this node does not know.
    bool has_same_roster;
  };

  void merge_neighbour(const std::string& name, const pb::Envelope* reply) {
    if (awaited_names_.erase(name) == 0) return;
    if (reply && reply->has_run_list()) add_answer(reply->sender(), reply->run_list());
    if (!awaited_names_.empty() && !can_skip_late_nodes()) return;
    awaited_names_.clear();
    start_queries();
  }

  // Whether only late nodes have yet to answer, and the other answers cover every creation.
  bool can_skip_late_nodes() const {
    const auto is_late = [&](const std::string& name) {
      return context_.late_nodes.contains(name);
    };
    if (!asks_all_nodes(context_, options_) || !options_.referenced_node_name().empty() ||
        !std::ranges::all_of(awaited_names_, is_late)) {
      return false;
    }
    const Quorum quorum = add_answers(empty_quorum_);
    return quorum.is_met() && quorum.covers_creations();
  }

  void add_answer(const pb::NodeReference& sender, const pb::RunList& list) {
    answers_.push_back({sender, list.is_sender_caught_up(), list.roster_hash() == roster_hash_});
    for (const pb::RunSummary& summary : list.runs()) {
      context_.catalog.merge(summary, /*is_rumor=*/false);
    }
    run_ids_.insert(list.unpublished_run_ids().begin(), list.unpublished_run_ids().end());
    std::ranges::copy(list.undecided_runs(), std::back_inserter(undecided_runs_));
    if (sender.name() == request_.get_run().referenced_node_name()) {
      may_reference_unpublished_blobs_ = list.has_unpublished_blobs();
      covers_referenced_node_ = list.undecided_runs().empty() && !list.has_unpublished_blobs();
    }
  }

  Quorum add_answers(Quorum quorum) const {
    for (const Answer& answer : answers_) {
      if (answer.has_same_roster) quorum.add_answer(answer.sender, answer.is_caught_up);
    }
    return quorum;
  }

  void start_queries() {
    const Quorum quorum = add_answers(empty_quorum_);
    // A node that was just cut off or paused still believes that the others are alive.
    is_in_minority_ |= 2 * answers_.size() <= asked_count_ + 1 &&
                       !(needs_proof(context_, options_) && quorum.is_met());
    // A minority may know of every creation, but not of the later changes.
    has_current_states_ = !needs_proof(context_, options_) || quorum.is_met() ||
                          2 * answers_.size() > context_.membership.get_roster().size();
    if (needs_proof(context_, options_)) check_completeness(quorum);
    if ((is_in_minority_ && (!needs_proof(context_, options_) || response_.has_cluster())) ||
        (!has_current_states_ && reports_catalog_states(options_))) {
      return handler_(make_minority_response(context_, answers_.size()));
    }
    response_.set_is_list_exhaustive(!options_.omit_ended_runs() &&
                                     std::ranges::all_of(answers_, &Answer::has_same_roster) &&
                                     answers_.size() == context_.membership.get_roster().size());
    for (std::string& run_id : index_.list_unindexed_runs(options_))
      run_ids_.insert(std::move(run_id));
    advance_queries();
  }

  void check_completeness(const Quorum& quorum) {
    if (!quorum.covers_creations()) add_missing_voters(quorum);
    // A run is acknowledged only once a majority of its holders knows of the decision.
    for (const pb::RunSummary& summary : undecided_runs_) {
      if (context_.catalog.find(summary.run_id()) || run_ids_.contains(summary.run_id())) continue;
      if (!may_reference_node(summary)) continue;
      Quorum holders = add_answers({context_.membership, summary});
      // The handover has collected every run that a retired disk helped to acknowledge.
      if (!is_created(summary) && context_.settled_roster.covers_all_retirements()) {
        for (const pb::NodeReference& holder : summary.holders()) {
          if (context_.membership.is_retired(holder))
            holders.add_answer(holder, /*is_caught_up=*/true);
        }
      }
      // The run may exist, so the list shows it as unavailable.
      if (!holders.is_met()) run_ids_.insert(summary.run_id());
    }
  }

  // Whether the referenced node may store something of an unpublished run. True without such a
  // node.
  bool may_reference_node(const pb::RunSummary& summary) const {
    return may_reference_unpublished_blobs_ ||
           std::ranges::count(summary.holders(), request_.get_run().referenced_node_name(),
                              &pb::NodeReference::name) > 0;
  }

  void add_missing_voters(const Quorum& quorum) {
    pb::ClusterStatus& cluster = *response_.mutable_cluster();
    for (const Quorum::Voter& voter : quorum.get_voters()) {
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
    if (!std::exchange(has_page_, true)) return read_page();
    auto& runs = *response_.mutable_runs();
    for (pb::RunStatus& run : std::exchange(page_, {})) {
      if (apply_record(run)) *runs.Add() = std::move(run);
    }
    if (std::ranges::none_of(runs, &pb::RunStatus::is_unavailable)) {
      if (covers_referenced_node_) response_.clear_cluster();
    } else if (is_in_minority_) {
      // The error makes the client try a node that may reach those runs.
      return std::exchange(handler_, nullptr)(make_minority_response(context_, answers_.size()));
    }
    std::exchange(handler_, nullptr)(std::move(response_));
  }

  void read_page() {
    index_.select_page(options_, statuses_, response_);
    // Its state_counts cover the other pages too.
    if (!has_current_states_ && !response_.next_cursor().empty())
      return std::exchange(handler_, nullptr)(make_minority_response(context_, answers_.size()));
    page_.Swap(response_.mutable_runs());
    for (const pb::RunStatus& run : page_) {
      if (!options_.is_brief() && !statuses_.contains(run.run_id())) run_ids_.insert(run.run_id());
    }
    advance_queries();
  }

  // Replaces a brief status by that of the record, if it was read. Returns whether to list the run.
  bool apply_record(pb::RunStatus& run) {
    if (unknown_run_ids_.contains(run.run_id())) return false;
    const auto status = statuses_.find(run.run_id());
    if (status == statuses_.end()) return true;
    if (status->second.is_unavailable()) {
      run.set_is_unavailable(true);
      return true;
    }
    // The positions of one list come from one catalog.
    if (status->second.awaits_start()) status->second.set_queue_position(run.queue_position());
    run = std::move(status->second);
    return !options_.omit_ended_runs() || run.state() == pb::RUN_STATE_RUNNING;
  }

  void add_run(const std::string& run_id, pb::ClientResponse response) {
    --pending_count_;
    if (has_error(response, ErrorCode::kNotFound)) {
      unknown_run_ids_.insert(run_id);
    } else {
      pb::RunStatus& run = statuses_[run_id] = std::move(*response.mutable_run());
      run.set_run_id(run_id);
      run.set_is_unavailable(response.error_code() != 0);
      index_.add_entry(run);
    }
    context_.runtime.defer([self = shared_from_this()] { self->advance_queries(); });
  }

  NodeContext& context_;
  RunIndex& index_;
  const pb::ClientRequest::ListRuns options_;
  ResponseHandler handler_;
  bool is_in_minority_;
  bool has_current_states_ = false;  // In the merged catalog.
  pb::ClientRequest request_;
  std::set<std::string> awaited_names_;
  std::set<std::string> run_ids_;  // Whose records are yet to be read.
  std::map<std::string, pb::RunStatus> statuses_;
  std::set<std::string> unknown_run_ids_;
  bool has_page_ = false;
  google::protobuf::RepeatedPtrField<pb::RunStatus> page_;
  std::vector<pb::RunSummary> undecided_runs_;
  const Quorum empty_quorum_ =
      context_.settled_roster.make_quorum(context_.settled_roster.get_voters());
  size_t asked_count_ = 0;
  std::vector<Answer> answers_;  // Includes this node's.
  bool covers_referenced_node_ = false;
  bool may_reference_unpublished_blobs_ = true;  // Until the referenced node denies it.
  const uint64_t roster_hash_ = context_.membership.get_roster_hash();
  size_t pending_count_ = 0;
  pb::ClientResponse response_;
};

}  // namespace

RunLister::RunLister(NodeContext& context, const Neighbours& neighbours,
                     const RecordService& records, RunQueue& queue)
    : context_(context), neighbours_(neighbours), records_(records), index_(context, queue) {
  context.messenger.set_handler(pb::Envelope::kRunListQuery,
                                std::bind_front(&RunLister::handle_query, this));
}

void RunLister::list_runs(const pb::ClientRequest::ListRuns& request, ResponseHandler handler) {
  if (const Result<void> cursor = check_list_cursor(request.cursor()); !cursor)
    return handler(make_error_response(cursor.error()));
  const auto roster = context_.membership.get_roster();
  const size_t live_count = std::ranges::count_if(roster, [&](const pb::Member* member) {
    return context_.membership.is_alive(member->name());
  });
  // With failure domains of unequal sizes, half of the nodes or fewer can be a quorum.
  const bool is_in_minority =
      2 * live_count <= roster.size() && !make_live_quorum(context_).is_met();
  if (is_in_minority &&
      !(needs_proof(context_, request) && make_live_quorum(context_).covers_creations())) {
    return handler(make_minority_response(context_, live_count));
  }
  std::vector<std::string> names;
  if (asks_all_nodes(context_, request)) {
    // A node that has just joined becomes a neighbour only at the next tick.
    for (const pb::Member* member : roster) {
      if (member == &context_.membership.get_self()) continue;
      if (context_.membership.is_alive(*member)) names.push_back(member->name());
    }
  } else {
    names = neighbours_.get_live_storage_names();
  }
  std::make_shared<Listing>(context_, index_, request, describe_unpublished_runs(), is_in_minority,
                            std::move(handler))
      ->ask_neighbours(names);
}

pb::RunList RunLister::describe_unpublished_runs() const {
  pb::RunList list;
  list.set_is_sender_caught_up(context_.is_caught_up);
  list.set_roster_hash(context_.membership.get_roster_hash());
  list.set_has_unpublished_blobs(records_.has_unpublished_blobs());
  for (const pb::RunSummary& summary : records_.get_unpublished_runs()) {
    if (is_created(summary)) {
      list.add_unpublished_run_ids(summary.run_id());
    } else {
      *list.add_undecided_runs() = summary;
    }
  }
  for (const pb::RunSummary& summary : context_.settled_roster.get_value().unpublished_runs()) {
    if (!context_.catalog.find(summary.run_id())) *list.add_undecided_runs() = summary;
  }
  return list;
}

void RunLister::handle_query(const pb::Envelope& message) {
  pb::Envelope reply;
  if (context_.is_ready) {
    pb::RunList& list = *reply.mutable_run_list() = describe_unpublished_runs();
    reply.set_catalog_cursor(context_.catalog.get_table().collect_differences(
        message.run_list_query().run_bucket_hashes(), *list.mutable_runs()));
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

}  // namespace parareal
