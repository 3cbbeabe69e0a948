// Decides when and where faults strike. The faults themselves are in fault_kinds.cpp.
#include "simulator/fault_injector.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/core/metadata_writer.h"
#include "protocol/membership/catalog.h"
#include "protocol/placement/record_group.h"
#include "protocol/requests/mode_request.h"
#include "simulator/client_requests.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxOldMessageCount = 256;
// With fewer, one lost disk is a lost majority of a run's holders.
constexpr int kMinRedundantDomainCount = 3;
// With a smaller compute_holder_margin, restarted holders cannot catch up.
constexpr int kMinCatchUpMargin = 2;
constexpr Duration kModeChangeTimeout = 300s;

// The least excess of present over missing holders, among the records that `absent_names` hold. A
// holder is missing if it is absent or its disk is retired.
int compute_holder_margin(SimulatedCluster& cluster, const std::set<std::string>& absent_names) {
  std::set<uint64_t> retired_ids;
  std::map<std::string, pb::RunSummary> latest_summaries;
  for (SimulatedNode& node : cluster.get_nodes()) {
    const StoredState state = node.get_disk().get_stored_state();
    for (const pb::Member& member : load_messages<pb::Member>(state, "member/")) {
      retired_ids.insert(member.retired_disk_ids().begin(), member.retired_disk_ids().end());
      if (member.mode() == pb::NODE_MODE_REMOVED) retired_ids.insert(member.process().disk_id());
    }
    for (const pb::RunSummary& summary : load_messages<pb::RunSummary>(state, "run/")) {
      pb::RunSummary& latest = latest_summaries[summary.run_id()];
      if (is_newer_summary(summary, latest)) latest = summary;
    }
  }
  const auto is_absent = [&](const auto& holder) { return absent_names.contains(holder.name()); };
  int margin = kMaxRecordHolderCount;
  for (const auto& [run_id, run] : latest_summaries) {
    if (run.is_deleted() || std::ranges::none_of(run.holders(), is_absent)) continue;
    const int64_t missing_count = std::ranges::count_if(run.holders(), [&](const auto& holder) {
      return is_absent(holder) || retired_ids.contains(holder.disk_id());
    });
    margin = std::min(margin, run.holders_size() - 2 * static_cast<int>(missing_count));
  }
  return margin;
}

bool is_in_roster(const pb::MemberStatus& member) {
  return member.role() == pb::NODE_ROLE_STORAGE && member.mode() != pb::NODE_MODE_REMOVED;
}

// Whether a record's group may lack a quorum without `missing_count` members of the roster.
bool may_lack_group_quorum(const pb::ClusterStatus& cluster, int missing_count) {
  std::map<std::string, int> sizes_by_domain;
  for (const pb::MemberStatus& member : cluster.members()) {
    if (is_in_roster(member)) ++sizes_by_domain[member.failure_domain()];
  }
  const auto sizes = std::views::values(sizes_by_domain);
  const int group_size = choose_group_size(DomainSizes(sizes.begin(), sizes.end()));
  return group_size - 2 * missing_count < (group_size <= kMaxSmallGroupSize ? 1 : 2);
}

}  // namespace

NodeOptions draw_node_options(Random& random) {
  NodeOptions options;
  options.solve_slot_count = random.draw_boolean(0.2) ? 2 : 1;
  options.machine.speed = random.draw_boolean(0.1) ? 0.2 : 0.7 + 0.7 * random.draw_fraction();
  options.machine.sync_duration = random.draw_skewed_duration(200ms, 8);
  return options;
}

FaultInjector::FaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster), loop_(cluster.get_loop()), random_(loop_.get_random()) {
  cluster.get_network().set_observer([this](const NetworkMessage& message) {
    if (enabled_faults_.empty() || !random_.draw_boolean(0.1)) return;
    if (old_messages_.size() < kMaxOldMessageCount) old_messages_.emplace_back();
    std::swap(random_.draw_element(old_messages_), old_messages_.back());
    old_messages_.back() = message;
    if (!std::exchange(is_crash_after_message_armed_, false)) return;
    const int index = random_.draw_boolean(0.5) ? message.source_index : message.destination_index;
    schedule(random_.draw_skewed_duration(20ms, 10),
             [this, index] { interrupt_node(cluster_.get_nodes()[index], CrashKind::kPowerLoss); });
  });
  cluster.set_answer_observer([this] {
    if (random_.draw_boolean(0.3) && std::exchange(is_power_cut_armed_, false)) cut_all_power();
  });
}

