#include "simulator/lasting_faults.h"

namespace parareal::simulator {
namespace {

// In heartbeat intervals.
constexpr int kHighLatency = 8;
constexpr int kSlowTransferTime = 1000;

}  // namespace

void break_link(SimulatedCluster& cluster, int first_index, int second_index, LinkDefect defect) {
  cluster.get_loop().log("FAULT gives the link n{} -> n{} defect {}", first_index, second_index,
                         static_cast<int>(defect));
  const Duration interval = cluster.get_options().heartbeat_interval;
  LinkFault fault;
  fault.drops_messages = defect == LinkDefect::kBroken || defect == LinkDefect::kOneWay;
  fault.drops_blobs = fault.drops_messages || defect == LinkDefect::kNoBlobs;
  if (defect == LinkDefect::kHighLatency)
    fault.message_delay = fault.blob_delay = kHighLatency * interval;
  if (defect == LinkDefect::kLowBandwidth) fault.blob_delay = kSlowTransferTime * interval;
  cluster.get_network().set_link_fault(first_index, second_index, fault);
  if (defect == LinkDefect::kOneWay || defect == LinkDefect::kNoBlobs) return;
  cluster.get_network().set_link_fault(second_index, first_index, fault);
}

void break_node_links(SimulatedCluster& cluster, int node_index, NodeLinkDefect defect,
                      int reachable_index) {
  for (int index = 0; index < std::ssize(cluster.get_nodes()); ++index) {
    if (index == node_index) continue;
    if (defect == NodeLinkDefect::kLowBandwidth) {
      break_link(cluster, index, node_index, LinkDefect::kLowBandwidth);
    } else if (defect == NodeLinkDefect::kSendOnly) {
      break_link(cluster, index, node_index, LinkDefect::kOneWay);
    } else if (index != reachable_index) {
      break_link(cluster, index, node_index, LinkDefect::kBroken);
    }
  }
}

void break_random_links(SimulatedCluster& cluster, double probability,
                        const SimulatedNode* intact_node) {
  Random& random = cluster.get_loop().get_random();
  for (const SimulatedNode& first : cluster.get_nodes()) {
    for (const SimulatedNode& second : cluster.get_nodes()) {
      if (&second == &first) break;
      if (&first == intact_node || &second == intact_node || !random.draw_boolean(probability))
        continue;
      std::pair indexes(first.get_index(), second.get_index());
      if (random.draw_boolean(0.5)) std::swap(indexes.first, indexes.second);
      break_link(cluster, indexes.first, indexes.second, random.draw_element(kLinkDefects));
    }
  }
}

}  // namespace parareal::simulator
