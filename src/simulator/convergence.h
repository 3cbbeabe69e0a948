// What must eventually hold once faults have stopped. Each function runs the cluster until its
// condition holds, and reports a violation if that takes too long.
#pragma once

#include <set>

#include "simulator/simulated_cluster.h"

namespace parareal::simulator {

// Runs the loop until every run has ended. A timeout is a violation.
void wait_for_outcomes(SimulatedCluster& cluster, int timeout_scale);

// Every run has ended, every saved output is fsynced in two failure domains and can be fetched, and
// no run refers to a drained or removed node. Copies on `excluded_names` do not count.
void wait_for_recovery(SimulatedCluster& cluster, const std::set<std::string>& excluded_names = {},
                       int timeout_scale = 1);

// Every node lists exactly the running compute nodes, and no disk lists any.
void wait_for_compute_node_expiry(SimulatedCluster& cluster);

// Nothing computes, no request is unanswered, and the disks hold nothing but saved states and
// inputs. Then deletes every run, after which they hold no state.
void wait_for_cleanup(SimulatedCluster& cluster);

// Sends no request, since a read would do some of a record's background work. Waits until the disks
// show that each acknowledged run has ended, and has two copies of its inputs and reported outputs.
void wait_for_unattended_recovery(SimulatedCluster& cluster,
                                  const std::set<std::string>& excluded_names);

}  // namespace parareal::simulator
