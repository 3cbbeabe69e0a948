#include "protocol/membership/membership.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "common/check.h"
#include "common/limits.h"
#include "scheme/selection/model_id.h"

namespace parareal {
namespace {

// A node that is down for longer than a reboot takes no longer counts towards an outage.
constexpr Intervals kMaxOutageDuration{600};
// The nodes of an outage do not all return at the same time.
constexpr Intervals kOutageGracePeriod{30};

constexpr size_t kMaxTableSize = size_t{4} * kMaxNodeCount;

// Leaves time to detect the stale entries before the other nodes forget their suspicions.
constexpr Intervals kMaxComputeTableAge{kComputeNodeExpiry.count / 2};

using DiskIds = google::protobuf::RepeatedField<uint64_t>;

bool contains_id(const DiskIds& ids, uint64_t id) { return std::ranges::count(ids, id) > 0; }

void insert_id(DiskIds& ids, uint64_t id) {
  if (contains_id(ids, id)) return;
  ids.Add(id);
  std::sort(ids.begin(), ids.end());
}

auto get_process_order(const pb::Member::Process& process) {
  return std::tuple(process.incarnation(), process.is_suspected(), process.boot_id());
}

uint64_t hash_roster_entry(const pb::Member& member) {
  if (member.mode() == pb::NODE_MODE_REMOVED) return 0;
  return compute_hash(member.name(),
                      compute_hash(member.process().failure_domain(), member.process().disk_id()));
}

uint64_t hash_member_starts(const pb::Member& member) {
  // A node that has missed a fence, perhaps its own, must not count one that knows of it.
  uint64_t hash = member.is_fenced() && member.mode() != pb::NODE_MODE_REMOVED
                      ? compute_hash(member.name())
                      : 0;
  for (const uint64_t id : member.highest_start_ids()) {
    hash ^= compute_hash(member.name(), id + member.process().start_number());
  }
  return hash;
}

auto get_mode_order(const pb::Member& member) {
  return std::tuple(member.mode() == pb::NODE_MODE_REMOVED, member.mode_version(), member.mode(),
                    member.is_fenced());
}

bool accepts_data(const pb::Member& member) {
  return member.mode() == pb::NODE_MODE_ACTIVE && !member.process().is_disk_full() &&
         !member.process().is_leaving();
}

bool has_model_fault(const pb::Member& member, const std::string& model_id) {
  return std::ranges::count(member.process().model_faults(), model_id, &pb::ModelFault::model_id) >
         0;
}

}  // namespace

bool has_model(const pb::Member& member, const std::string& model_id) {
  if (const std::string_view runtime = extract_bundle_runtime(model_id); !runtime.empty())
    return std::ranges::count(member.process().bundle_runtimes(), runtime) > 0;
  return std::ranges::count(member.process().models(), model_id) > 0;
}

std::string describe_reserved_name(const std::string& name) {
  return fmt::format(
      "name={} belongs to a present or removed storage node; a compute node needs another name",
      name);
}

pb::Member merge_members(const pb::Member& first, const pb::Member& second) {
  pb::Member merged = first;
  if (get_process_order(second.process()) > get_process_order(first.process())) {
    *merged.mutable_process() = second.process();
  }
  if (get_mode_order(second) > get_mode_order(first)) {
    merged.set_mode(second.mode());
    merged.set_mode_version(second.mode_version());
    merged.set_is_fenced(second.is_fenced());
  }
  merged.set_promised_mode_version(
      std::max(first.promised_mode_version(), second.promised_mode_version()));
  for (const uint64_t id : second.known_disk_ids()) insert_id(*merged.mutable_known_disk_ids(), id);
  for (const uint64_t id : second.retired_disk_ids()) {
    insert_id(*merged.mutable_retired_disk_ids(), id);
  }
  if (second.highest_start_number() > first.highest_start_number()) {
    merged.set_highest_start_number(second.highest_start_number());
    merged.clear_highest_start_ids();
  }
  if (second.highest_start_number() == merged.highest_start_number()) {
    for (const uint64_t id : second.highest_start_ids()) {
      insert_id(*merged.mutable_highest_start_ids(), id);
    }
  }
  return merged;
}

Membership::Membership(Runtime& runtime, MetadataWriter& metadata, const StoredState& stored_state)
    : runtime_(runtime), table_(kMemberKeyPrefix, metadata) {
  const NodeConfig& config = runtime.get_config();
  const auto identities = load_messages<pb::NodeReference>(stored_state, kIdentityKey);
  self_reference_.set_name(config.name);
  self_reference_.set_disk_id(identities.empty() ? runtime.generate_id() : identities[0].disk_id());
  self_reference_.set_boot_id(runtime.generate_id());
  if (identities.empty()) metadata.put(kIdentityKey, self_reference_);

  own_process_.set_disk_id(self_reference_.disk_id());
  own_process_.set_boot_id(self_reference_.boot_id());
  own_process_.set_address(config.address);
  own_process_.set_api_url(config.api_url);
  own_process_.set_failure_domain(config.failure_domain);
  own_process_.set_solve_slot_count(config.solve_slot_count);
  own_process_.set_memory_bytes(config.memory_bytes);
  own_process_.mutable_models()->Add(config.models.begin(), config.models.end());
  own_process_.set_cpu_class(config.cpu_class);
  own_process_.mutable_store_names()->Add(config.store_names.begin(), config.store_names.end());
  own_process_.mutable_bundle_runtimes()->Add(config.bundle_runtimes.begin(),
                                              config.bundle_runtimes.end());

  for (const auto& member : load_messages<pb::Member>(stored_state, table_.get_key_prefix())) {
    table_.restore(member.name(), member);
    roster_hash_ ^= hash_roster_entry(member);
    index_address(member);
    if (member.process().is_suspected()) suspicions_[member.name()] = {runtime.get_time()};
  }
  // A node that restarts cannot tell how many others were down.
  if (find(config.name)) restarted_at_ = outage_seen_at_ = runtime.get_time();
  pb::Member self = find(config.name) ? get_self() : pb::Member();
  self.set_name(config.name);
  self.set_role(config.role);
  if (!is_compute_node(self)) insert_id(*self.mutable_known_disk_ids(), self_reference_.disk_id());
  // A new disk has start_number 0, and is not an old one.
  if (!identities.empty()) {
    record_start(self);
    // The disk stays marked as old until clear_old_disk_mark.
    if (has_old_disk(config.name)) own_process_.set_start_number(self.highest_start_number() - 1);
  }
  publish_self(std::move(self), /*is_disk_full=*/false);
  handle_own_entry(get_self());
  if (!identities.empty() && identities[0].name() != config.name) {
    runtime.stop(fmt::format("name={} differs from the data directory's node name {}", config.name,
                             identities[0].name()));
  }
}

const pb::Member* Membership::find_by_address(const std::string& address) const {
  const auto name = names_by_address_.find(address);
  const pb::Member* member = name == names_by_address_.end() ? nullptr : find(name->second);
  return member && member->process().address() == address ? member : nullptr;
}

std::vector<const pb::Member*> Membership::get_roster() const {
  std::vector<const pb::Member*> roster;
  for (const auto& [name, member] : table_.get_entries()) {
    if (member.mode() != pb::NODE_MODE_REMOVED) roster.push_back(&member);
  }
  return roster;
}

std::vector<const pb::Member*> Membership::get_nodes() const {
  std::vector<const pb::Member*> nodes = get_roster();
  const size_t roster_size = nodes.size();
  for (const auto& [name, member] : compute_table_.get_entries()) {
    if (member.mode() != pb::NODE_MODE_REMOVED) nodes.push_back(&member);
  }
  std::ranges::inplace_merge(nodes, nodes.begin() + roster_size, {}, &pb::Member::name);
  return nodes;
}

const std::vector<Membership::ComputeNode>& Membership::get_compute_nodes() const {
  auto& [version, nodes] = compute_nodes_;
  if (std::exchange(version, view_version_) == view_version_) return nodes;
  nodes.clear();
  for (const auto& [name, member] : compute_table_.get_entries()) {
    if (member.mode() != pb::NODE_MODE_REMOVED)
      nodes.push_back({name, member.process().solve_slot_count(), &member});
  }
  return nodes;
}

bool Membership::is_storage_node(const std::string& name) const {
  return table_.find(name) != nullptr;
}

GossipTable<pb::Member>& Membership::get_compute_table() {
  discard_stale_compute_nodes();
  return compute_table_;
}

uint64_t Membership::count_roster_changes() const {
  uint64_t count = 0;
  for (const auto& [name, member] : table_.get_entries()) {
    count += member.known_disk_ids_size() + (member.mode() == pb::NODE_MODE_REMOVED);
  }
  return count;
}

bool Membership::is_alive(const std::string& name) const {
  const pb::Member* member = find(name);
  return member && is_alive(*member);
}

bool Membership::is_alive(const pb::Member& member) const {
  if (member.mode() == pb::NODE_MODE_REMOVED) return false;
  if (isolated_since_) return member.name() == runtime_.get_name();
  return !member.process().is_suspected() || !suspicions_.at(member.name()).is_dead;
}

bool Membership::is_alive(const pb::NodeReference& node) const {
  return is_alive(node.name()) && find(node.name())->process().disk_id() == node.disk_id();
}

bool Membership::is_eligible(const std::string& name) const {
  return is_eligible_despite_links(name) && !has_bad_links(name);
}

bool Membership::is_eligible_despite_links(const std::string& name) const {
  return is_alive(name) && accepts_data(*find(name));
}

bool Membership::has_bad_links(const std::string& name) const {
  const pb::Member* member = find(name);
  return member && member->process().has_bad_links() && can_exclude_bad_links();
}

// If half of the nodes report bad links, the whole network or a shared host is slow. The others
// must also have the two failure domains that saving needs.
bool Membership::can_exclude_bad_links() const {
  auto& [version, can_exclude] = bad_link_exclusion_;
  if (std::exchange(version, view_version_) == view_version_) return can_exclude;
  int excess_count = 0;
  std::set<std::string_view> domains;
  for (const pb::Member* member : get_nodes()) {
    if (!is_alive(*member) || !accepts_data(*member)) continue;
    const pb::Member::Process& process = member->process();
    excess_count += process.has_bad_links() ? -1 : 1;
    if (!process.has_bad_links() && !is_compute_node(*member))
      domains.insert(process.failure_domain());
  }
  can_exclude = excess_count > 0 && domains.size() >= 2;
  return can_exclude;
}

bool Membership::can_compute(const std::string& name, const std::string& model_id) const {
  return can_compute_despite_links(name, model_id) && !has_bad_links(name);
}

bool Membership::can_compute_despite_links(const std::string& name,
                                           const std::string& model_id) const {
  if (!is_alive(name)) return false;
  const pb::Member& member = *find(name);
  return accepts_data(member) && has_model(member, model_id) &&
         (!has_model_fault(member, model_id) || has_faulty_majority(model_id));
}

// If most nodes have the fault, its cause is probably a job, which must not stop the other runs.
bool Membership::has_faulty_majority(const std::string& model_id) const {
  auto& [version, is_majority] = faulty_majorities_[model_id];
  if (std::exchange(version, view_version_) == view_version_) return is_majority;
  int excess_count = 0;
  for (const pb::Member* member : get_nodes()) {
    if (!is_eligible(member->name()) || !has_model(*member, model_id)) continue;
    excess_count += has_model_fault(*member, model_id) ? 1 : -1;
  }
  is_majority = excess_count > 0;
  return is_majority;
}

bool Membership::is_retired(const pb::NodeReference& node) const {
  const pb::Member* member = find(node.name());
  return member && (member->mode() == pb::NODE_MODE_REMOVED ||
                    contains_id(member->retired_disk_ids(), node.disk_id()));
}

bool Membership::is_replaced(const pb::NodeReference& node) const {
  const pb::Member* member = find(node.name());
  return member && contains_id(member->retired_disk_ids(), node.disk_id());
}

bool Membership::needs_replacement(const pb::NodeReference& node) const {
  const pb::Member* member = find(node.name());
  if (!member) return false;
  if (member->mode() != pb::NODE_MODE_ACTIVE || is_retired(node)) return true;
  return member->process().is_suspected() && !is_alive(*member) &&
         runtime_.has_elapsed(suspicions_.at(node.name()).since, kRepairDelay);
}

bool Membership::is_expected_to_return(const std::string& name) const {
  const pb::Member* member = table_.find(name);
  return member && member->mode() != pb::NODE_MODE_REMOVED && !is_alive(name) &&
         !runtime_.has_elapsed(outage_seen_at_, kOutageGracePeriod);
}

bool Membership::has_just_restarted() const {
  return !runtime_.has_elapsed(restarted_at_, kOutageGracePeriod);
}

void Membership::record_start(pb::Member& self) {
  own_process_.set_start_number(self.highest_start_number() + 1);
  self.set_highest_start_number(own_process_.start_number());
  self.clear_highest_start_ids();
  self.add_highest_start_ids(self_reference_.boot_id());
}

void Membership::clear_old_disk_mark() {
  pb::Member self = get_self();
  record_start(self);
  publish_self(std::move(self), own_process_.is_disk_full());
}

bool Membership::has_old_disk(const std::string& name) const {
  const pb::Member* member = find(name);
  return member && member->process().start_number() > 0 &&
         (member->process().start_number() < member->highest_start_number() ||
          member->highest_start_ids_size() > 1);
}

uint64_t Membership::hash_starts(
    const google::protobuf::RepeatedPtrField<pb::NodeReference>& nodes) const {
  uint64_t hash = 0;
  for (const pb::NodeReference& node : nodes) {
    if (const pb::Member* member = find(node.name())) hash += hash_member_starts(*member);
  }
  return hash;
}

uint64_t Membership::hash_starts() const {
  uint64_t hash = 0;
  for (const pb::Member* member : get_roster()) hash += hash_member_starts(*member);
  return hash;
}

const std::string& Membership::get_failure_domain(const std::string& name) const {
  const pb::Member* member = find(name);
  return (member ? *member : pb::Member::default_instance()).process().failure_domain();
}

uint64_t Membership::get_boot_id(const std::string& name) const {
  const pb::Member* member = find(name);
  return member ? member->process().boot_id() : 0;
}

void Membership::merge(const pb::Member& member, bool is_rumor) {
  if (member.name().empty()) return;
  if (is_compute_node(member)) return merge_compute_node(member, is_rumor);
  const pb::Member* known = table_.find(member.name());
  if (!known && table_.get_entries().size() >= kMaxTableSize) return;
  if (runtime_.is_compute_node() && member.name() == runtime_.get_name())
    return runtime_.stop(describe_reserved_name(member.name()));
  if (!known) forget_compute_node(member.name());
  pb::Member merged = known ? merge_members(*known, member) : member;
  if (member.name() == runtime_.get_name()) {
    handle_own_entry(std::move(merged));
  } else {
    store(merged, is_rumor);
  }
}

void Membership::merge_compute_node(const pb::Member& member, bool is_rumor) {
  const std::string& name = member.name();
  if (is_storage_node(name)) return;
  const pb::Member* known = get_compute_table().find(name);
  if (!known) {
    // The messages that arrive just after a long pause may be as old as the pause.
    if (!is_suspected_or_removed(member) && compute_table_.get_entries().size() < kMaxTableSize &&
        runtime_.has_elapsed(long_pause_end_time_, kRetryPeriod)) {
      store(restore_forgotten_mode(member), is_rumor);
    }
    return;
  }
  // Each process of a compute node has its own disk ID and mode.
  const bool is_same_process = known->process().disk_id() == member.process().disk_id();
  if (!is_same_process &&
      get_process_order(member.process()) <= get_process_order(known->process()))
    return;
  pb::Member merged = is_same_process ? merge_members(*known, member) : member;
  if (name != runtime_.get_name()) return store(merged, is_rumor);
  if (!is_same_process) {
    merged = *known;
    *merged.mutable_process() = member.process();
  }
  handle_own_entry(std::move(merged));
}

// The process may have been cut off since before an operator changed its mode.
pb::Member Membership::restore_forgotten_mode(pb::Member member) const {
  for (const ForgottenMode& forgotten : forgotten_modes_) {
    if (forgotten.disk_id == member.process().disk_id() &&
        forgotten.version > member.mode_version()) {
      member.set_mode(forgotten.mode);
      member.set_mode_version(forgotten.version);
    }
  }
  return member;
}

void Membership::forget_compute_node(const std::string& name) {
  const pb::Member* member = compute_table_.find(name);
  if (!member) return;
  if (member->mode_version() > 0) {
    if (forgotten_modes_.size() == kMaxForgottenModeCount) forgotten_modes_.pop_front();
    forgotten_modes_.push_back(
        {member->process().disk_id(), member->mode(), member->mode_version()});
  }
  unindex_address(*member);
  suspicions_.erase(name);
  compute_table_.erase(name);
  ++forgotten_node_count_;
  advance_view_version(/*is_roster_affected=*/false);
}

void Membership::forget_other_compute_nodes() {
  const auto& entries = compute_table_.get_entries();
  for (auto entry = entries.begin(); entry != entries.end();) {
    const std::string name = (entry++)->first;
    if (name != runtime_.get_name()) forget_compute_node(name);
  }
}

// After a long pause, the others may have forgotten a node whose suspicion this one has missed.
void Membership::discard_stale_compute_nodes() {
  const Instant previous_time = std::exchange(last_active_time_, runtime_.get_time());
  if (!runtime_.has_elapsed(previous_time, kMaxComputeTableAge)) return;
  long_pause_end_time_ = runtime_.get_time();
  forget_other_compute_nodes();
}

void Membership::set_isolated(bool is_isolated) {
  if (is_isolated == isolated_since_.has_value()) return;
  runtime_.write_log(LogLevel::kWarning, "is_isolated={}", is_isolated);
  isolated_since_ = is_isolated ? std::optional(runtime_.get_time()) : std::nullopt;
  advance_view_version(/*is_roster_affected=*/true);
}

void Membership::record_exit() {
  CHECK(runtime_.is_compute_node(), "storage node {} would remove itself", runtime_.get_name());
  pb::Member self = get_self();
  self.set_mode(pb::NODE_MODE_REMOVED);
  store(self, /*is_rumor=*/true);
}

void Membership::suspect(const std::string& name) {
  pb::Member member = *find(name);
  member.mutable_process()->set_is_suspected(true);
  store(member, /*is_rumor=*/true);
}

void Membership::set_mode(const std::string& name, pb::NodeMode mode) {
  pb::Member member = *find(name);
  member.set_mode(mode);
  member.set_mode_version(member.mode_version() + 1);
  merge(member, /*is_rumor=*/true);
}

void Membership::set_disk_full(bool is_disk_full) {
  if (is_disk_full == own_process_.is_disk_full()) return;
  runtime_.write_log(LogLevel::kWarning, "is_disk_full={}", is_disk_full);
  publish_self(get_self(), is_disk_full);
}

void Membership::update_own_process(const std::function<void(pb::Member::Process&)>& update) {
  update(own_process_);
  publish_self(get_self(), own_process_.is_disk_full());
}

void Membership::renew_boot_id() {
  self_reference_.set_boot_id(runtime_.generate_id());
  own_process_.set_boot_id(self_reference_.boot_id());
  publish_self(get_self(), own_process_.is_disk_full());
}

void Membership::handle_tick(Duration pause) {
  discard_stale_compute_nodes();
  if (isolated_since_ && runtime_.has_elapsed(*isolated_since_, kMaxComputeTableAge))
    forget_other_compute_nodes();
  detect_outage(pause);
  std::vector<std::string> expired_names;
  for (auto& [name, suspicion] : suspicions_) {
    if (suspicion.is_dead && !is_storage_node(name)) {
      if (runtime_.has_elapsed(suspicion.since, kComputeNodeExpiry)) expired_names.push_back(name);
      continue;
    }
    if (suspicion.is_dead) {
      // needs_replacement changes with time alone.
      const auto age = runtime_.get_time() - suspicion.since - runtime_.get_duration(kRepairDelay);
      if (age >= Duration(0) && age <= pause + runtime_.get_duration(kRetryPeriod))
        advance_view_version(/*is_roster_affected=*/true);
      continue;
    }
    suspicion.since += pause;
    if (!runtime_.has_elapsed(suspicion.since, kRefutationTimeout)) continue;
    suspicion.is_dead = true;
    advance_view_version(is_storage_node(name));
  }
  for (const std::string& name : expired_names) forget_compute_node(name);
}

void Membership::detect_outage(Duration pause) {
  const size_t down_count = std::ranges::count_if(suspicions_, [&](const auto& entry) {
    const pb::Member* member = table_.find(entry.first);
    return member && member->mode() != pb::NODE_MODE_REMOVED &&
           !runtime_.has_elapsed(entry.second.since, kMaxOutageDuration);
  });
  // A node that was paused cannot tell how many others were.
  if (pause >= runtime_.get_duration(kFailureTimeout) ||
      (isolated_since_ && !runtime_.has_elapsed(*isolated_since_, kMaxOutageDuration)) ||
      (down_count > 0 && 2 * down_count > get_roster().size())) {
    outage_seen_at_ = runtime_.get_time();
  }
}

void Membership::publish_self(pb::Member self, bool is_disk_full) {
  own_process_.set_incarnation(self.process().incarnation() + 1);
  own_process_.set_is_disk_full(is_disk_full);
  own_process_.set_initial_free_disk_bytes(runtime_.get_environment().get_free_disk_bytes());
  *self.mutable_process() = own_process_;
  store(self, /*is_rumor=*/true);
}

void Membership::handle_own_entry(pb::Member self) {
  if (self.mode() == pb::NODE_MODE_REMOVED && is_compute_node(self))
    return runtime_.stop(fmt::format("node {} was removed from the cluster", self.name()));
  if (self.mode() == pb::NODE_MODE_REMOVED) {
    runtime_.stop(fmt::format(
        "node {} was removed from the cluster; join with a new name and an empty data directory",
        self.name()));
    return;
  }
  if (contains_id(self.retired_disk_ids(), self_reference_.disk_id())) {
    runtime_.stop(fmt::format(
        "node {} has joined with another data directory since this one was last used; check that "
        "node names are unique, then start with an empty one. Keep this directory until all runs "
        "are repaired; `parareal cluster recover --merge` brings back its runs",
        self.name()));
    return;
  }
  for (const uint64_t id : self.known_disk_ids()) {
    if (id != self_reference_.disk_id()) insert_id(*self.mutable_retired_disk_ids(), id);
  }
  if (get_process_order(self.process()) == get_process_order(own_process_)) {
    store(self, /*is_rumor=*/true);
  } else {
    publish_self(std::move(self), own_process_.is_disk_full());
  }
}

void Membership::advance_view_version(bool is_roster_affected) {
  ++view_version_;
  roster_view_version_ += is_roster_affected;
}

void Membership::unindex_address(const pb::Member& member) {
  const std::string& address = member.process().address();
  const auto name = names_by_address_.find(address);
  if (name == names_by_address_.end() || name->second != member.name()) return;
  names_by_address_.erase(name);
  for (const auto& [other_name, other] : table_.get_entries()) {
    if (other.process().address() == address && other_name != member.name()) index_address(other);
  }
}

void Membership::index_address(const pb::Member& member) {
  // A dead or removed member's entry may still list the address of the node that replaced it.
  std::string& name = names_by_address_[member.process().address()];
  if (name.empty() ||
      (member.mode() != pb::NODE_MODE_REMOVED && !member.process().is_suspected())) {
    name = member.name();
  }
}

void Membership::store(const pb::Member& member, bool is_rumor) {
  const pb::Member* known = find(member.name());
  CHECK(member.name() != runtime_.get_name() ||
            member.process().disk_id() == self_reference_.disk_id(),
        "node {} would store disk_id={} as its own", member.name(), member.process().disk_id());
  const bool is_compute = is_compute_node(member);
  const uint64_t hash_change =
      is_compute ? 0 : (known ? hash_roster_entry(*known) : 0) ^ hash_roster_entry(member);
  if (known && known->process().address() != member.process().address()) unindex_address(*known);
  if (!(is_compute ? compute_table_ : table_).put(member.name(), member, is_rumor)) return;
  advance_view_version(!is_compute);
  last_change_time_ = runtime_.get_time();
  index_address(member);
  roster_hash_ ^= hash_change;
  if (hash_change != 0 && roster_listener_) roster_listener_();
  if (is_compute ? is_suspected_or_removed(member) : member.process().is_suspected()) {
    suspicions_.try_emplace(member.name(), Suspicion{runtime_.get_time()});
  } else {
    suspicions_.erase(member.name());
  }
}

}  // namespace parareal
