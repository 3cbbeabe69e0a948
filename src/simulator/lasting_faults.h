// Faults that never heal. Runs must finish during them, with no operator.
#pragma once

#include "simulator/simulated_cluster.h"

namespace parareal::simulator {

enum class LinkDefect { kBroken, kOneWay, kNoBlobs, kHighLatency, kLowBandwidth };

inline constexpr std::array kLinkDefects{LinkDefect::kBroken, LinkDefect::kOneWay,
                                         LinkDefect::kNoBlobs, LinkDefect::kHighLatency,
                                         LinkDefect::kLowBandwidth};

// kOneWay and kNoBlobs affect only what `first_index` sends.
void break_link(SimulatedCluster& cluster, int first_index, int second_index, LinkDefect defect);

}  // namespace parareal::simulator
