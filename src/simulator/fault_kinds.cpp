// The faults of FaultInjector. Each starts now and schedules its own end.
#include <utility>

#include "simulator/fault_injector.h"
#include "simulator/lasting_faults.h"

namespace parareal::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxJoinCount = 10;

}  // namespace

void FaultInjector::inject_lasting_faults() {
  if (random_.draw_boolean(0.7))
    break_random_links(cluster_, 0.4 * random_.draw_fraction(), intact_node_);
  if (random_.draw_boolean(0.4)) break_links_of_node();
  SimulatedNode& node = draw_node();
  if (&node == intact_node_) return;
  const WorkerDefect defect = random_.draw_element(kWorkerDefects);
  loop_.log("FAULT gives the workers of {} defect {}", node.get_name(), static_cast<int>(defect));
  node.set_worker_defect(defect);
}

void FaultInjector::break_links_of_node() {
  const SimulatedNode& node = draw_storage_node();
  const NodeLinkDefect defect = random_.draw_element(kNodeLinkDefects);
  if (&node == intact_node_) return;
  // No relay reaches its blobs, so the node counts as lost.
  if (defect != NodeLinkDefect::kOnePeer) {
    if (!reserve_data_loss(node) || !reserve_exclusion(node)) return;
    disconnected_node_ = &node;
  }
  break_node_links(cluster_, node.get_index(), defect, intact_node_->get_index());
}

void FaultInjector::reconnect_node() {
  if (disconnected_node_ == nullptr) return;
  loop_.log("FAULT repairs the links of {}", disconnected_node_->get_name());
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    cluster_.get_network().set_link_fault(node.get_index(), disconnected_node_->get_index(), {});
    cluster_.get_network().set_link_fault(disconnected_node_->get_index(), node.get_index(), {});
  }
  excluded_names_.erase(std::exchange(disconnected_node_, nullptr)->get_name());
}

void FaultInjector::crash_node() {
  const CrashKind kind = random_.draw_boolean(0.5) ? CrashKind::kProcess : CrashKind::kPowerLoss;
  interrupt_node(draw_node(), kind);
}

void FaultInjector::cut_all_power() {
  const Duration max_outage = draw_fault_duration() / 2;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    node.crash(CrashKind::kPowerLoss);
    schedule(random_.draw_duration(Duration(0), max_outage), [this, &node] { start_node(node); });
  }
}

void FaultInjector::lose_slice_owners() {
  const double lost_share = random_.draw_boolean(0.5) ? 1 : random_.draw_fraction();
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (!node.is_running() || !random_.draw_boolean(lost_share)) continue;
    loop_.log("FAULT erases the unsaved work of {}", node.get_name());
    node.crash(CrashKind::kPowerLoss);
    node.get_disk().erase_unsaved_work();
    start_node(node);
  }
}

void FaultInjector::cut_power_after_answer() { is_power_cut_armed_ = true; }

void FaultInjector::crash_after_message() { is_crash_after_message_armed_ = true; }

void FaultInjector::pause_node() {
  SimulatedNode& node = draw_node();
  node.pause();
  schedule(draw_fault_duration(), [&node] { node.resume(); });
}

void FaultInjector::partition_network() { partition_nodes(cluster_.get_nodes().size()); }

void FaultInjector::partition_nodes(size_t old_node_count) {
  const bool is_one_way = random_.draw_boolean(0.3);
  std::vector<int> sides[2];
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    const bool is_new = std::cmp_greater_equal(node.get_index(), old_node_count);
    sides[is_new ? 1 : random_.draw_integer(0, 1)].push_back(node.get_index());
  }
  std::vector<std::pair<int, int>> directions;
  for (const int first : sides[0]) {
    for (const int second : sides[1]) {
      directions.emplace_back(first, second);
      if (!is_one_way) directions.emplace_back(second, first);
    }
  }
  block_directions(directions);
}

void FaultInjector::cut_link() {
  const int first = draw_node().get_index();
  const int second = draw_node().get_index();
  block_directions({{first, second}});
  if (random_.draw_boolean(0.5)) block_directions({{second, first}});
}

void FaultInjector::degrade_network() {
  NetworkConditions conditions = cluster_.get_options().network;
  conditions.jitter = random_.draw_skewed_duration(1s, 8);
  conditions.loss_probability = 0.4 * random_.draw_fraction();
  conditions.duplication_probability = 0.3 * random_.draw_fraction();
  conditions.stall_probability = 0.1 * random_.draw_fraction();
  conditions.max_stall = 20s;
  loop_.log("FAULT degrades the network");
  cluster_.get_network().set_conditions(conditions);
  schedule(draw_fault_duration(),
           [this] { cluster_.get_network().set_conditions(cluster_.get_options().network); });
}

void FaultInjector::resend_old_messages() {
  loop_.log("FAULT resends old messages");
  for (const NetworkMessage& message : old_messages_) {
    if (!random_.draw_boolean(0.3)) continue;
    schedule(random_.draw_skewed_duration(4s, 6),
             [this, message] { cluster_.get_network().replay_message(message); });
  }
}

void FaultInjector::wipe_disk() {
  SimulatedNode& node = draw_storage_node();
  if (!reserve_data_loss(node)) return;
  loop_.log("FAULT wipes the disk of {}", node.get_name());
  interrupt_node(node, CrashKind::kPowerLoss);
  node.get_disk().restore_image({});
}

