#include "protocol/gossip/gossip.h"

#include <algorithm>

#include "protocol/gossip/catalog_pages.h"

namespace parareal {
namespace {

// A member rumor reaches all but about e^-kRumorFanout of the nodes; the rest pull it.
constexpr size_t kRumorFanout = 5;
constexpr Intervals kSeedCheckPeriod{10};
// Bounds the connections that a node with an empty disk opens in one tick.
constexpr int kFormerMemberPullCount = 8;
// Of a node other than the first seed, so that few joins make every node rewrite its list.
constexpr size_t kMaxListedMemberCount = 16;

}  // namespace

Gossip::Gossip(NodeContext& context, const StoredState& stored_state, Neighbours& neighbours,
               LoadTable& loads)
    : context_(context),
      neighbours_(neighbours),
      loads_(loads),
      identity_(context, stored_state),
      has_stored_join_(stored_state.metadata.contains(kJoinKey)),
      started_at_(context.runtime.get_time()),
      seed_count_(std::max<size_t>(context.runtime.get_config().seed_addresses.size(), 1)),
      stored_member_list_(stored_state.member_list),
      unanswered_member_addresses_(stored_state.member_list.addresses),
      last_seed_check_time_(started_at_),
      rumor_call_(context.runtime, [this] { send_rumors(); }) {
  // A roster alone proves nothing: nodes that are all waiting to join learn of each other too.
  has_stored_roster_ = has_stored_join_ && context.membership.get_roster().size() > 1;
  for (const auto& join : load_messages<pb::StoredJoin>(stored_state, kJoinKey)) {
    if (join.seed_count() > 0) seed_count_ = std::min<size_t>(seed_count_, join.seed_count());
  }
  const NodeConfig& config = context.runtime.get_config();
  unanswered_seed_addresses_.insert(config.seed_addresses.begin(), config.seed_addresses.end());
  unanswered_seed_addresses_.erase(config.address);
  std::erase(unanswered_member_addresses_, config.address);
  // An operator has moved this node to another cluster.
  if (identity_.is_empty() && !is_first_seed() &&
      std::ranges::none_of(unanswered_member_addresses_, [&](const std::string& address) {
        return unanswered_seed_addresses_.contains(address);
      })) {
    unanswered_member_addresses_.clear();
  }

  Messenger& messenger = context.messenger;
  messenger.set_handler(pb::Envelope::kHeartbeat, std::bind_front(&Gossip::handle_heartbeat, this));
  messenger.set_handler(pb::Envelope::kTableRequest,
                        std::bind_front(&Gossip::handle_table_request, this));
  messenger.set_handler(pb::Envelope::kRumors, [this](const pb::Envelope& message) {
    merge_rumors(message, /*should_spread=*/true);
  });
  serve_catalog_pages(context);
  // Runs change rarely, and a client may ask another node next, so these rumors are not batched.
  context.catalog.add_listener([this](const pb::RunSummary&) { rumor_call_.request(); });
  // Nobody may learn a disk ID that a crash can still lose.
  context.metadata.run_when_durable([this] { contact_seeds(); });
}

void Gossip::handle_tick() {
  if (!context_.metadata.is_durable(1)) return;
  contact_seeds();
  store_member_list();
  link_monitor_.handle_tick();
  send_rumors();
  if (!context_.runtime.restart_if_elapsed(last_heartbeat_time_, kRetryPeriod)) return;
  for (const Neighbour& neighbour : neighbours_.get_entries()) {
    send_heartbeat(neighbour.member->process().address(), /*is_answer=*/false);
  }
  contact_next_dead_member();
}

bool Gossip::has_completed_join() const {
  return context_.is_ready && (context_.settled_roster.contains_self() ||
                               context_.runtime.has_elapsed(ready_at_, kCallTimeout));
}

Result<void> Gossip::check_joined() const {
  RETURN_IF_ERROR(identity_.check_conflict());
  if (context_.is_ready) return {};
  return make_error(ErrorCode::kUnavailable, "node {} has not joined the cluster yet",
                    context_.runtime.get_name());
}

Result<void> Gossip::check_roster_access() const {
  if (has_stored_roster_ && context_.runtime.has_elapsed(started_at_, kFailureTimeout)) {
    return identity_.check_conflict();
  }
  return check_joined();
}

Result<void> Gossip::check_seed_majority() const {
  RETURN_IF_ERROR(check_joined());
  const size_t member_count = context_.membership.get_table().get_entries().size();
  if (2 * member_count > seed_count_) return {};
  return make_error(ErrorCode::kUnavailable,
                    "node {} knows {} nodes; expected more than half as many as its {} "
                    "seed_addresses. Start the others, or restart it with only those that exist",
                    context_.runtime.get_name(), member_count, seed_count_);
}

uint64_t Gossip::get_table_hash() const {
  return context_.membership.get_table().get_hash() ^ context_.catalog.get_table().get_hash() ^
         context_.settled_roster.get_value().change_count();
}

bool Gossip::is_first_seed() const {
  const NodeConfig& config = context_.runtime.get_config();
  return config.seed_addresses.empty() || config.seed_addresses[0] == config.address;
}

void Gossip::contact_seeds() {
  Runtime& runtime = context_.runtime;
  const NodeConfig& config = runtime.get_config();
  if (!is_sole_survivor_ && (has_stored_join_ || context_.is_ready) &&
      neighbours_.get_entries().empty()) {
    is_sole_survivor_ =
        context_.membership.count_members() > 1 && context_.membership.get_roster().size() == 1;
  }
  if (context_.is_ready) {
    // A seed outside the roster may be in another cluster.
    if (!runtime.restart_if_elapsed(last_seed_check_time_, kSeedCheckPeriod)) return;
    for (const auto& [name, member] : context_.membership.get_table().get_entries()) {
      if (unanswered_seed_addresses_.empty()) break;
      unanswered_seed_addresses_.erase(member.process().address());
    }
    for (const std::string& address : unanswered_seed_addresses_) pull_tables(address);
    return;
  }

  if (unanswered_member_addresses_.empty()) identity_.forget_former_cluster();
  try_start_alone();
  if (context_.is_ready) return;
  // try_start_alone contacts those of a node that may still found a cluster.
  if (awaits_former_members() && (!is_first_seed() || has_found_cluster_) &&
      runtime.has_elapsed(started_at_, kRetryPeriod)) {
    contact_former_members();
  }
  for (const std::string& address : config.seed_addresses) pull_tables(address);
  const std::vector<Neighbour>& entries = neighbours_.get_entries();
  if (!entries.empty())
    pull_tables(entries[runtime.pick_index(entries.size())].member->process().address());
}

// Silence is no evidence that there is no cluster, so every node that may be in it must answer.
void Gossip::try_start_alone() {
  if (has_found_cluster_ || !(is_sole_survivor_ || (is_first_seed() && !has_stored_roster_)))
    return;
  Runtime& runtime = context_.runtime;
  const auto is_removed = [&](const std::string& address) {
    const pb::Member* member = context_.membership.find_by_address(address);
    return member && member->mode() == pb::NODE_MODE_REMOVED;
  };
  std::erase_if(unanswered_seed_addresses_, is_removed);
  std::erase_if(unanswered_member_addresses_, is_removed);
  // Members that this node has forgotten get the time to send it a heartbeat.
  const size_t seed_count = runtime.get_config().seed_addresses.size();
  const bool may_have_peers =
      is_sole_survivor_ || seed_count > 1 || (seed_count == 1 && !has_stored_join_);
  if (may_have_peers && !runtime.has_elapsed(started_at_, kSuspicionTimeout)) return;
  if (!unanswered_member_addresses_.empty()) return contact_former_members();
  if (is_sole_survivor_ ||
      (unanswered_seed_addresses_.empty() && waiting_seed_addresses_.empty())) {
    return become_ready();
  }
  if (!runtime.restart_if_elapsed(last_seed_check_time_, kSeedCheckPeriod)) return;
  if (unanswered_seed_addresses_.empty()) {
    return runtime.write_log(
        LogLevel::kWarning, "waiting for the former members of the seed at address={}; see its log",
        *waiting_seed_addresses_.begin());
  }
  runtime.write_log(LogLevel::kWarning,
                    "waiting for {} seeds, such as address={}; a cluster is founded only once all "
                    "seed_addresses answer",
                    unanswered_seed_addresses_.size(), *unanswered_seed_addresses_.begin());
}

void Gossip::contact_former_members() {
  Runtime& runtime = context_.runtime;
  const std::vector<std::string>& addresses = unanswered_member_addresses_;
  for (int count = 0; count < kFormerMemberPullCount; ++count) {
    pull_tables(addresses[runtime.pick_index(addresses.size())]);
  }
  if (!runtime.restart_if_elapsed(last_seed_check_time_, kSeedCheckPeriod)) return;
  runtime.write_log(LogLevel::kWarning,
                    "waiting for {} former members, such as address={}; if the cluster is lost for "
                    "good, delete the .members file beside this node's configuration and restart",
                    addresses.size(), addresses[0]);
}

bool Gossip::awaits_former_members() const {
  return identity_.is_empty() && !unanswered_member_addresses_.empty();
}

void Gossip::record_answer(const std::string& address, const pb::Rumors& answer) {
  unanswered_seed_addresses_.erase(address);
  std::erase(unanswered_member_addresses_, address);
  waiting_seed_addresses_.erase(address);
  if (answer.awaits_former_members() && identity_.is_empty() &&
      std::ranges::count(context_.runtime.get_config().seed_addresses, address) > 0) {
    waiting_seed_addresses_.insert(address);
  }
}

void Gossip::store_member_list() {
  const Membership& membership = context_.membership;
  if (!context_.is_ready || std::exchange(stored_view_version_, membership.get_view_version()) ==
                                membership.get_view_version()) {
    return;
  }
  const std::vector<std::string>& seed_addresses = context_.runtime.get_config().seed_addresses;
  const auto& disk_ids = identity_.get_value().disk_ids();
  MemberList list{{}, {disk_ids.begin(), disk_ids.end()}};
  bool has_seed = false;
  for (const pb::Member* member : membership.get_roster()) {
    if (member == &membership.get_self()) continue;
    const std::string& address = member->process().address();
    const bool is_first_listed_seed = !has_seed && std::ranges::count(seed_addresses, address) > 0;
    has_seed |= is_first_listed_seed;
    if (is_first_listed_seed || list.addresses.size() < kMaxListedMemberCount || is_first_seed()) {
      list.addresses.push_back(address);
    }
  }
  if (list == stored_member_list_) return;
  stored_member_list_ = list;
  context_.runtime.get_environment().store_member_list(std::move(list));
}

void Gossip::send_heartbeat(const std::string& address, bool is_answer) {
  pb::Envelope message;
  pb::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_table_hash(get_table_hash());
  heartbeat.set_is_answer(is_answer);
  const pb::Member* recipient = context_.membership.find_by_address(address);
  heartbeat.set_is_recipient_dead(!is_answer && recipient &&
                                  !context_.membership.is_alive(recipient->name()));
  for (const HeartbeatPayload& payload : payloads_) payload.write(heartbeat);
  loads_.add_samples(heartbeat);
  context_.messenger.send_to_address(address, std::move(message));
}

// A partition may heal on a link between two nodes that are not neighbours. Each node visits one
// member per interval, so a dead one gets about one such heartbeat per interval in all.
void Gossip::contact_next_dead_member() {
  const auto& members = context_.membership.get_table().get_entries();
  const auto next = members.upper_bound(last_visited_name_);
  const auto& [name, member] = next == members.end() ? *members.begin() : *next;
  last_visited_name_ = name;
  if (member.mode() != pb::NODE_MODE_REMOVED && !context_.membership.is_alive(name) &&
      !neighbours_.contains(name) &&
      member.process().address() != context_.runtime.get_config().address) {
    send_heartbeat(member.process().address(), /*is_answer=*/false);
  }
}

void Gossip::send_rumors() {
  // A start number that is announced and then lost would mark the disk as old.
  if (!context_.metadata.is_durable(1)) return;
  std::vector<std::string> names = neighbours_.get_live_names();
  if (names.empty()) return;
  pb::Envelope message;
  pb::Rumors& rumors = *message.mutable_rumors();
  context_.membership.get_table().take_rumors(*rumors.mutable_members());
  context_.catalog.get_table().take_rumors(*rumors.mutable_runs());
  if (rumors.members().empty() && rumors.runs().empty()) return;
  while (rumors.runs().empty() && names.size() > kRumorFanout) {
    names.erase(names.begin() + context_.runtime.pick_index(names.size()));
  }
  for (const std::string& name : names) {
    *message.mutable_recipient_retired_disk_ids() =
        context_.membership.find(name)->retired_disk_ids();
    context_.messenger.send(name, message);
  }
}

void Gossip::pull_tables(const std::string& address) {
  if (address == context_.runtime.get_config().address) return;
  if (!pulling_addresses_.insert(address).second) return;
  pb::Envelope message;
  pb::TableRequest& request = *message.mutable_table_request();
  *message.mutable_cluster_identity() = identity_.get_value();
  if (const pb::Member* recipient = context_.membership.find_by_address(address)) {
    *message.mutable_recipient_retired_disk_ids() = recipient->retired_disk_ids();
  }
  *request.mutable_sender() = context_.membership.get_self();
  *request.mutable_member_bucket_hashes() = context_.membership.get_table().get_bucket_hashes();
  *request.mutable_run_bucket_hashes() = context_.catalog.get_table().get_bucket_hashes();
  request.set_settled_change_count(context_.settled_roster.get_value().change_count());
  const auto handle_reply = [this, address](const pb::Envelope* reply) {
    pulling_addresses_.erase(address);
    if (!reply) return;
    record_answer(address, reply->rumors());
    merge_rumors(*reply, /*should_spread=*/false);
    if (!reply->rumors().has_joined()) return;
    context_.settled_roster.adopt(reply->rumors().settled_roster());
    become_ready();
  };
  const auto check_sender = [this, address, handler = await_catalog_pages(context_, handle_reply)](
                                const pb::Envelope* reply) {
    if (!reply) return handler(nullptr);
    const bool is_accepted = identity_.accept_reply(address, *reply);
    if (!is_accepted && !identity_.is_empty()) return handler(nullptr);
    has_found_cluster_ |= reply->rumors().has_joined() && !has_stored_roster_;
    if (!is_accepted) record_answer(address, reply->rumors());
    handler(is_accepted ? reply : nullptr);
  };
  // The timeout grows, so that seeds that start together meet at once and a slow one is awaited.
  const bool has_just_started = !context_.runtime.has_elapsed(started_at_, kRetryPeriod);
  message.set_call_id(context_.messenger.register_call(
      check_sender, has_just_started ? kTickPeriod : kCallTimeout));
  context_.messenger.send_to_address(address, std::move(message));
}

void Gossip::handle_heartbeat(const pb::Envelope& message) {
  if (!context_.metadata.is_durable(1)) return;
  const pb::Heartbeat& heartbeat = message.heartbeat();
  const std::string& name = message.sender().name();
  if (!context_.messenger.has_own_cluster_hash(message)) {
    // The pull compares the identities. A node in no cluster has none, and pulls by itself.
    if (message.cluster_hash() != 0 &&
        context_.runtime.restart_if_elapsed(last_identity_pull_time_, kTickPeriod)) {
      pull_tables(message.sender_address());
    }
    return;
  }
  loads_.merge_samples(heartbeat);
  if (!neighbours_.contains(name)) {
    if (!heartbeat.is_answer()) send_heartbeat(message.sender_address(), /*is_answer=*/true);
  } else if (!heartbeat.is_recipient_dead()) {
    // A node that sends but cannot receive counts everyone as dead, and is suspected in turn.
    neighbours_.record_contact(name);
    for (const HeartbeatPayload& payload : payloads_) payload.read(name, heartbeat);
  }
  // A peer whose pull is unanswered must not use up the rate limit that the other peers share.
  if (pulling_addresses_.contains(message.sender_address())) return;
  // No relay leads to a node that counts as dead. If only its own messages arrive, the unanswered
  // pulls must not displace those that would bring its refutation.
  Instant& pull_time =
      context_.membership.is_alive(name) ? last_pull_time_ : last_dead_node_pull_time_;
  if (heartbeat.table_hash() != get_table_hash() &&
      context_.runtime.restart_if_elapsed(pull_time, {kRetryPeriod.count / 2})) {
    pull_tables(message.sender_address());
  }
}

void Gossip::handle_table_request(const pb::Envelope& message) {
  if (!context_.metadata.is_durable(1)) return;
  const pb::TableRequest& request = message.table_request();
  const pb::ClusterIdentity& caller_identity = message.cluster_identity();
  const bool is_former_cluster =
      caller_identity.disk_ids().empty() && identity_.is_same_cluster(caller_identity);
  if (identity_.accept_request(message)) {
    // A new node takes the identity of the first reply, and this one is in doubt.
    if (caller_identity.disk_ids().empty() && !is_former_cluster && !identity_.check_conflict()) {
      return;
    }
    if (stop_node_if_retired(message)) return;
    merge_member(message.sender(), request.sender(), /*should_spread=*/true);
    store_member_list();
  }
  // A caller of another cluster discards the tables, unless it joins this one.
  pb::Envelope reply;
  *reply.mutable_cluster_identity() = identity_.get_value();
  pb::Rumors& rumors = *reply.mutable_rumors();
  rumors.set_has_joined(context_.is_ready || has_stored_roster_);
  rumors.set_is_callers_former_cluster(is_former_cluster);
  rumors.set_awaits_former_members(awaits_former_members());
  // Membership::merge limits the size of the roster.
  context_.membership.get_table().collect_differences(request.member_bucket_hashes(),
                                                      *rumors.mutable_members(), /*cursor=*/{},
                                                      /*page_size_bytes=*/SIZE_MAX);
  reply.set_catalog_cursor(context_.catalog.get_table().collect_differences(
      request.run_bucket_hashes(), *rumors.mutable_runs()));
  const pb::SettledRoster& settled_roster = context_.settled_roster.get_value();
  if (settled_roster.change_count() > request.settled_change_count()) {
    *rumors.mutable_settled_roster() = settled_roster;
  }
  context_.messenger.reply(Caller(message), std::move(reply));
}

// Retired directories can be restored together only if none has stored another's retirement.
bool Gossip::stop_node_if_retired(const pb::Envelope& message) {
  const uint64_t disk_id = context_.membership.get_self_reference().disk_id();
  if (std::ranges::count(message.recipient_retired_disk_ids(), disk_id) == 0) return false;
  pb::Member self = context_.membership.get_self();
  self.add_retired_disk_ids(disk_id);
  context_.membership.merge(self, /*is_rumor=*/false);
  return true;
}

// The process of a replaced disk must not supersede that of its replacement.
void Gossip::merge_member(const pb::NodeReference& sender, const pb::Member& member,
                          bool should_spread) {
  if (member.name() == sender.name() && context_.membership.is_replaced(sender)) return;
  context_.membership.merge(member, should_spread);
}

void Gossip::merge_rumors(const pb::Envelope& message, bool should_spread) {
  if (stop_node_if_retired(message)) return;
  const pb::Rumors& rumors = message.rumors();
  for (const pb::Member& member : rumors.members()) {
    merge_member(message.sender(), member, should_spread);
  }
  // In a large cluster, a pass over the roster for each rumor would be too costly.
  if (stored_member_list_.addresses.size() < kMaxListedMemberCount) store_member_list();
  for (const pb::RunSummary& summary : rumors.runs()) {
    context_.catalog.merge(summary, should_spread);
  }
}

void Gossip::become_ready() {
  if (std::exchange(context_.is_ready, true)) return;
  ready_at_ = context_.runtime.get_time();
  identity_.found_cluster();
  store_member_list();
  context_.runtime.write_log(LogLevel::kInfo, "joined the cluster: member_count={}",
                             context_.membership.get_roster().size());
  pb::StoredJoin join;
  join.set_seed_count(seed_count_);
  context_.metadata.put(kJoinKey, join);
  // Every later settled roster descends from this first one.
  if (context_.settled_roster.get_value().entries().empty()) {
    context_.settled_roster.settle_current_roster({});
  }
}

}  // namespace parareal