void FaultInjector::start(Duration max_fault_duration) {
  max_fault_duration_ = max_fault_duration;
  static constexpr std::array kFaults{&FaultInjector::crash_node,
                                      &FaultInjector::crash_node,
                                      &FaultInjector::cut_all_power,
                                      &FaultInjector::lose_slice_owners,
                                      &FaultInjector::cut_power_after_answer,
                                      &FaultInjector::crash_after_message,
                                      &FaultInjector::pause_node,
                                      &FaultInjector::partition_network,
                                      &FaultInjector::partition_network,
                                      &FaultInjector::cut_link,
                                      &FaultInjector::degrade_network,
                                      &FaultInjector::resend_old_messages,
                                      &FaultInjector::wipe_disk,
                                      &FaultInjector::roll_back_disk,
                                      &FaultInjector::destroy_node,
                                      &FaultInjector::corrupt_blobs,
                                      &FaultInjector::corrupt_metadata,
                                      &FaultInjector::fill_disk,
                                      &FaultInjector::fail_syncs,
                                      &FaultInjector::stall_syncs,
                                      &FaultInjector::kill_workers,
                                      &FaultInjector::skew_clock,
                                      &FaultInjector::join_node,
                                      &FaultInjector::join_nodes_in_partition,
                                      &FaultInjector::drain_node,
                                      &FaultInjector::remove_node};
  // Swarm testing: a few kinds at a high rate reach states that an even mix does not.
  const double enabled_share = 0.1 + 0.5 * random_.draw_fraction();
  for (const Fault fault : kFaults) {
    if (random_.draw_boolean(enabled_share)) enabled_faults_.push_back(fault);
  }
  static constexpr std::array kComputeFaults{
      &FaultInjector::join_compute_nodes,      &FaultInjector::kill_compute_nodes,
      &FaultInjector::terminate_compute_nodes, &FaultInjector::replace_compute_nodes,
      &FaultInjector::replace_compute_nodes,   &FaultInjector::pause_compute_nodes,
      &FaultInjector::clone_compute_disks,     &FaultInjector::change_compute_modes};
  for (const Fault fault : kComputeFaults) {
    if (has_compute_nodes_ && random_.draw_boolean(0.4)) enabled_faults_.push_back(fault);
  }
  min_domain_count_ = count_active_domains(nullptr);
  do {
    intact_node_ = &draw_storage_node();
  } while (excluded_names_.contains(intact_node_->get_name()));
  may_exceed_assumptions_ = random_.draw_boolean(0.08);
  data_loss_node_ = nullptr;
  are_removals_concurrent_ = false;
  if (!enabled_faults_.empty()) schedule_fault(random_.draw_skewed_duration(8s, 4));
}

void FaultInjector::stop() {
  loop_.log("FAULTS END");
  ++stop_count_;
  enabled_faults_.clear();
  is_crash_after_message_armed_ = false;
  is_power_cut_armed_ = false;
  cluster_.get_network().unblock_all();
  cluster_.get_network().set_conditions(cluster_.get_options().network);
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.get_faults() = {};
    node.get_disk().set_full(false);
    node.set_clock_rate(1);
    node.resume();
    start_node(node);
    node.scrub_blobs();
  }
  // A lost or old disk may have been the only common member of two changes' majorities.
  if (data_loss_node_ != nullptr) acknowledged_names_.clear();
  wait_for_modes();
}

bool FaultInjector::remove_destroyed_nodes() {
  bool has_removed = false;
  for (const std::string& name : destroyed_names_) {
    if (is_removed(name)) continue;
    has_removed = true;
    set_intended_mode(name, pb::NODE_MODE_REMOVED);
  }
  if (has_removed) wait_for_modes();
  return has_removed;
}

void FaultInjector::wait_for_modes() {
  cluster_.wait_until_clear([this] { return repeat_mode_changes(); }, kModeChangeTimeout);
  std::erase_if(intended_modes_, [this](const auto& entry) {
    ++command_counts_[entry.first];
    return entry.second == pb::NODE_MODE_ACTIVE && excluded_names_.erase(entry.first) > 0;
  });
}

bool FaultInjector::needs_operator() const {
  std::set<std::string> absent_names = destroyed_names_;
  if (disconnected_node_ != nullptr) absent_names.insert(disconnected_node_->get_name());
  return cluster_.get_checker().is_record_loss_allowed() ||
         min_domain_count_ <= kMinRedundantDomainCount ||
         compute_holder_margin(cluster_, absent_names) < kMinCatchUpMargin;
}

void FaultInjector::schedule(Duration delay, Action action) {
  loop_.schedule(delay, [this, stop_count = stop_count_, action = std::move(action)] {
    if (stop_count == stop_count_) action();
  });
}

void FaultInjector::schedule_fault(Duration max_gap) {
  schedule(random_.draw_duration(Duration(0), max_gap), [this, max_gap] {
    (this->*random_.draw_element(enabled_faults_))();
    schedule_fault(max_gap);
  });
}

