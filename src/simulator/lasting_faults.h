// Faults that never heal. Runs must finish during them, with no operator.
#pragma once

#include "simulator/simulated_cluster.h"

namespace parareal::simulator {

enum class LinkDefect { kBroken, kOneWay, kNoBlobs, kHighLatency, kLowBandwidth };

inline constexpr std::array kLinkDefects{LinkDefect::kBroken, LinkDefect::kOneWay,
                                         LinkDefect::kNoBlobs, LinkDefect::kHighLatency,
                                         LinkDefect::kLowBandwidth};

// Of all links of one node.
enum class NodeLinkDefect { kLowBandwidth, kSendOnly, kOnePeer };

inline constexpr std::array kNodeLinkDefects{NodeLinkDefect::kLowBandwidth,
                                             NodeLinkDefect::kSendOnly, NodeLinkDefect::kOnePeer};

inline constexpr std::array kWorkerDefects{WorkerDefect::kDies, WorkerDefect::kOutOfMemory,
                                           WorkerDefect::kCannotStart, WorkerDefect::kHangs,
                                           WorkerDefect::kSlow};

// kOneWay and kNoBlobs affect only what `first_index` sends.
void break_link(SimulatedCluster& cluster, int first_index, int second_index, LinkDefect defect);

// kOnePeer leaves the link to `reachable_index` intact.
void break_node_links(SimulatedCluster& cluster, int node_index, NodeLinkDefect defect,
                      int reachable_index = 0);

// Gives each link a random defect with `probability`, except those of `intact_node` if it is set.
void break_random_links(SimulatedCluster& cluster, double probability,
                        const SimulatedNode* intact_node = nullptr);

}  // namespace parareal::simulator