// Half of the rollbacks include the other disks of the node's failure domain.
void FaultInjector::roll_back_disk() {
  SimulatedNode& first_node = draw_storage_node();
  const bool includes_domain = random_.draw_boolean(0.5);
  std::map<int, DiskImage> images;
  for (SimulatedNode& node : cluster_.get_nodes()) {
    if (&node == &first_node ||
        (includes_domain && &node != intact_node_ &&
         node.get_config().failure_domain == first_node.get_config().failure_domain)) {
      loop_.log("FAULT takes a snapshot of {}", node.get_name());
      images[node.get_index()] = node.get_disk().get_image();
    }
  }
  schedule(draw_fault_duration() / 2, [this, &first_node, images = std::move(images)] {
    if (!reserve_data_loss(first_node)) return;
    for (const auto& [index, image] : images) {
      SimulatedNode& node = cluster_.get_nodes()[index];
      loop_.log("FAULT rolls back the disk of {}", node.get_name());
      interrupt_node(node, CrashKind::kPowerLoss);
      node.get_disk().restore_image(image);
      node.get_disk().lose_page_cache(random_);
      if (rolled_back_names_.insert(node.get_name()).second) supervise_rolled_back_node(node);
    }
  });
}

void FaultInjector::destroy_node() {
  SimulatedNode& node = draw_storage_node();
  if (&node == intact_node_ || !reserve_data_loss(node) || !reserve_exclusion(node)) return;
  loop_.log("FAULT destroys {}", node.get_name());
  destroyed_names_.insert(node.get_name());
  node.crash(CrashKind::kPowerLoss);
  node.get_disk().restore_image({});
}

// States can be recomputed, so any number may be corrupted. A job's inputs cannot.
void FaultInjector::corrupt_blobs() {
  SimulatedNode& node = draw_storage_node();
  const double corrupt_share = random_.draw_fraction();
  for (const auto& [digest, blob] : node.get_disk().get_image().blobs) {
    if (!random_.draw_boolean(corrupt_share)) continue;
    if (cluster_.get_checker().is_input_blob(digest) && !reserve_data_loss(node)) continue;
    loop_.log("FAULT corrupts blob {} of {}", ShortDigest{digest}, node.get_name());
    node.get_disk().corrupt_blob(digest);
  }
  if (random_.draw_boolean(0.3)) node.scrub_blobs();
}

void FaultInjector::corrupt_metadata() {
  SimulatedNode& node = draw_storage_node();
  if (!reserve_data_loss(node)) return;
  loop_.log("FAULT corrupts the metadata of {}", node.get_name());
  interrupt_node(node, CrashKind::kPowerLoss);
  const double damaged_share = random_.draw_fraction() * random_.draw_fraction();
  node.get_disk().corrupt_metadata(
      [&](const std::string& /*key*/) { return random_.draw_boolean(damaged_share); });
}

void FaultInjector::fill_disk() {
  SimulatedNode& node = draw_node();
  loop_.log("FAULT fills the disk of {}", node.get_name());
  node.get_disk().set_full(true);
  schedule(draw_fault_duration(), [&node] { node.get_disk().set_full(false); });
}

void FaultInjector::fail_syncs() {
  SimulatedNode& node = draw_node();
  loop_.log("FAULT makes fsync fail on {}", node.get_name());
  change_machine(node, [this](MachineFaults& faults) {
    faults.sync_failure_probability = random_.draw_fraction();
  });
}

void FaultInjector::stall_syncs() {
  SimulatedNode& node = draw_node();
  loop_.log("FAULT stalls fsync on {}", node.get_name());
  change_machine(node, [this](MachineFaults& faults) {
    faults.sync_stall = random_.draw_skewed_duration(8s, 4);
  });
}

void FaultInjector::kill_workers() {
  change_machine(draw_node(), [this](MachineFaults& faults) {
    faults.worker_death_probability = 0.3 * random_.draw_fraction();
  });
}

void FaultInjector::skew_clock() {
  SimulatedNode& node = draw_node();
  const std::chrono::milliseconds max_offset = 365 * 24h;
  const double rate = 0.5 + 1.5 * random_.draw_fraction();
  loop_.log("FAULT sets the clock rate of {} to {:.2f}", node.get_name(), rate);
  node.set_clock_rate(rate);
  node.get_faults().wall_clock_offset_ms =
      random_.draw_integer(-max_offset.count(), max_offset.count());
}

void FaultInjector::join_node() {
  if (join_count_++ >= kMaxJoinCount) return;
  NodeOptions options = draw_node_options(random_);
  options.seed_address = intact_node_->get_config().address;
  cluster_.add_node(options);
}

void FaultInjector::join_nodes_in_partition() {
  const size_t old_node_count = cluster_.get_nodes().size();
  for (int64_t count = random_.draw_integer(1, 6); count > 0; --count) join_node();
  partition_nodes(old_node_count);
}

void FaultInjector::drain_node() {
  SimulatedNode& node = draw_storage_node();
  if (!reserve_exclusion(node)) return;
  set_node_mode(node, pb::NODE_MODE_DRAINING);
  schedule(draw_fault_duration(), [this, &node] { set_node_mode(node, pb::NODE_MODE_ACTIVE); });
}

void FaultInjector::remove_node() {
  SimulatedNode& node = draw_storage_node();
  are_removals_concurrent_ |= data_loss_node_ == nullptr && random_.draw_boolean(0.5);
  if (&node == intact_node_ || !(are_removals_concurrent_ || reserve_data_loss(node)) ||
      !reserve_exclusion(node)) {
    return;
  }
  set_node_mode(node, pb::NODE_MODE_REMOVED);
}

}  // namespace parareal::simulator