Duration FaultInjector::draw_fault_duration() {
  return random_.draw_skewed_duration(max_fault_duration_, 7);
}

SimulatedNode& FaultInjector::draw_node() { return random_.draw_element(cluster_.get_nodes()); }

SimulatedNode& FaultInjector::draw_storage_node() {
  while (true) {
    if (SimulatedNode& node = draw_node(); !node.is_compute_node()) return node;
  }
}

void FaultInjector::interrupt_node(SimulatedNode& node, CrashKind kind) {
  node.crash(kind);
  schedule(draw_fault_duration(), [this, &node] { start_node(node); });
}

void FaultInjector::start_node(SimulatedNode& node) {
  // A compute node remembers no member, and its first seeds may have been removed.
  if (node.is_compute_node()) node.add_seed_address(intact_node_->get_config().address);
  if (!destroyed_names_.contains(node.get_name()) && !departed_names_.contains(node.get_name()))
    node.start();
}

// A node stops if its disk was retired by a later one. The operator then empties it, as it advises.
void FaultInjector::supervise_rolled_back_node(SimulatedNode& node) {
  loop_.schedule(2s, [this, &node] {
    if (is_removed(node.get_name())) return;
    if (!node.is_running() && !node.get_stop_reason().empty()) {
      loop_.log("FAULT wipes the retired disk of {}", node.get_name());
      node.get_disk().restore_image({});
      start_node(node);
    }
    supervise_rolled_back_node(node);
  });
}

void FaultInjector::block_directions(const std::vector<std::pair<int, int>>& directions) {
  SimulatedNetwork& network = cluster_.get_network();
  loop_.log("FAULT blocks {}", directions);
  for (const auto& [source, destination] : directions) network.block_direction(source, destination);
  schedule(draw_fault_duration(), [this, &network, directions] {
    loop_.log("FAULT unblocks {}", directions);
    for (const auto& [source, destination] : directions) {
      network.unblock_direction(source, destination);
    }
  });
}

void FaultInjector::change_machine(SimulatedNode& node,
                                   const std::function<void(MachineFaults&)>& change) {
  change(node.get_faults());
  schedule(draw_fault_duration(), [&node] { node.get_faults() = {}; });
}

int FaultInjector::count_active_domains(const SimulatedNode* ignored_node) const {
  std::set<std::string> failure_domains;
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (&node != ignored_node && !node.is_compute_node() &&
        !excluded_names_.contains(node.get_name())) {
      failure_domains.insert(node.get_config().failure_domain);
    }
  }
  return static_cast<int>(failure_domains.size());
}

bool FaultInjector::reserve_data_loss(const SimulatedNode& node) {
  if (may_exceed_assumptions_ && &node == intact_node_) return false;
  const bool is_redundant = min_domain_count_ >= kMinRedundantDomainCount;
  if (!is_redundant || are_removals_concurrent_ ||
      (data_loss_node_ != nullptr && data_loss_node_ != &node)) {
    if (!may_exceed_assumptions_) return false;
    loop_.log("FAULT exceeds the assumptions");
    cluster_.get_checker().allow_record_loss();
  }
  data_loss_node_ = &node;
  return true;
}

// Two failure domains always remain, and three if another node has lost data.
bool FaultInjector::reserve_exclusion(const SimulatedNode& node) {
  const bool has_other_loss = data_loss_node_ != nullptr && data_loss_node_ != &node;
  if (count_active_domains(&node) < (has_other_loss ? kMinRedundantDomainCount : 2)) return false;
  min_domain_count_ = std::min(min_domain_count_, count_active_domains(&node));
  return excluded_names_.insert(node.get_name()).second;
}

void FaultInjector::set_intended_mode(const std::string& name, pb::NodeMode mode) {
  intended_modes_[name] = mode;
  acknowledged_names_.erase(name);
  ++command_counts_[name];
}

void FaultInjector::set_node_mode(const SimulatedNode& node, pb::NodeMode mode) {
  loop_.log("FAULT sets {} to {}", node.get_name(), pb::NodeMode_Name(mode));
  set_intended_mode(node.get_name(), mode);
  attempt_mode_change(node.get_name(), command_counts_[node.get_name()]);
}

void FaultInjector::attempt_mode_change(const std::string& name, int command_number) {
  const auto handle_outcome = [this, name, command_number,
                               stop_count = stop_count_](const pb::ClientResponse& response) {
    if (command_number != command_counts_[name] || stop_count != stop_count_) return;
    if (response.error_code() == 0) {
      acknowledged_names_.insert(name);
    } else {
      schedule(1s, [this, name, command_number] { attempt_mode_change(name, command_number); });
    }
  };
  SimulatedNode& node = draw_node();
  cluster_.send_request(node, make_cluster_request(), [=, this, &node](const auto& response) {
    if (command_number != command_counts_[name]) return;
    const pb::ClientRequest request = add_expected_versions(
        make_mode_request(name, intended_modes_.at(name)), response.cluster());
    if (request.set_node_mode().expected_versions().empty()) {
      return handle_outcome(make_unavailable_response("the node's version is unknown"));
    }
    cluster_.send_request(node, request, handle_outcome);
  });
}

