#include "protocol/gossip/gossip.h"

#include <algorithm>

#include "protocol/gossip/catalog_pages.h"
#include "protocol/gossip/summary_lookup.h"

namespace parareal {
namespace {

// A member rumor reaches all but about e^-kRumorFanout of the nodes; the rest pull it.
constexpr size_t kRumorFanout = 5;
constexpr Intervals kSeedCheckPeriod{10};
// A node with an old roster may know only members behind slow links. Their late replies name the
// members that can relay.
constexpr Intervals kLatePullReplyTimeout{30};
// Bounds the connections that a sole member opens in one tick.
constexpr int kFormerMemberPullCount = 8;
// Few joins then make every node rewrite its list.
constexpr size_t kMaxListedMemberCount = 16;

// Adds at most kRumorFanout of `candidates` to `names`.
void add_random_names(Runtime& runtime, std::vector<std::string> candidates,
                      std::set<std::string>& names) {
  while (candidates.size() > kRumorFanout) {
    candidates.erase(candidates.begin() + runtime.pick_index(candidates.size()));
  }
  names.insert(candidates.begin(), candidates.end());
}

std::vector<std::string> list_live_roster_names(const Membership& membership) {
  std::vector<std::string> names;
  for (const pb::Member* member : membership.get_roster()) {
    if (membership.is_alive(*member)) names.push_back(member->name());
  }
  return names;
}

}  // namespace

Gossip::Gossip(NodeContext& context, const StoredState& stored_state, Neighbours& neighbours,
               LoadTable& loads)
    : context_(context),
      neighbours_(neighbours),
      loads_(loads),
      identity_(context, stored_state),
      has_stored_join_(stored_state.metadata.contains(kJoinKey)),
      is_first_start_(is_unused_disk(stored_state)),
      started_at_(context.runtime.get_time()),
      last_seed_check_time_(started_at_),
      rumor_call_(context.runtime, [this] { send_rumors(); }) {
  has_stored_roster_ = has_stored_join_ && context.membership.get_roster().size() > 1;
  is_sole_member_ = has_stored_join_ && !has_stored_roster_;
  const NodeConfig& config = context.runtime.get_config();
  absent_seed_addresses_.insert(config.seed_addresses.begin(), config.seed_addresses.end());
  absent_seed_addresses_.erase(config.address);
  if (has_common_id(stored_state.member_list.cluster_ids,
                    list_cluster_ids(identity_.get_value()))) {
    unanswered_member_addresses_ = stored_state.member_list.addresses;
    std::erase(unanswered_member_addresses_, config.address);
    is_damaged_member_ =
        identity_.is_stored() && !has_stored_join_ && has_cluster_rows(stored_state.metadata);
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

void Gossip::handle_tick(Duration pause) {
  if (!context_.metadata.is_durable(1)) return;
  contact_seeds();
  store_member_list();
  link_monitor_.handle_tick();
  loads_.remove_forgotten_nodes();
  context_.catalog.remove_expired_runs();
  look_up_summaries(context_);
  for (const pb::Member* member : failure_sweep_.handle_tick(pause)) {
    send_heartbeat(member->process().address(), /*is_answer=*/false);
  }
  send_rumors();
  if (!context_.runtime.restart_if_elapsed(last_heartbeat_time_, kRetryPeriod)) return;
  for (const Neighbour& neighbour : neighbours_.get_entries()) {
    send_heartbeat(context_.membership.find(neighbour.name)->process().address(),
                   /*is_answer=*/false);
  }
  contact_next_dead_member();
}

void Gossip::announce_exit() {
  context_.membership.record_exit();
  pb::Envelope message;
  *message.mutable_rumors()->add_members() = context_.membership.get_self();
  // The neighbours may all be exiting too.
  std::set<std::string> names;
  add_random_names(context_.runtime, list_live_roster_names(context_.membership), names);
  for (std::string& name : neighbours_.get_live_names()) names.insert(std::move(name));
  for (const std::string& name : names) context_.messenger.send(name, message);
}

bool Gossip::has_completed_join() const {
  return context_.is_ready &&
         (context_.runtime.is_compute_node() || context_.settled_roster.contains_self() ||
          context_.runtime.has_elapsed(ready_at_, kCallTimeout));
}

Result<void> Gossip::check_joined() const {
  if (context_.is_ready) return {};
  const std::string conflict = identity_.describe_conflict();
  return make_error(ErrorCode::kUnavailable, "node {} has not joined the cluster yet{}{}",
                    context_.runtime.get_name(), conflict.empty() ? "" : ": ", conflict);
}

Result<void> Gossip::check_roster_access() const {
  if (has_stored_roster_ && context_.runtime.has_elapsed(started_at_, kFailureTimeout)) return {};
  return check_joined();
}

uint64_t Gossip::get_table_hash() const {
  return context_.membership.get_table().get_hash() ^
         context_.membership.get_compute_table().get_hash() ^
         context_.catalog.get_active_table().get_hash() ^
         context_.settled_roster.get_value().change_count();
}

void Gossip::contact_seeds() {
  Runtime& runtime = context_.runtime;
  if (context_.is_ready) {
    if (!runtime.restart_if_elapsed(last_seed_check_time_, kSeedCheckPeriod)) return;
    update_absent_seeds();
    for (const std::string& address : absent_seed_addresses_) pull_tables(address);
    return;
  }

  try_start_alone();
  // If the metadata of every member is damaged, none of them can admit the others.
  if (is_damaged_member_ && !has_found_cluster_ && has_merged_all_members()) become_ready();
  if (context_.is_ready) return;
  if (!has_stored_join_ && runtime.restart_if_elapsed(last_seed_check_time_, kSeedCheckPeriod)) {
    runtime.write_log(LogLevel::kWarning,
                      "waiting for a member of cluster_id={}; start a node that has its data or "
                      "that of `parareal cluster create`. If only damaged, retired or restored "
                      "disks are left, run `parareal cluster recover`",
                      format_cluster_id(get_cluster_id()));
  }
  for (const std::string& address : runtime.get_config().seed_addresses) pull_tables(address);
  std::vector<const pb::Member*> members;
  for (const Neighbour& neighbour : neighbours_.get_entries()) {
    if (const pb::Member* member = context_.membership.get_table().find(neighbour.name))
      members.push_back(member);
  }
  if (!members.empty())
    pull_tables(members[runtime.pick_index(members.size())]->process().address());
  // The seeds may all have been removed.
  if (!has_stored_roster_ && runtime.has_elapsed(started_at_, kRetryPeriod)) {
    contact_former_members();
  }
}

void Gossip::update_absent_seeds() {
  std::erase_if(absent_seed_addresses_, [&](const std::string& address) {
    return context_.membership.find_by_address(address) != nullptr;
  });
}

// The disk may be older than the joins of other members.
void Gossip::try_start_alone() {
  is_sole_member_ |=
      has_stored_join_ &&
      std::ranges::none_of(neighbours_.get_entries(),
                           std::bind_front(&Membership::is_storage_node, &context_.membership),
                           &Neighbour::name) &&
      context_.membership.get_roster().size() == 1;
  if (!is_sole_member_ || has_found_cluster_) return;
  Runtime& runtime = context_.runtime;
  update_absent_seeds();
  std::erase_if(unanswered_member_addresses_, [&](const std::string& address) {
    const pb::Member* member = context_.membership.find_by_address(address);
    return member && member->mode() == pb::NODE_MODE_REMOVED;
  });
  // Such members get the time to send a heartbeat, and a new cluster's seeds the time to join.
  const bool may_lack_members = !is_first_start_ || !absent_seed_addresses_.empty();
  if (may_lack_members && !runtime.has_elapsed(started_at_, kSuspicionTimeout)) return;
  if (unanswered_member_addresses_.empty()) return become_ready();
  if (!runtime.restart_if_elapsed(last_seed_check_time_, kSeedCheckPeriod)) return;
  runtime.write_log(LogLevel::kWarning,
                    "waiting for {} former members, such as address={}; if they are permanently "
                    "lost, run `parareal cluster recover`",
                    unanswered_member_addresses_.size(), unanswered_member_addresses_[0]);
}

bool Gossip::has_merged_all_members() const {
  const Membership& membership = context_.membership;
  return unanswered_member_addresses_.empty() &&
         context_.runtime.has_elapsed(started_at_, kSuspicionTimeout) &&
         std::ranges::all_of(membership.get_roster(), [&](const pb::Member* member) {
           return member == &membership.get_self() || merged_names_.contains(member->name());
         });
}

void Gossip::contact_former_members() {
  const std::vector<std::string>& addresses = unanswered_member_addresses_;
  for (int count = 0; count < kFormerMemberPullCount && !addresses.empty(); ++count) {
    pull_tables(addresses[context_.runtime.pick_index(addresses.size())]);
  }
}

void Gossip::store_member_list() {
  const Membership& membership = context_.membership;
  if (!context_.is_ready ||
      std::exchange(stored_view_version_, membership.get_roster_view_version()) ==
          membership.get_roster_view_version()) {
    return;
  }
  MemberList list{{}, list_cluster_ids(identity_.get_value())};
  for (const pb::Member* member : membership.get_roster()) {
    if (list.addresses.size() == kMaxListedMemberCount) break;
    if (member != &membership.get_self()) list.addresses.push_back(member->process().address());
  }
  if (list == stored_member_list_) return;
  stored_member_list_ = list;
  context_.runtime.get_environment().store_member_list(std::move(list));
}

void Gossip::send_heartbeat(const std::string& address, bool is_answer) {
  pb::Envelope message;
  pb::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_table_hash(get_table_hash());
  if (!context_.runtime.is_compute_node())
    heartbeat.set_storage_table_hash(context_.catalog.get_table().get_hash());
  heartbeat.set_is_answer(is_answer);
  const pb::Member* recipient = context_.membership.find_by_address(address);
  heartbeat.set_is_recipient_dead(!is_answer && recipient &&
                                  !context_.membership.is_alive(recipient->name()));
  for (const HeartbeatPayload& payload : payloads_) payload.write(heartbeat);
  loads_.add_samples(heartbeat);
  context_.messenger.send_to_address(address, std::move(message));
}

// A partition may heal on a link between two nodes that are not neighbours. The nodes together
// visit each storage node about once per interval. A compute node that is cut off does so by
// itself.
void Gossip::contact_next_dead_member() {
  const auto& members = context_.membership.get_table().get_entries();
  const size_t node_count = context_.membership.count_members();
  if (node_count > members.size() && context_.runtime.pick_index(node_count) >= members.size())
    return;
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
  if (neighbours_.get_live_names().empty() && failure_sweep_.list_responsive_names().empty())
    return;
  pb::Envelope message;
  pb::Rumors& rumors = *message.mutable_rumors();
  context_.membership.get_table().take_rumors(*rumors.mutable_members());
  context_.membership.get_compute_table().take_rumors(*rumors.mutable_members());
  context_.catalog.get_table().take_rumors(*rumors.mutable_runs());
  if (rumors.members().empty() && rumors.runs().empty()) return;
  pb::Envelope compute_message = message;
  auto& runs = *compute_message.mutable_rumors()->mutable_runs();
  runs.erase(std::remove_if(runs.begin(), runs.end(), awaits_start), runs.end());
  for (const std::string& name : choose_rumor_recipients(rumors)) {
    const pb::Member& recipient = *context_.membership.find(name);
    pb::Envelope& chosen = is_compute_node(recipient) ? compute_message : message;
    if (chosen.rumors().members().empty() && chosen.rumors().runs().empty()) continue;
    *chosen.mutable_recipient_retired_disk_ids() = recipient.retired_disk_ids();
    context_.messenger.send(name, chosen);
  }
}

std::set<std::string> Gossip::choose_rumor_recipients(const pb::Rumors& rumors) {
  Runtime& runtime = context_.runtime;
  const std::vector<std::string> live_names = neighbours_.get_live_names();
  std::set<std::string> names;
  if (!rumors.runs().empty()) {
    names.insert(live_names.begin(), live_names.end());
    return names;
  }
  add_random_names(runtime, failure_sweep_.list_responsive_names(), names);
  if (names.size() < kRumorFanout) add_random_names(runtime, live_names, names);
  // Clients ask the storage nodes, whose views should therefore not differ for long.
  const std::vector<std::string> storage_names = neighbours_.get_live_storage_names();
  if (!runtime.is_compute_node() && storage_names != live_names)
    add_random_names(runtime, storage_names, names);
  return names;
}

void Gossip::pull_tables(const std::string& address) {
  if (address == context_.runtime.get_config().address) return;
  if (!pulling_addresses_.insert(address).second) return;
  pb::Envelope message;
  pb::TableRequest& request = *message.mutable_table_request();
  *message.mutable_cluster_identity() = identity_.get_value();
  *request.mutable_sender() = context_.membership.get_self();
  *request.mutable_member_bucket_hashes() = context_.membership.get_table().get_bucket_hashes();
  *request.mutable_compute_bucket_hashes() =
      context_.membership.get_compute_table().get_bucket_hashes();
  const pb::Member* recipient = context_.membership.find_by_address(address);
  if (recipient) *message.mutable_recipient_retired_disk_ids() = recipient->retired_disk_ids();
  // The address may have passed to a node of the other role, whose reply then corrects the table.
  if (context_.runtime.is_compute_node() || !recipient || is_compute_node(*recipient))
    *request.mutable_active_run_bucket_hashes() =
        context_.catalog.get_active_table().get_bucket_hashes();
  if (!context_.runtime.is_compute_node())
    *request.mutable_run_bucket_hashes() = context_.catalog.get_table().get_bucket_hashes();
  request.set_settled_change_count(context_.settled_roster.get_value().change_count());
  request.set_vacated_address(name_arbiter_.get_vacated_address());
  const auto handle_reply = [this, address](const pb::Envelope* reply) {
    pulling_addresses_.erase(address);
    if (!reply) return;
    // In a mass failure, many rumors end at dead nodes.
    merge_rumors(*reply, /*should_spread=*/failure_sweep_.has_swept_recently());
    if (is_damaged_member_) merged_names_.insert(reply->sender().name());
    if (!reply->rumors().has_joined()) return;
    context_.settled_roster.adopt(reply->rumors().settled_roster());
    become_ready();
  };
  const auto check_sender = [this, address, handler = await_catalog_pages(context_, handle_reply)](
                                const pb::Envelope* reply) {
    if (!reply) return handler(nullptr);
    std::erase(unanswered_member_addresses_, address);
    const pb::Rumors& answer = reply->rumors();
    if (!identity_.check_sender(*reply) || reply->cluster_id() == 0) return handler(nullptr);
    if (answer.is_name_reserved())
      return context_.runtime.stop(describe_reserved_name(context_.runtime.get_name()));
    if (!answer.name_holder_address().empty()) {
      name_arbiter_.claim_name(answer.name_holder_address());
    }
    if (!identity_.is_stored() && !answer.has_joined()) return handler(nullptr);
    identity_.merge_identity(*reply);
    has_found_cluster_ |= answer.has_joined() && !has_stored_roster_;
    handler(reply);
  };
  // The timeout grows, so that seeds that start together meet at once and a slow one is awaited.
  const bool has_just_started = !context_.runtime.has_elapsed(started_at_, kRetryPeriod);
  const auto is_awaited = std::make_shared<bool>(true);
  context_.messenger.start_timer(has_just_started ? kTickPeriod : kCallTimeout,
                                 [is_awaited, check_sender] {
                                   if (std::exchange(*is_awaited, false)) check_sender(nullptr);
                                 });
  const auto handle_late_reply = [is_awaited, check_sender](const pb::Envelope* reply) {
    if (!reply) return;
    *is_awaited = false;
    check_sender(reply);
  };
  message.set_call_id(context_.messenger.register_call(handle_late_reply, kLatePullReplyTimeout));
  context_.messenger.send_to_address(address, std::move(message));
}

void Gossip::handle_heartbeat(const pb::Envelope& message) {
  if (!context_.metadata.is_durable(1)) return;
  const pb::Heartbeat& heartbeat = message.heartbeat();
  const std::string& name = message.sender().name();
  if (!context_.messenger.has_own_cluster_id(message)) {
    // The pull compares the identities. A node that waits to join pulls by itself.
    if (message.cluster_id() != 0 &&
        context_.runtime.restart_if_elapsed(last_identity_pull_time_, kTickPeriod)) {
      pull_tables(message.sender_address());
    }
    return;
  }
  if (const pb::Member* member = context_.membership.find(name);
      member && member->process().address() != message.sender_address()) {
    // Another process has taken the sender's name, and gets all messages that are addressed to it.
    pb::Envelope notice;
    *notice.mutable_rumors()->add_members() = *member;
    context_.messenger.send_to_address(message.sender_address(), std::move(notice));
  }
  loads_.merge_samples(heartbeat);
  failure_sweep_.record_contact(name);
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
  const bool has_other_catalog =
      !involves_compute_node(context_, message) &&
      heartbeat.storage_table_hash() != context_.catalog.get_table().get_hash();
  if ((has_other_catalog || heartbeat.table_hash() != get_table_hash()) &&
      context_.runtime.restart_if_elapsed(pull_time, {kRetryPeriod.count / 2})) {
    pull_tables(message.sender_address());
  }
}

void Gossip::handle_table_request(const pb::Envelope& message) {
  if (!context_.metadata.is_durable(1)) return;
  const pb::TableRequest& request = message.table_request();
  // Only storage nodes admit a storage node.
  const bool can_admit = !context_.runtime.is_compute_node() || is_compute_node(request.sender());
  const bool is_accepted = identity_.check_sender(message) && identity_.is_stored() &&
                           (can_admit || message.cluster_id() != 0);
  if (is_accepted) {
    if (refuse_duplicate_name(message) || stop_node_if_retired(message)) return;
    if (message.cluster_id() != 0) identity_.merge_identity(message);
    merge_member(message.sender(), request.sender(), /*should_spread=*/true);
    store_member_list();
  }
  pb::Envelope reply;
  *reply.mutable_cluster_identity() = identity_.get_value();
  if (!is_accepted) return context_.messenger.reply(Caller(message), std::move(reply));
  pb::Rumors& rumors = *reply.mutable_rumors();
  rumors.set_has_joined(can_admit && (context_.is_ready || has_stored_roster_));
  add_table_differences(message, reply);
  context_.messenger.reply(Caller(message), std::move(reply));
}

void Gossip::add_table_differences(const pb::Envelope& message, pb::Envelope& reply) {
  const pb::TableRequest& request = message.table_request();
  pb::Rumors& rumors = *reply.mutable_rumors();
  // Membership::merge limits the size of both tables.
  context_.membership.get_compute_table().collect_differences(
      request.compute_bucket_hashes(), *rumors.mutable_members(), /*cursor=*/{},
      /*page_size_bytes=*/SIZE_MAX);
  context_.membership.get_table().collect_differences(request.member_bucket_hashes(),
                                                      *rumors.mutable_members(), /*cursor=*/{},
                                                      /*page_size_bytes=*/SIZE_MAX);
  reply.set_catalog_cursor(involves_compute_node(context_, message)
                               ? context_.catalog.get_active_table().collect_differences(
                                     request.active_run_bucket_hashes(), *rumors.mutable_runs())
                               : context_.catalog.get_table().collect_differences(
                                     request.run_bucket_hashes(), *rumors.mutable_runs()));
  const pb::SettledRoster& settled_roster = context_.settled_roster.get_value();
  if (settled_roster.change_count() > request.settled_change_count()) {
    *rumors.mutable_settled_roster() = settled_roster;
  }
}

// A new disk retires the former one of its name. At another address, both this node and the caller
// must first have found that the former one is down.
bool Gossip::refuse_duplicate_name(const pb::Envelope& request) {
  const pb::Member* holder = context_.membership.find(request.sender().name());
  pb::Envelope reply;
  *reply.mutable_cluster_identity() = identity_.get_value();
  if (request.sender_role() == pb::NODE_ROLE_COMPUTE && holder && !is_compute_node(*holder)) {
    reply.mutable_rumors()->set_is_name_reserved(true);
    context_.messenger.reply(Caller(request), std::move(reply));
    return true;
  }
  if (request.cluster_id() != 0 || !holder || holder->mode() == pb::NODE_MODE_REMOVED ||
      std::ranges::count(holder->known_disk_ids(), request.sender().disk_id()) > 0) {
    return false;
  }
  const std::string& address = holder->process().address();
  if (address == request.sender_address()) return false;
  if (address == request.table_request().vacated_address() &&
      !context_.membership.is_alive(*holder)) {
    // If the holder returned and saw the new disk before its own retirement, each would retire the
    // other.
    pb::Member retired_holder = *holder;
    *retired_holder.mutable_retired_disk_ids() = holder->known_disk_ids();
    context_.membership.merge(retired_holder, /*is_rumor=*/true);
    return false;
  }
  reply.mutable_rumors()->set_name_holder_address(address);
  context_.messenger.reply(Caller(request), std::move(reply));
  return true;
}

// A retired disk merges nothing more, so that it keeps its records for `cluster recover`.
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
  if (member.name() == context_.runtime.get_name() &&
      member.role() == context_.runtime.get_config().role) {
    name_arbiter_.claim_name(member.process().address());
  }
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
  merge_summaries(context_, message);
}

void Gossip::become_ready() {
  if (std::exchange(context_.is_ready, true)) return;
  ready_at_ = context_.runtime.get_time();
  CHECK(identity_.is_stored(), "node {} is ready, but its disk is in no cluster",
        context_.runtime.get_name());
  store_member_list();
  context_.runtime.write_log(LogLevel::kInfo, "joined the cluster: member_count={}",
                             context_.membership.get_nodes().size());
  if (context_.runtime.is_compute_node()) return;
  context_.metadata.put(kJoinKey, pb::StoredJoin());
  // Every later settled roster descends from this first one.
  if (context_.settled_roster.get_value().entries().empty()) {
    context_.settled_roster.settle_current_roster({});
  }
}

}  // namespace parareal
