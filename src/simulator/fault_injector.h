// Injects random faults into a cluster, within the assumptions of the guarantees unless it tells
// the checker otherwise. The assumption: between two repairs, at most one node loses data.
#pragma once

#include <set>

#include "simulator/simulated_cluster.h"

namespace parareal::simulator {

NodeOptions draw_node_options(Random& random);

class FaultInjector {
 public:
  explicit FaultInjector(SimulatedCluster& cluster);

  // Also enables the faults of compute nodes, from the next `start` on.
  void join_compute_nodes();
  // Draws a subset of the fault kinds and injects them until stop. The cluster is healthy.
  // No single fault lasts longer than `max_fault_duration`.
  void start(Duration max_fault_duration);
  // After `start`: breaks links and one node's workers permanently, but none of the intact node.
  void inject_lasting_faults();
  // Repairs the links of the node that inject_lasting_faults has made unreachable, if any.
  void reconnect_node();
  // Ends every other fault, except that a destroyed machine stays down, and runs the cluster until
  // every node has the modes that were last requested.
  void stop();
  // Removes the destroyed machines, as an operator would. Returns whether there were any.
  bool remove_destroyed_nodes();
  // Whether a record may be unavailable until the destroyed machines are removed. A restarted
  // holder may have an old disk, so it must hear all other holders of a record that has fewer than
  // four.
  bool needs_operator() const;

  // The nodes that are destroyed, removed or drained, and so hold nothing once repairs are done.
  const std::set<std::string>& get_excluded_names() const { return excluded_names_; }
  bool may_stop(const std::string& name) const {
    return is_removed(name) || rolled_back_names_.contains(name) || departed_names_.contains(name);
  }

 private:
  using Fault = void (FaultInjector::*)();

  // Like EventLoop::schedule, but stop cancels the action.
  void schedule(Duration delay, Action action);
  void schedule_fault(Duration max_gap);
  Duration draw_fault_duration();
  SimulatedNode& draw_node();
  SimulatedNode& draw_storage_node();
  // A random subset of the running ones.
  std::vector<SimulatedNode*> draw_compute_nodes();
  void interrupt_node(SimulatedNode& node, CrashKind kind);
  void start_node(SimulatedNode& node);
  void supervise_rolled_back_node(SimulatedNode& node);
  void block_directions(const std::vector<std::pair<int, int>>& directions);
  // The nodes from index `old_node_count` on are all on one side.
  void partition_nodes(size_t old_node_count);
  void change_machine(SimulatedNode& node, const std::function<void(MachineFaults&)>& change);
  int count_active_domains(const SimulatedNode* ignored_node) const;
  // Returns whether `node` may lose irreplaceable data now.
  bool reserve_data_loss(const SimulatedNode& node);
  bool reserve_exclusion(const SimulatedNode& node);
  // Abandons the earlier command for the node, whose requests may still be executed.
  void set_intended_mode(const std::string& name, pb::NodeMode mode);
  void set_node_mode(const SimulatedNode& node, pb::NodeMode mode);
  // Repeats itself until the command is acknowledged or abandoned, or the faults stop.
  void attempt_mode_change(const std::string& name, int command_number);
  bool is_removed(const std::string& name) const;
  // Reconnects, removes or replaces the absent nodes if the documented rules require that.
  void restore_quorums(const pb::ClusterStatus& cluster);
  void request_mode_change(SimulatedNode& node, const pb::ClientRequest& request);
  void request_unacknowledged_changes(SimulatedNode& node, const pb::ClusterStatus& cluster);
  // Repeats the mode changes if some node does not show one, and returns its description.
  std::string repeat_mode_changes();
  void wait_for_modes();

  void break_links_of_node();
  void crash_node();
  void cut_all_power();
  void lose_slice_owners();
  void cut_power_after_answer();
  void crash_after_message();
  void pause_node();
  void partition_network();
  void cut_link();
  void degrade_network();
  void resend_old_messages();
  void wipe_disk();
  void roll_back_disk();
  void destroy_node();
  void corrupt_blobs();
  void corrupt_metadata();
  void fill_disk();
  void fail_syncs();
  void stall_syncs();
  void kill_workers();
  void skew_clock();
  void join_node();
  void join_nodes_in_partition();
  void drain_node();
  void remove_node();
  void kill_compute_nodes();
  void terminate_compute_nodes();
  void replace_compute_nodes();
  void pause_compute_nodes();
  void clone_compute_disks();
  void change_compute_modes();

  SimulatedCluster& cluster_;
  EventLoop& loop_;
  Random& random_;
  std::vector<Fault> enabled_faults_;
  Duration max_fault_duration_{0};
  uint64_t stop_count_ = 0;
  int join_count_ = 0;
  bool has_compute_nodes_ = false;
  std::set<std::string> departed_names_;  // The compute nodes that never start again.

  std::vector<NetworkMessage> old_messages_;
  bool is_crash_after_message_armed_ = false;
  bool is_power_cut_armed_ = false;

  // The fewest active failure domains at any time since `start`.
  int min_domain_count_ = 0;
  bool may_exceed_assumptions_ = false;
  // It is never destroyed or removed, and keeps its disk when the faults exceed the assumptions.
  const SimulatedNode* intact_node_ = nullptr;
  const SimulatedNode* data_loss_node_ = nullptr;
  // Any number of nodes may be removed in this period, instead of one losing data.
  bool are_removals_concurrent_ = false;
  const SimulatedNode* disconnected_node_ = nullptr;
  std::set<std::string> excluded_names_;
  std::set<std::string> destroyed_names_;
  std::map<std::string, pb::NodeMode> intended_modes_;
  std::map<std::string, int> command_counts_;  // By node name.
  std::set<std::string> acknowledged_names_;   // Those whose intended mode was acknowledged.
  std::set<std::string> rolled_back_names_;
};

}  // namespace parareal::simulator