bool FaultInjector::is_removed(const std::string& name) const {
  const auto mode = intended_modes_.find(name);
  return mode != intended_modes_.end() && mode->second == pb::NODE_MODE_REMOVED;
}

// This follows from the injected faults and never from an error, so that a wrong refusal is a
// liveness violation.
void FaultInjector::restore_quorums(const pb::ClusterStatus& cluster) {
  std::set<std::string> absent_names;
  int member_count = 0;
  int leaving_count = 0;  // Of the nodes that are not absent.
  for (const pb::MemberStatus& member : cluster.members()) {
    const std::string& name = member.name();
    if (!is_in_roster(member)) continue;
    ++member_count;
    if (destroyed_names_.contains(name) || &cluster_.get_node(name) == disconnected_node_) {
      absent_names.insert(name);
    } else {
      leaving_count += is_removed(name);
    }
  }
  if (absent_names.empty()) return;
  const auto lacks_quorum = [&](int missing_count) {
    return 2 * missing_count >= member_count || may_lack_group_quorum(cluster, missing_count);
  };
  const int absent_count = static_cast<int>(absent_names.size());
  const int holder_margin = compute_holder_margin(cluster_, absent_names);
  const HistoryChecker& checker = cluster_.get_checker();
  const bool may_have_lost_data = std::ranges::any_of(
      checker.get_runs(), [&](const auto& entry) { return checker.may_be_lost(entry.first); });
  if (2 * absent_count >= member_count || holder_margin <= 0 || may_have_lost_data) {
    // They cannot be removed, so new machines take their names.
    reconnect_node();
    for (const std::string& name : absent_names) {
      if (destroyed_names_.erase(name) == 0) continue;
      loop_.log("FAULT replaces the machine of {}", name);
      if (!is_removed(name)) set_intended_mode(name, pb::NODE_MODE_REMOVED);
      cluster_.get_node(name).start();
    }
  } else if (leaving_count > 0 &&
             (holder_margin < kMinCatchUpMargin || lacks_quorum(absent_count + leaving_count))) {
    reconnect_node();
    for (const std::string& name : destroyed_names_) {
      if (!is_removed(name)) set_intended_mode(name, pb::NODE_MODE_REMOVED);
    }
  }
}

void FaultInjector::request_mode_change(SimulatedNode& node, const pb::ClientRequest& request) {
  pb::ClientResponse response = cluster_.execute_request(node, request);
  // The command fails over to other nodes.
  if (is_retryable(response)) response = cluster_.execute_request(draw_node(), request);
  if (response.error_code() == 0)
    acknowledged_names_.merge(list_node_names(request.set_node_mode()));
}

void FaultInjector::request_unacknowledged_changes(SimulatedNode& node,
                                                   const pb::ClusterStatus& cluster) {
  restore_quorums(cluster);
  std::vector<std::string> removal_names;
  for (const pb::MemberStatus& member : cluster.members()) {
    const std::string& name = member.name();
    if (!intended_modes_.contains(name) || acknowledged_names_.contains(name)) continue;
    if (is_removed(name)) {
      removal_names.push_back(name);
    } else {
      request_mode_change(
          node, add_expected_versions(make_mode_request(name, intended_modes_.at(name)), cluster));
    }
  }
  if (removal_names.empty()) return;
  request_mode_change(node, add_expected_versions(make_removal_request(removal_names), cluster));
}

// An acknowledged change is not repeated, so no delayed request may undo it.
std::string FaultInjector::repeat_mode_changes() {
  if (intended_modes_.empty()) return "";
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!node.is_running() || is_removed(node.get_name()) || &node == disconnected_node_) continue;
    const pb::ClientResponse response = cluster_.execute_request(node, make_cluster_request());
    const auto& members = response.cluster().members();
    for (const auto& [name, mode] : intended_modes_) {
      const auto member = std::ranges::find(members, name, &pb::MemberStatus::name);
      // A machine that was destroyed before it joined has no entry.
      if (member == members.end() ? response.error_code() == 0 && mode == pb::NODE_MODE_REMOVED &&
                                        !cluster_.get_node(name).is_running()
                                  : member->mode() == mode && acknowledged_names_.contains(name))
        continue;
      request_unacknowledged_changes(node, response.cluster());
      return fmt::format("{} does not see {} as {}", node.get_name(), name,
                         pb::NodeMode_Name(mode));
    }
  }
  return "";
}

}  // namespace parareal::simulator
