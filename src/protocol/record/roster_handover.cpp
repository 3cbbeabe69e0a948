#include "protocol/record/roster_handover.h"

#include <algorithm>

#include "protocol/gossip/catalog_pages.h"

namespace parareal {
namespace {

// The values in Handover.answers.
constexpr char kNoAnswer = 0;
constexpr char kAnswered = 1;
constexpr char kAnsweredCaughtUp = 2;

// While too many members are down for the handover to end.
constexpr Intervals kStalledRetryPeriod{5};
// From this size on, settlement is checked at each tick. A check per reply would dominate the
// start.
constexpr size_t kLargeRosterSize = 64;
// Bounds the connections that a catch-up opens at once.
constexpr size_t kMaxPendingQueryCount = 2 * kMaxFullMeshSize;

}  // namespace

RosterHandover::RosterHandover(NodeContext& context, const Neighbours& neighbours,
                               RecordService& records)
    : context_(context),
      neighbours_(neighbours),
      records_(records),
      query_call_(context.runtime, [this] { query_members(/*should_repeat=*/false); }) {
  context.messenger.set_handler(pb::Envelope::kHandoverQuery,
                                std::bind_front(&RosterHandover::handle_query, this));
  context.is_run_new = std::bind_front(&RosterHandover::is_run_new, this);
  context.membership.set_roster_listener([this] {
    if (is_full_mesh()) query_call_.request();
  });
}

void RosterHandover::handle_tick() {
  if (!is_needed()) return;
  follow_roster();
  if (!context_.runtime.has_elapsed(progress_time_, kCallTimeout) ||
      context_.runtime.restart_if_elapsed(last_retry_time_, kStalledRetryPeriod)) {
    if (roster_.size() >= kLargeRosterSize) check_settlement();
    query_members(/*should_repeat=*/true);
    check_catch_up();
  }
}

bool RosterHandover::is_needed() const {
  return !context_.runtime.is_compute_node() && context_.is_ready &&
         !(context_.settled_roster.is_current() && context_.is_caught_up);
}

bool RosterHandover::is_settlement_peer(const std::string& name) const {
  return is_full_mesh() || name == context_.runtime.get_name() || neighbours_.contains(name);
}

bool RosterHandover::needs_answer(const std::string& name, bool should_repeat) const {
  const auto answer = direct_senders_by_name_.find(name);
  return answer == direct_senders_by_name_.end() ||
         (should_repeat && !(context_.settled_roster.is_current() && answer->second.is_caught_up &&
                             answer->second.knows_same_starts));
}

void RosterHandover::follow_roster() {
  const uint64_t roster_hash = context_.membership.get_roster_hash();
  if (std::exchange(roster_hash_, roster_hash) == roster_hash) return;
  roster_ = context_.membership.get_roster();
  // A small group relies on one voter that has caught up.
  is_catch_up_throttled_ = !context_.is_caught_up && roster_.size() >= kLargeRosterSize &&
                           choose_group(roster_).size() > kMaxSmallGroupSize;
  answers_.assign(roster_.size(), kNoAnswer);
  direct_senders_by_name_.clear();
  collected_runs_by_content_.clear();
  progress_time_ = context_.runtime.get_time();
}

pb::Envelope RosterHandover::make_query() const {
  pb::Envelope message;
  message.mutable_handover_query()->set_roster_hash(roster_hash_);
  *message.mutable_handover_query()->mutable_run_bucket_hashes() =
      context_.catalog.get_table().get_bucket_hashes();
  return message;
}

void RosterHandover::query_members(bool should_repeat) {
  if (!is_needed()) return;
  follow_roster();
  // While nodes keep joining a large cluster, the answers would be discarded.
  if (!is_full_mesh() && !neighbours_.is_current()) return;
  const pb::Envelope message = make_query();
  const bool asks_all_members = !context_.is_caught_up && !is_catch_up_throttled_;
  if (asks_all_members || !context_.settled_roster.is_current()) {
    for (size_t count = 0; count < roster_.size() && pending_names_.size() < kMaxPendingQueryCount;
         ++count) {
      const std::string& name = roster_[next_query_index_++ % roster_.size()]->name();
      if (asks_all_members || is_settlement_peer(name)) query_member(name, message, should_repeat);
    }
  }
  query_next_member(should_repeat);
}

// After a restart of all nodes, each connects to every other one. A node therefore sends one query
// per tick, and one per new answer of a member that has caught up.
void RosterHandover::query_next_member(bool should_repeat) {
  if (context_.is_caught_up || !is_catch_up_throttled_) return;
  const pb::Envelope message = make_query();
  for (size_t count = 0; count < roster_.size(); ++count) {
    const std::string& name = roster_[next_catch_up_index_++ % roster_.size()]->name();
    if (query_member(name, message, should_repeat)) return;
  }
}

bool RosterHandover::query_member(const std::string& name, const pb::Envelope& query,
                                  bool should_repeat) {
  if (!context_.membership.is_alive(name) || !needs_answer(name, should_repeat) ||
      !pending_names_.insert(name).second) {
    return false;
  }
  const auto end_query = [this, name](const pb::Envelope* reply) {
    pending_names_.erase(name);
    if (reply) handle_reply(*reply);
  };
  context_.messenger.call(name, query, await_catalog_pages(context_, end_query));
  return true;
}

void RosterHandover::handle_query(const pb::Envelope& message) {
  const pb::HandoverQuery& query = message.handover_query();
  if (!context_.is_ready || query.roster_hash() != context_.membership.get_roster_hash()) {
    context_.messenger.reply(Caller(message), {});
    return;
  }
  follow_roster();
  pb::Envelope reply;
  pb::Handover& handover = *reply.mutable_handover();
  handover.set_roster_hash(roster_hash_);
  handover.set_answers(answers_);
  handover.set_starts_hash(context_.membership.hash_starts());
  const auto own_entry = std::ranges::find(roster_, &context_.membership.get_self());
  CHECK(own_entry != roster_.end(), "node {} is not in its own roster",
        context_.runtime.get_name());
  handover.mutable_answers()->at(own_entry - roster_.begin()) =
      context_.is_caught_up ? kAnsweredCaughtUp : kAnswered;
  reply.set_catalog_cursor(context_.catalog.get_table().collect_differences(
      query.run_bucket_hashes(), *handover.mutable_runs()));
  *handover.mutable_unpublished_runs() = context_.settled_roster.get_value().unpublished_runs();
  for (const auto& runs : {records_.get_unpublished_runs(), get_unpublished_runs()}) {
    handover.mutable_unpublished_runs()->Add(runs.begin(), runs.end());
  }
  // The reply promises that this node never again votes under an earlier roster.
  context_.metadata.run_when_durable([this, caller = Caller(message), reply = std::move(reply)] {
    context_.messenger.reply(caller, reply);
  });
  // The sender has this roster now, and may have refused an earlier query.
  if (is_full_mesh() && !direct_senders_by_name_.contains(message.sender().name())) {
    query_call_.request();
  }
}

void RosterHandover::handle_reply(const pb::Envelope& reply) {
  const pb::Handover& handover = reply.handover();
  follow_roster();
  if (handover.roster_hash() != roster_hash_ || handover.answers().size() != answers_.size())
    return;
  for (const pb::RunSummary& summary : handover.runs()) {
    context_.catalog.merge(summary, /*is_rumor=*/false);
  }
  for (const pb::RunSummary& summary : handover.unpublished_runs()) {
    collected_runs_by_content_[summary.SerializeAsString()] = summary;
  }
  bool has_new_answer = false;
  for (size_t index = 0; index < answers_.size(); ++index) {
    has_new_answer |= handover.answers()[index] > answers_[index];
    answers_[index] = std::max(answers_[index], handover.answers()[index]);
  }
  const auto sender = std::ranges::find(roster_, reply.sender().name(), &pb::Member::name);
  const DirectAnswer answer{
      reply.sender(),
      sender != roster_.end() && handover.answers()[sender - roster_.begin()] == kAnsweredCaughtUp,
      handover.starts_hash() == context_.membership.hash_starts()};
  const auto [entry, is_new_sender] = direct_senders_by_name_.try_emplace(reply.sender().name());
  const DirectAnswer previous_answer = std::exchange(entry->second, answer);
  if (is_new_sender || (answer.knows_same_starts && !previous_answer.knows_same_starts)) {
    progress_time_ = context_.runtime.get_time();
    if (answer.is_caught_up) query_next_member(/*should_repeat=*/true);
  }
  if (is_new_sender && !is_catch_up_throttled_) check_catch_up();
  if (!has_new_answer) return;
  progress_time_ = context_.runtime.get_time();
  if (roster_.size() < kLargeRosterSize) check_settlement();
}

void RosterHandover::check_settlement() {
  if (context_.settled_roster.is_current()) return;
  std::map<std::string_view, size_t> indexes_by_name;
  for (size_t index = 0; index < roster_.size(); ++index) {
    indexes_by_name.emplace_hint(indexes_by_name.end(), roster_[index]->name(), index);
  }
  std::vector<Quorum::Voter> voters = context_.settled_roster.get_voters();
  for (Quorum::Voter& voter : voters) {
    const auto entry = indexes_by_name.find(voter.node.name());
    if (entry == indexes_by_name.end()) continue;
    const size_t index = entry->second;
    if (roster_[index]->process().disk_id() != voter.node.disk_id()) continue;
    voter.has_answered = answers_[index] >= kAnswered;
    voter.is_caught_up = answers_[index] == kAnsweredCaughtUp;
  }
  if (context_.settled_roster.make_quorum(std::move(voters)).is_met()) {
    context_.settled_roster.settle_current_roster(get_unpublished_runs());
  }
}

// Relayed answers may be older than the vote that this node forgot, so only direct ones count.
Quorum RosterHandover::make_catch_up_quorum() const {
  Quorum quorum = context_.settled_roster.make_quorum(context_.settled_roster.get_voters());
  for (const auto& [name, answer] : direct_senders_by_name_) {
    quorum.add_answer(answer.sender, answer.is_caught_up, answer.knows_same_starts);
  }
  return quorum;
}

bool RosterHandover::is_run_new(const std::string& run_id) const {
  if (roster_hash_ != context_.membership.get_roster_hash() ||
      (!is_full_mesh() && !neighbours_.is_current()) || context_.catalog.find(run_id) ||
      std::ranges::any_of(collected_runs_by_content_,
                          [&](const auto& entry) { return entry.second.run_id() == run_id; })) {
    return false;
  }
  Quorum quorum = make_catch_up_quorum();
  quorum.select_voters(run_id);
  return quorum.tolerates_old_disk();
}

void RosterHandover::check_catch_up() {
  if (context_.is_caught_up || (!is_full_mesh() && !neighbours_.is_current())) return;
  // A decided run is published soon. An interrupted creation may never be.
  const std::vector<pb::RunSummary> runs = get_unpublished_runs();
  if (!make_catch_up_quorum().tolerates_old_disk() ||
      std::ranges::any_of(runs, [](const auto& run) { return run.version() > 0; })) {
    return;
  }
  context_.is_caught_up = true;
  context_.runtime.write_log(LogLevel::kInfo, "caught up with the runs of member_count={} members",
                             direct_senders_by_name_.size());
  for (const pb::RunSummary& run : runs) records_.recover_votes(run);
}

std::vector<pb::RunSummary> RosterHandover::get_unpublished_runs() const {
  std::vector<pb::RunSummary> runs;
  for (const auto& [content, summary] : collected_runs_by_content_) {
    if (!context_.catalog.find(summary.run_id())) runs.push_back(summary);
  }
  return runs;
}

}  // namespace parareal
